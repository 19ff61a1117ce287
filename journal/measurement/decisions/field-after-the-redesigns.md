# `field` before and after the redesigns

The fixes of lost data and wrong answers, scoped routes and the pushed feed came together. `field` was flown on a separate host with 32 cores, three simulations at a time,
with `--stop-when-usable --set duration_s=320 --set drain_s=0`. Each cell is one run: usable in s, and MB until then. Every finished run had a clean audit.

| Seed | dc459b5 | 3999d123: withholding, registers, scoped routes | 3c08b8b6: all, with [shed transit evidence](../../nodes/decisions/transit-evidence.md) |
|---|---|---|---|
| 2701 | 195; 41 | 220; 51 | Not by 210 s, when the measurement timed out |
| 2702 | 285; 74 | Not by 320 s | Not by 220 s, likewise. On slightly earlier code: 215; 41 |
| 2703 | 215; 46 | 205; 46 | Not by 210 s, likewise |
| 2704 | 275; 68 | 220; 50 | 195; 39 |
| 2705 | 210; 42 | 230; 53 | 215; 39 |
| 2706 | 210; 41 | 245; 64 | 205; 39 |
| 2707 | 220; 44 | 225; 56 | 225; 41 |
| 2708 | 240; 54 | 245; 61 | 240; 48 |
| 2709 | 195; 39 | 195; 41 | 190; 35 |
| Median of the last six | 215; 43 | 228; 54 | 210; 39 |

The first three runs of the last column shared their host with other load, and ran out of wall time. Seeds 2702, 2706 and 2707 had also been used to check the fix for transit evidence.

The median has not moved beyond the noise of 30 s between near-identical codes. The bytes are 9% lower, and the slowest seed among the six improved from 275 to 195 s. Seed 2701 is at least 15 s later.
On real processes, seed 2711 was usable at 195 s, at 0.68 of real time, so that run does not show that the host can keep up.

What is left is the flight, 166 to 192 s, and a lag of 24 to 48 s behind it.

**For the next measurement.** Three simulations to about 250 s take 5 to 6 minutes on 32 cores, and up to 8 on a contended host, so allow 10. The small missions did not show the
one regression of this work; only `field` did.
