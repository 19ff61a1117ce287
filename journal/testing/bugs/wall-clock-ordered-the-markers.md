# The wall clock ordered the markers of a seeded test

CI failed `test_markers_of_an_outage_keep_the_numbers_that_they_get_late[7]` on a commit where it had passed several times. Three listed markers were not saved and numbered.

**Cause of the variation.** The first guess, the unseeded generator of `AnnotationStore`, was wrong: the testbed seeds it. A marker's value contains the Unix second of its creation,
a write's id is a hash of the value, and writes are sent in the order of their ids. With the clock set to 40 consecutive seconds, the test failed for 15.

**Cause of the failure.** The test was wrong. The boot that it wipes had sent unsaved markers to a replica that it was preparing as a holder. No tablet polls that replica afterwards, until
lost frames make a member look failed, here 75 s later. The markers then appear, and are saved and numbered within seconds. The test compared the lists at 80 s, so it demanded that
of markers that were two seconds old. Nothing that was confirmed is lost, and nothing stays pending: in 320 runs with other seeds, each marker had its number at most 28 s after a tablet first listed it,
or 46 s without a wipe, when all 60 are transferred.

**Fix.** The test now requires that a marker that any tablet lists at 50 s or at 80 s is saved and numbered on every tablet 30 s later, and that all 60 are without a wipe.
It passed 600 runs: 200 clock values with the original seed, and 100 seeds for each of its four cases.

`testbed/seeding.py` seeds the entropy that reaches simulated nodes for each test and fixture, and fixes the markers' Unix time. `tests/conftest.py` fixes the hash seed of the workers, and
derandomizes Hypothesis and removes its deadline. `TILEMESH_TEST_SEED=N` changes all of these together.
