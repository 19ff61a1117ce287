# A flipped row id froze the served map

An independent test of the core flipped one bit of the newest view's row id in a running tablet's database. The page took that id as its cursor and skipped all later views, while statuses kept arriving.
After 60 s, 17 of 18 tiles were old, and most counted as received. The tablet had rewritten the page from its cache, so it found no damage.

The checksum omits the sequence. Adding it would change the format, and would only turn the view into a damaged one, although the index `view_tiles` holds a second copy of the sequence.
So a row whose id follows a gap is now compared with that index, and takes its sequence from there. Consecutive rows cost no further query.

Test: `test_flipped_row_id_hides_no_view_from_a_reader`.
