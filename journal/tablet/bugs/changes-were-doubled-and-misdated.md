# Changes were doubled, misdated, missing or false

**Found by** independent tests of restarts, sorties and the map's answers. The first four fixes follow their suggestions.

| Symptom | Cause | Fix |
|---|---|---|
| One hole was two changes | Eight columns with a gap, under a car, split the slab between its faces | A split needs more columns with a gap than contiguous ones |
| A collapse was dated 50 s, or an hour, too early | A car's roof had moved by one layer, and gave its time to the cells stacked on it | Only a face of eight cells passes its time on. `first_t` takes each column's last cell |
| Later sorties listed no debris | Any error radius from 0.25 m dropped it | It counts where it is wider than twice the radius and two cells, which a displaced wall is not |
| A retracted wall patch was a hole | Any occupied 3 x 3 cells were a slab | A cell that held only upright surface is no hole |
| Tiles that the earlier sortie never saw counted as compared | They only had to be mapped | They need an observation in that sortie. A change there has `may_be_older` |
| Floor was listed as newly moved when another tablet returned | That tablet dated an old move by its return, and the later time won | A tablet takes a shared move only for a cell that it had not mapped by then |

**Rejected.** Omitting a change that the earlier sortie did not see: after a short sortie, it would hide a new collapse.

**Open.** A wiped tablet still takes the later of two shared times for a move.

**Tests:** the last five of `tests/viewer/test_changes.py`, and `test_tiles_that_the_earlier_sortie_did_not_see_are_not_compared`. The test of tiles that no later sortie saw had
required that those which sortie 1 never saw are compared with it. It now compares sortie 0 with sortie 1, which sees the other half.
