# Undo and Clear removed another operator's priority region

**Found by** a reading of the code. **Fixed.**

**How it showed.** Either button removed a region that the page had not shown yet, without a question.

**Cause.** `DELETE /api/priority-region` had no precondition.

**Fix.** It takes `replaced_s` like the other requests, and the page asks after a 409.

**Test:** `test_undo_and_clear_ask_before_they_remove_an_unseen_region`.
