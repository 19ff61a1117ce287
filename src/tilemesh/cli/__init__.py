"""The tilemesh command."""

import os

# Parallelism comes from processes. This must precede the first import of NumPy, whose thread
# pool would otherwise be started again in each of hundreds of node processes.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
