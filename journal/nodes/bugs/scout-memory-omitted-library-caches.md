# A scout's memory omitted the libraries' caches

**Found by** running `test_scout_without_a_link_sheds_samples_to_stay_within_its_memory` as the first test of a process. **Fixed.**

**How it showed.** The scout held about 2 kB more than it had accounted for. After other tests in the same process, it passed with under 1 kB to spare.

**Cause.** NumPy and the interpreter fill about 3 kB of caches at their first use.

**Fix.** A scout accounts for 6 kB of them, and so has that much less for its evidence.
