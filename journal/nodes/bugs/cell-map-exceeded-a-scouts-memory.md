# Scouts were stopped for their memory when the cell map began

**Found by** an independent test on real buildings.

**How it showed.** In a subway station, 8 of 48 scouts jumped from 2.03 MB to about 2.32 MB in one step, and were stopped.

**Cause.** The cell map and its search costs, 328 kB there, are created in flight, when samples fill the memory. The scout freed memory only at its next frame.

**Fix.** The table reserves those bytes first, and the node frees as much. Any other growth of the navigation's memory by over 10 kB does the same within its call.

**Cost.** None: the same samples were shed at the next frame.

**Test.** `tests/nodes/test_cell_map_memory.py`.
