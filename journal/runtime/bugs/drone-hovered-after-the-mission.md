# A drone that restarted in the air after the mission's end hovered

**Found by** reading, during an independent test of the clients and connectors.

**How it showed.** The node waited for a swarm for another `duration_s`, and nothing steered the drone.

**Cause.** A node flies alone only before the end of its mission, and a waiting node gave no command.

**Fix.** A drone that is still in the air and without a node after 3 s is landed, as is one whose start is refused because the mission has ended.

**Cost.** None.

**Test.** `tests/runtime/test_unordered_flights.py`.
