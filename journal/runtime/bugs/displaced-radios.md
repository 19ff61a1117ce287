# A replaced host that returned for a moment silenced its replacement

**Found by** an independent test of the operator's tools.

**How it showed.** A hung host woke for 5 s after its replacement had started. The replacement's scout then got no acknowledgement
for the rest of the mission, and its command printed nothing.

**Cause.** The air gave a node's radio to the last host that claimed it, and never told the former owner.

**Fix.** The connected owner keeps the radio. The air names each refused claim in its reply, and that host warns once and claims
again in every interval. Exiting on a refusal would have been simpler, but a host that restarts after a power cut meets its own
dead connection for up to 2 s.

**Cost.** Such a host's radios come on up to 2 s later.

**Test.** `test_replaced_host_that_returns_for_a_moment_does_not_silence_its_replacement` in `tests/runtime/hosts/test_host_restarts.py`,
whose first form failed before. In the first case, the replacement now has 83 acknowledgements after the fault, against none.
