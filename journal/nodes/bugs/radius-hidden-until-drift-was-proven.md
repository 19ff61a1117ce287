# No error radius showed until drift was proven, and a wipe erased a late proof

**Found by** independent tests of the page. Under drift, the first tiles claimed 0.15 m. With batteries that ended just after the
proof, nine tiles had 0.2 m before the tablet's wipe and 0.15 m after it.

**Cause.** The tablet read missing evidence as exact poses. Radii counted only once a scout was 99.5% sure of drift, which took
the median scout 58 to 82 s in ten buildings, and only the tablet's disk held a late report.

**Fix.** Radii count until drift is ruled out, so an empty disk shows them. Each scout reports its log-likelihood ratio, limited
to ±6, when it changes and every 3 s per drone of the swarm. With n scouts, a sum below -(2 + n/4) rules out drift, and one above
4 + n/2 shows it. The part per scout allows for a building's bias. One scout's proof still overrides the sum.

**Options,** on logged flights of four scouts in 28 worlds for each sensor:

| Drift is ruled out by | Exact poses, 64 x 48 | Exact poses, 32 x 24 | Under drift |
|---|---|---|---|
| One scout's own evidence | At 50 s at the earliest; most scouts not in 120 s | The same | Never |
| A sum below -3 | At 10 to 75 s | At 20 to 95 s | Never; the lowest sum was -1.4 |

The first would have left a warning on most exact maps. A threshold of +3 for drift was too low: slopes gave exact poses up to 5.6
with the coarse sensor.

**Cost.** Exact missions warn at first. In six small simulated ones, five showed 0.2 to 0.3 m, until 22 to 34 s. Exact scouts now
send reports too. After a wipe with no scout left, the radii stay. On two seeds, together with other fixes,
`field-demo` was usable at 65 and 60 s against 70 and 55 s, and sent 7.5 and 7.3 MB against 7.6 MB.

**Open.** The sum assumes that the drones' odometry is alike. Exact scouts outvote a single drifting one until its own proof.

**Tests.** `test_radius_shows_before_drift_is_proven`, `test_radii_outlast_a_wipe_if_no_delta_states_the_drift` and
`tests/nodes/test_drift_verdict.py`, which has the expected failure.

**Superseded** by [verification against the map](../../localization/decisions/verify-before-writing.md), whose tests are in
`tests/nodes/scout/test_pose_verification.py` and `test_pose_radii.py`.
