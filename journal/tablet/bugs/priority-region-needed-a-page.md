# A priority region sent nobody while tablet 0 had no page

**Found by** an independent test of the clients and connectors.

**How it showed.** Tablet 0 ran with `--no-viewer`, and tablet 1 marked a region. The answer was 200, and no idle scout took off in 120 s.

**Cause.** Only the lowest tablet directs, and only the page's thread passed it the region. A tablet without a page had a second thread that did less.

**Fix.** Both kinds of tablet run one `AnnotationThread`. It also goes on while the page's process restarts.

**Cost.** None.

**Test.** `tests/nodes/tablet/test_order_delivery.py`.
