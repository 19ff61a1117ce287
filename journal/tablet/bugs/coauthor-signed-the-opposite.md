# A death notice was signed by the doctor who had written "alive"

**Found by** an independent test of the clients. "He is deceased" replaced "Child is alive", and named the first writer as a coauthor.

**Cause:** one common word counted as a continuation.

**Fix:** a coauthor is named only while the text has every line of their version. **Cost:** a reworded merge names only its writer.

**Test:** `test_text_keeps_the_authors_whose_lines_it_has`.
