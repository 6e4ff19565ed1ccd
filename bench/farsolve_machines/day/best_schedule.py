"""When uploads would end on a line that is always full, and sends whichever has the least left."""

import math
from collections.abc import Mapping

Upload = tuple[float, float]  # when it arrives, and the seconds that it needs the line for


def ends_s(uploads: Mapping[str, Upload], dead_s: tuple[float, float] = (0, 0)) -> dict[str, float]:
    """No order gives a lower mean wait. The line carries nothing from the first of `dead_s` to the second."""
    left = {name: needs_s for name, (_, needs_s) in uploads.items()}
    moments = [*(at_s for at_s, _ in uploads.values()), *dead_s]
    clock_s, ends = 0.0, {}
    while left:
        next_s = min((moment for moment in moments if moment > clock_s), default=math.inf)
        there = [name for name in left if uploads[name][0] <= clock_s]
        if not there or dead_s[0] <= clock_s < dead_s[1]:
            clock_s = next_s
            continue
        name = min(there, key=left.__getitem__)
        if clock_s + left[name] <= next_s:
            clock_s = ends[name] = clock_s + left.pop(name)
        else:
            left[name] -= next_s - clock_s
            clock_s = next_s
    return ends
