# A ROS export removed the user's other map, whose name ended in `_deck1`

**Found by** an independent test of the removal of stale deck maps.

**How it showed.** A floor was exported as `garage_deck1.pgm`. An export of another floor as `garage.pgm` then removed it, with its YAML file.

**Cause.** The removal went by the file's name alone.

**Fix.** A deck's YAML file has the key `deck`, and only such a file and its image are removed.

**Cost.** One more key. No release has written a deck's map without it.

**Test.** `test_export_keeps_other_maps_that_are_named_like_decks` in `tests/viewer/navigation/test_decks.py`.
