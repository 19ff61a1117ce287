# Some surface that scouts saw never reaches the map

The project's own runs had recorded these cases. They are still open.

## An 8 x 8 sensor

Two floors of 12 m, for 300 s. Nearly nine in ten of the missing points lie on floors and ceilings.

| Change | `final_recall` | Deltas |
|---|---|---|
| None | 0.938 | 603 |
| Write down to the last patch after landing | 0.940 | 629 |
| Keep withheld patches after a write | 0.938 | 620 |
| Ignore misses on buffered patches | 0.939 | 605 |
| Send withheld patches that have a normal and no vote against them | 0.944 | 646 |
| Send every patch, down to the last | 0.959 | 883 |

None reaches 0.97, so none was kept. The filter explains a third of the loss. The next suspect, not tested, is that a patch
does not say where in its 0.25 m the surface lies, and the decoder trims an isolated one.

## Small backlogs

A drained mission maps 18 to 20 of the 22 points that were seen only from out of range. The cause was not traced.
`tests/evaluation/scoring/test_no_loss_limits.py` shows this case and the one above.

## A full tile

Racking with shelves 0.45 m apart and cartons on them fills a tile's 1,024 slots, after which each new site evicts the least
observed one. Rubble of 200 blocks in one tile took 927. A larger table was not tried: the slots are the 8 kB of a tile's model,
and 1,024 sites in fixed-width fields already take 5,892 of a payload's 6,000 bytes. `tests/model/test_capacity.py` shows it.
