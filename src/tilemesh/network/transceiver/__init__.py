"""The medium access that a transceiver runs between two exchanges with its host, as kernels.

It knows its host's commands, its own clock and the link headers that it hears.

    sender    sense  frame frame frame               sense  lost frames, new frames
    receiver                           ack ack ack   (the wait that the ack named)

- A sender backs off on its own channel, senses on the recipient's, and sends a burst.
- The recipient answers with a bitmap, repeated since a lost one would cost the whole burst.
- A sender declares its backlog, and the answer reserves its next turn. So backlogged senders are
  served round robin, whether or not they hear each other.
- Without an answer, the sender leads with a short probe. Its backoff window grows large only on a
  channel that it senses to be busy, so loss alone does not slow it down.
- With several channels, every long burst follows a probe, and takes place in a session. A sender
  that senses an answer there but decodes none asks for it again, with a short query.

After the sender's id, a link header has these bits:

    frame = kind 2, block 3, index 3, has_priority 1, bytes left in the burst 6, backlog 3
    probe = the same, with the number of frames in the block as its index
    ack   = kind 2, block 3, is_rejected 1, copies left 2, bitmap 8, is_session 1 [turn 3, wait 13]

The kind takes two bits of the id's word. Times are in fractions of `Transceivers.frame_time_s`.
"""
