"""The entry point of the child process that `server.LiveViewer` starts."""

import json
import os
import signal
import sys
import threading
from pathlib import Path
from typing import Final

from tilemesh.viewer.clock import LiveClock
from tilemesh.viewer.endpoint import Endpoint

_NICENESS: Final = 5
"""On a busy host, the radio loop takes precedence over routes and exports."""


def _follow_parent(clock: LiveClock) -> None:
    for line in sys.stdin:
        clock.set_time(float(line))
    os._exit(0)


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    os.nice(_NICENESS)
    directory, run_id, host, port, token = json.loads(sys.stdin.readline())
    clock = LiveClock()
    threading.Thread(target=_follow_parent, args=(clock,), daemon=True).start()

    # Imported after the thread has started, so that a parent's death ends a slow start too.
    from tilemesh.viewer.app import serve_map

    try:
        serve_map(Path(directory), Endpoint(host, port, token), clock, run_id)
    except ValueError as error:
        print(f"viewer: {error}", file=sys.stderr, flush=True)
    os._exit(1)  # A normal exit would abort on the lock that the reading thread holds on stdin.


if __name__ == "__main__":
    main()
