"""A storm has too few jobs to show what share of them the users send to all sites."""

import random

from farsolve_audit.load import draw_options


def test_three_jobs_in_four_or_more_name_a_panel_width() -> None:
    draw = random.Random(1)
    assert sum("--panel-width" in draw_options(draw, 1000) for _ in range(4000)) >= 3000
