"""Mission times and durations as the operator reads them. The page's `format.js` does the same."""


def format_clock(t: float) -> str:
    """Return m:ss, or h:mm:ss from one hour on."""
    minutes, seconds = divmod(int(t), 60)
    hours, minutes = divmod(minutes, 60)
    return f"{hours}:{minutes:02d}:{seconds:02d}" if hours else f"{minutes}:{seconds:02d}"


def format_duration(duration_s: float) -> str:
    if duration_s >= 7200:
        return f"{duration_s // 3600:.0f} h"
    return f"{duration_s // 60:.0f} min" if duration_s >= 120 else f"{duration_s:.0f} s"
