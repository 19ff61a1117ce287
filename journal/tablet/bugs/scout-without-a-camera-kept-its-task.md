# A scout whose camera had failed kept the priority region, which was shown as observed

**Found by** an independent test of the hardware API. For 70 s after a mark no frame was taken there, yet the region counted as visited.

**Cause.** Any flying scout's position was a visit, and each answer of `ACTIVE` renewed its task.

**Fix.** A flying scout reports itself as impaired after 5 s without a frame that has readings and a trusted pose, so a lost scout
does too. Its positions are no visits, and it gets no task. The tablet takes a task from a scout that has not been flying with usable
frames for 22 s. Letting the scout decline was the other option, but the tablet's rule also covers one that never takes off.

**Result.** In the first case, another scout took 52 frames at the region. The flag costs one byte per report, and only while it is set.

**Tests.** `test_scout_without_frames_observes_nothing` in `tests/viewer/freshness/test_node_faults.py`, and
`test_task_passes_on_from_an_active_scout_that_observes_nothing` in `tests/nodes/tablet/test_priority_region.py`.
