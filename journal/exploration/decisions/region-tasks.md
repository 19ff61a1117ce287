# Sending single scouts to a region

One priority region of 8 x 8 m drew every scout. It was gossiped to all as unexplored, so each idle
scout took off for it. A second mechanism broadcast the same region for the appearance writers, and
the tablet's own requests for gaps replaced the operator's.

| Option | Verdict |
|---|---|
| Let each scout rank itself among the others' claims | The old rule. Idle scouts have no claims, so all rank first |
| Broadcast the region with a list of scouts | Rejected: nobody learns that a scout has declined, died or finished |
| **The tablet assigns parts of at most six tiles to the nearest scouts of its roster** | Chosen. It repeats a task until the scout reports it finished, and passes it on after a refusal or 22 s of silence |

The scout clears the region's flags only in its own table, and ignores gossip about them until it is
done. That removed the epochs from gossip. The same tasks serve the tablet's gaps, and tiles in which
mapped surface has become free: a scout that passes a fallen slab sees only a part of the damage.

Two wrong guesses:

- That the tablet can address any scout. The mesh routes to a scout only through the gateway of its
  latest message, so the tablet now names the relay that reported it.
- That a scout should decline what its battery cannot reach. It then kept 10 to 25 s of flight for
  ever, and the page could not say that nobody can go. The tablet ranks such scouts last instead.
