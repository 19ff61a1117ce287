# In the PDF, a marker's icon could cover text

**Found by** an independent test of the page, which did not name the text. Markers' labels are drawn above all icons, but
the error radius of an uncertain region was placed without regard to them.

**Fix.** That label keeps away from markers as it does from holes. No cost was measured.

**Test:** `tests/viewer/exports/test_printed_labels.py`.
