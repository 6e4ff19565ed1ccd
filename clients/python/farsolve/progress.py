"""A progress bar, in a terminal or a notebook."""

import sys
from typing import Any

LAYOUT = "{desc} {percentage:3.0f}%|{bar}| {elapsed}{postfix}"


def _somebody_watches() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class ProgressBar:
    """It is drawn at the first show(), and erased at the end."""

    def __init__(self, wanted: bool | None) -> None:
        self.visible = _somebody_watches() if wanted is None else wanted
        self._bar: Any = None

    def show(self, label: str, fraction: float, detail: str) -> None:
        if not self.visible:
            return
        if self._bar is None:
            from .quiet_tqdm import tqdm
            self._bar = tqdm(desc=label, total=1.0, bar_format=LAYOUT, leave=False, miniters=0)
        relabelled = self._bar.desc != label
        self._bar.set_description_str(label, refresh=False)
        self._bar.set_postfix_str(detail, refresh=False)
        self._bar.n = min(max(fraction, 0.0), 1.0)
        self._bar.refresh() if relabelled else self._bar.update(0)

    def __enter__(self) -> "ProgressBar":
        return self

    def __exit__(self, *exception: object) -> None:
        if self._bar is not None:
            self._bar.close()
