# The missions at the limits

`python -m benchmarks.limit_missions NAME DIRECTORY --seed N` flies each, simulated, and prints its figures.

## The question for many machines

On one machine of 32 cores, seven of these missions at once advanced about 13 mission seconds a minute. After 25 minutes, the two that break the brief's 1,200 s had reached 380 and 390 s, on one seed each,
and `field-1000` and the wide deck had not been started. So one machine left open: **at full size and on new seeds, when do the missions with lost floors, one channel, a long partition and 1,000 drones become usable, and which limit holds them?**
Each run gets one machine of 8 cores. Simulated times do not depend on the machine.
