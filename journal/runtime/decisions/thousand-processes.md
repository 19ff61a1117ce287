# `field-1000` as 1,001 processes

## On one host

`python benchmarks/simulation_speed.py field-1000 DIR --workers 0 --until 260`, at d32035ac on an idle virtual machine with 32 AMD EPYC cores, in one run:

| Mission time, s | 41 | 82 | 123 | 164 | 205 | 246 |
|---|---|---|---|---|---|---|
| Speed in the 20 s before | 0.98 | 1.00 | 0.99 | 0.82 | 0.68 | 0.57 |

The mean speed was 0.77, on 21 processor seconds per mission second and 22 GB. At about 220 s, 40% of the processor time was idle, and the supervisor was the limit.
Of its samples, 41% were in the `sendto` that wakes a node, 18% waited for reports, and 12% ran the air.

## The question for several hosts

One host cannot show whether 1,001 processes hold real time, or whether the mission survives the loss of a host. Each host has its own supervisor, so waking
the nodes is divided among them, but one host runs the whole air. The peak needs about 35 busy cores, so the smallest cluster with some slack is eight hosts of
eight cores.
