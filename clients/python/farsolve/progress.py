"""A progress bar, in a terminal or a notebook."""

import sys
import time
from typing import Any

from .status import Json, Status

LAYOUT = "{desc} {percentage:3.0f}%|{bar}| {elapsed}{postfix}"


def _somebody_watches() -> bool:
    return "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())


class ProgressBar:
    """It is drawn at the first show(), and erased at the end."""

    def __init__(self, wanted: bool | None) -> None:
        self.visible = _somebody_watches() if wanted is None else wanted
        self._bar: Any = None
        self._fraction = 0.0
        self._sending_since = time.monotonic()

    def follow(self, progress: Json) -> None:
        """Shows what the library reports."""
        if "sent" in progress:
            sent, total = progress["sent"], progress["total"]
            rate = sent / (time.monotonic() - self._sending_since)
            self.show("uploading", sent / total, f"{total / 1e9:.3g} GB at {rate / 1e6:.0f} MB/s")
        elif "waiting" in progress:
            self.show("waiting", self._fraction, progress["waiting"])
        elif "group" in progress:
            self.show("solving", progress["fraction"], progress["group"])
        elif self.visible:
            self._show_job(Status.of(progress["job"]))

    def _show_job(self, job: Status) -> None:
        if job.state != "running":
            start = "" if job.estimated_start_s is None else f" Starts in {job.estimated_start_s:.0f} s."
            self.show(job.state, job.time_fraction, job.reason + start)
            return
        left = f", {job.estimated_remaining_s:.0f} s left" if job.estimated_remaining_s else ""
        warning = job.warning and ". " + job.warning.partition(" (")[0]
        self.show(job.phase or "running", job.time_fraction, job.activity + left + warning)

    def show(self, label: str, fraction: float, detail: str) -> None:
        if not self.visible:
            return
        if self._bar is None:
            from .quiet_tqdm import tqdm
            self._bar = tqdm(desc=label, total=1.0, bar_format=LAYOUT, leave=False, miniters=0)
        relabelled = self._bar.desc != label
        self._bar.set_description_str(label, refresh=False)
        self._bar.set_postfix_str(detail, refresh=False)
        self._bar.n = self._fraction = min(max(fraction, 0.0), 1.0)
        self._bar.refresh() if relabelled else self._bar.update(0)

    def __enter__(self) -> "ProgressBar":
        return self

    def __exit__(self, *exception: object) -> None:
        if self._bar is not None:
            self._bar.close()
