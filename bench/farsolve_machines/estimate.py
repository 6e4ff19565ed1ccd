"""`farsolve estimate` beside what then happened."""

from typing import Any


def compare(estimate: dict[str, Any], **measured: float) -> dict[str, str]:
    """Any of upload_s, solve_s, memory_mb and disk_mb may be given; the last two are of one worker."""
    expected = {"upload_s": estimate["seconds"]["upload"], "solve_s": estimate["seconds"]["solve"],
                "memory_mb": estimate["memory"]["bytes_per_worker"] / 1e6,
                "disk_mb": estimate["disk"]["bytes_per_worker"] / 1e6}
    figures = {name: f"{expected[name]:.1f} for {value:.1f} ({expected[name] / value - 1:+.0%})"
               for name, value in measured.items() if value}
    rates = {**(estimate["basis"]["rehearsal"] or {}), "jobs": estimate["basis"]["jobs"],
             "client_bytes_per_s": estimate["upload"]["client_bytes_per_s"]}
    return figures | {"basis": " ".join(f"{name}={rate:.3g}" for name, rate in rates.items())}
