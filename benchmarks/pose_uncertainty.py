"""How often the tablet's position uncertainty covers the true error, in finished runs.

python -m benchmarks.pose_uncertainty RUN_DIRECTORY...
"""

import sys
from pathlib import Path

import numpy as np

from testbed.pose_errors import measure_coverage


def main():
    for path in map(Path, sys.argv[1:]):
        shown_m, is_covered = measure_coverage(path)
        print(
            f"{path.name}: shown p50, max {np.quantile(shown_m, (0.5, 1))} m; "
            f"covers {np.concatenate(is_covered).mean():.1%} of the deltas, and every delta of "
            f"{np.mean(list(map(all, is_covered))):.1%} of the tiles"
        )


if __name__ == "__main__":
    main()
