# Accepted scenarios got healthy nodes stopped for their memory

Independent tests of the mesh and of the core found four cases on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A sensor of 160 x 120 pixels stopped 2 to 4 of 7 scouts | The fixed margin was smaller than a buffered frame | Nodes also keep free what a frame has beyond 64 x 48 pixels |
| A replica that had restarted was stopped at its next take-off | Its first frame created the localizer beside full caches | Its caches stay empty from the take-off to that frame, and it enforces its limit after every frame |
| With 1,000,000 bytes, exploring replicas were stopped at launch | The estimate omitted the navigation and the localizer | A scenario whose navigation or sensor does not fit is refused |
| In a box of 63,525 tiles, one crash stopped every replica | A leader's feed kept 30 bytes for each tile, mapped or not | An unmapped tile takes 3 bytes, and a mapped one 31 |

Nodes learn the frame size from their frames; storing it in the plan would have changed that format. Refusing large boxes would
have been simpler than sparse rows, but they are within the documented limit.

**Tests.** `tests/nodes/test_memory_limits.py`; each case failed before. The first cases pass on real processes, in one run each.

**Cost.** A large sensor leaves less room for samples, and an exploring swarm needs about 1.3 MB. On seeds 8101 to 8103,
`field-demo` has the same times, deltas and megabytes as before.

**Planned flights** with too little memory at first got only the warning of `inspect`, and their nodes were stopped. They are now
refused below the same estimate, which is a fit and not a bound ([replica-damage.md](../../replication/decisions/replica-damage.md)). Nine missions of 7 and 20
drones, at the estimate and up to 160 kB above it, flew for 45 s with no node stopped.
