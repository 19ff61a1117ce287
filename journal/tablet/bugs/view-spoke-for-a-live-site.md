# `view` and `export` took a live site for a finished run

**Found by** an independent test of the operator's commands.

- `view` beside a running tablet answered 201 for a marker that no drone had. It now leaves writes pending once the tablet stores a further status, and in a planned directory that can fly further sorties.
- A handover PDF said "observed 57 s ago" three minutes after the tablet had stopped. The sheets and the page now say that ages count from the map's time.
  To measure the time since then would fail after a reboot, and on another computer.

**Tests:** in `tests/viewer/markers/test_notices.py`.
