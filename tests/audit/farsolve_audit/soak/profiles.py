"""The cluster's settings, and the sizes of its users' systems."""

from dataclasses import dataclass, field, replace

SMALL_MATRICES = (
    "dam:300:1 dam:300:2 random:97:1 random:97:2 helmholtz:200:1 helmholtz:200:2 unsupported-balanced:300:1 "
    "random:1:1 bridge:450:1 twin-rows:300:1 singular-consistent:97:1 wilkinson:97:1 scaled-both:97:1 "
    "complex-random:200:1 large-condition-1e10:300:1 dominant:2:1")
MODELS = ("model-real:700:1 model-dam:660:1 model-complex:450:2 model-real:700:2 model-crash:700:1 "
          "model-no-points:700:1 model-real:90:1 model-unsteady:450:1 model-nan:90:1 model-real:1500:1")
BASES = "dam:660:1 helmholtz:600:1 plain:97:1 conductors:660:1 dam:300:1 plain:640:1"  # of patches
# The models stay spread over the workers, and the others become residents.
HELD_MATRICES = ("dam:660:1 model-dam:660:1 helmholtz:200:1 model-complex:450:2 scaled-both:97:1 "
                 "large-condition-1e10:300:1 random:1:1")
OPTIONS = {"": 12, "--method dense": 2, "--precision fp64": 1, "--method low-rank": 3, "--panel-width 64": 2,
           "--panel-width 24": 1}
UPLOADS = dict(solve=4, submit=4, senders=3, freeze=3, race=1, cancel=1, repeat=0.5)


@dataclass(frozen=True)
class Profile:
    settings: dict[str, int]
    patience_s: float
    lapse_s: float          # after which an unacknowledged job's id comes free
    keep: tuple[int, int]   # matrices that the users big and mid leave stored
    many: tuple[int, int]   # their largest numbers of right-hand sides
    big: str
    mid: str
    options: dict[str, int] = field(default_factory=lambda: OPTIONS)
    uploads: dict[str, float] = field(default_factory=lambda: UPLOADS)
    faults: tuple[str, ...] = ("ordinary",)


# The shipped settings. Low rank begins at n = 4,000, and deferred parity at 8,000.
DEFAULT = Profile(
    {}, patience_s=150, lapse_s=120, keep=(3, 1), many=(200, 400),
    big="dam:8010:1 dam:8010:2 unsupported-balanced:8010:1",
    mid="dam:4020:1 bridge:4020:1 springs-1e-10:4020:1 random:4020:1 unsupported-unbalanced:4020:1 "
        "helmholtz:4000:1")

# Lowered thresholds, short disks and a small budget, for many more jobs on each path.
SMALL = Profile(
    dict(low_rank_from_n=400, defer_parity_from_n=600, sketch_from_n=1200, disk_mb=80, max_lost_work_s=15,
         upload_expiry_s=300, batch_bytes=100_000, fine_copy=3, skeleton_from_n=600),
    patience_s=60, lapse_s=10, keep=(12, 30), many=(40, 60),
    big="conductors:1500:1 conductors:1500:2 helmholtz:1200:1 helmholtz:1200:2 dam:1500:1 "
        "unsupported-balanced:1500:1 springs-1e-10:1500:1 random:1500:1 antennas:1200:1 "
        "unsupported-noisy:1500:1",
    mid="helmholtz:600:1 helmholtz:600:2 conductors:660:1 dam:660:1 random:660:1 "
        "unsupported-unbalanced:660:1 springs-1e-10:660:1 thin-walled:660:1 complex-springs-1e-10:600:1 "
        "complex-singular:600:1 penalty-supports:660:1 dam:450:1")

# Narrow panels make jobs last, so that every fault strikes several that are running.
GRIND = replace(
    SMALL, settings=SMALL.settings | dict(disk_mb=400, memory_mb=1500), patience_s=120, keep=(8, 12),
    many=(200, 300), uploads=dict(solve=5, submit=5, load_case=4, cancel=1),
    options={"--method low-rank --panel-width 16": 2, "--method low-rank --panel-width 40": 3,
             "--panel-width 64": 3, "": 2, "--method dense --panel-width 24": 2,
             "--precision fp64 --panel-width 12": 1},
    faults=("flurry", "flurry", "stutter", "stutter", "flap", "kill", "pause", "coordinator", "cut",
            "wipe_at_running", "blackout"))

# Few users with small systems, for trying one fault on a busy machine.
LIGHT = replace(SMALL, settings=SMALL.settings | dict(disk_mb=400), big="dam:660:1 dam:660:2")

PROFILES = dict(default=DEFAULT, small=SMALL, grind=GRIND, light=LIGHT)
