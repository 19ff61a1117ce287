# On a phone, two banners hid every other warning

**Found by** an independent test of the page in Chromium.

**Cause.** The notices were the only part of the column that could shrink, and they shrank to 1 px.

**Fix.** They keep one line, which scrolls, and the map yields that space.

**Cost.** A smaller map while both banners show.

**Test.** `test_two_banners_leave_room_for_a_notice_on_a_phone` in `tests/viewer/page/test_outdated_answers.py`, which failed before.
