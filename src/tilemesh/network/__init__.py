"""The radio mesh: frames, link retransmission, routing and scheduling."""
