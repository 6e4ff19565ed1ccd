"""Runs the example families through a cluster, and judges each outcome beside LAPACK's gesvx."""

from dataclasses import dataclass

import numpy as np
from scipy.linalg import lapack
from threadpoolctl import threadpool_limits

from .cluster import Cluster
from .command import Json, farsolve
from .system import EPSILON, Array, Errors, System, measure_errors

PRECISIONS = ("auto", "fp64")


@dataclass(frozen=True)
class Family:
    name: str
    description: str
    nature: str  # regular, borderline or singular
    dtype: str
    min_n: int
    max_n: int


def catalogue() -> list[Family]:
    return [Family(**fields) for fields in farsolve("example", list=True, json=True).checked().json]


def _widened(system: System, x: Array) -> list[Array]:
    """A, b and x in extended precision, whose range holds every product and whose rounding is far below ε."""
    wide = np.result_type(x, np.longdouble)
    return [np.asarray(values, wide) for values in (np.load(system.a), np.load(system.b), x)]


def measure(system: System, x: Array) -> Errors:
    return measure_errors([(slice(None), np.load(system.a))], np.load(system.b), x, np.longdouble)


def relative_residual(system: System, x: Array) -> float:
    """‖b − Ax‖∞ / ‖b‖∞, with each row divided by its largest entry."""
    a, b, x = _widened(system, x)
    with np.errstate(invalid="ignore", divide="ignore"):
        largest = np.abs(a).max(axis=1)
        residual = (np.abs(b - a @ x) / largest).max()
        return float(residual and residual / (np.abs(b) / largest).max())


@dataclass(frozen=True)
class Reference:
    """What dgesvx or zgesvx, with equilibration and refinement, makes of a system."""

    info: int
    berr: float
    ferr: float
    rcond: float
    errors: Errors
    residual: float

    @staticmethod
    def of(system: System) -> "Reference":
        threadpool_limits(1)  # beside a busy cluster, OpenBLAS's threads spin for seconds on each other
        a, b = np.load(system.a), np.load(system.b)
        *_, x, rcond, ferr, berr, info = lapack.get_lapack_funcs("gesvx", (a, b))(a, b[:, None], fact="E")
        return Reference(info, float(berr[0]), float(ferr[0]), rcond, measure(system, x[:, 0]),
                         relative_residual(system, x[:, 0]))

    @property
    def solved(self) -> bool:
        return self.info == 0 and self.berr <= self.errors.bound and self.residual <= 1e-4 and self.ferr < 0.1


@dataclass(frozen=True)
class Trial:
    """One job on one of the gallery's systems."""

    family: Family
    reference: Reference
    precision: str
    panel_width: int
    job: Json
    exit_code: int
    errors: Errors | None  # of the x that was written, if one was

    @staticmethod
    def run(cluster: Cluster, family: Family, system: System, reference: Reference, precision: str,
            panel_width: int, method: str | None = None) -> "Trial":
        system.x.unlink(missing_ok=True)
        reply = cluster.run("solve", system.a, system.b, "-o", system.x, json=True, precision=precision,
                            panel_width=panel_width, method=method)
        job = (reply if reply.code == 1 else reply.checked()).json
        cluster.run("delete", job["id"]).checked()
        if not system.x.exists():
            return Trial(family, reference, precision, panel_width, job, reply.code, None)
        x = np.load(system.x)
        return Trial(family, reference, precision, panel_width, job, reply.code, measure(system, x))

    def complaints(self) -> list[str]:
        """Every way in which the outcome falls short. There should be none."""
        if self.errors is None:
            rules = self._rules_for_a_refusal()
        else:
            rules = self._rules_for_an_answer(self.errors)
        return [complaint for complaint, kept in rules.items() if not kept]

    def _rules_for_a_refusal(self) -> dict[str, bool]:
        solvable = self.family.nature == "regular" or (
            self.family.nature == "borderline" and self.reference.solved)
        return {
            f"a solvable system was refused: {self.job['reason']}": not solvable,
            "there is no x, but the job did not fail": (self.job["state"], self.exit_code) == ("failed", 1),
            "the job failed without a reason": bool(self.job["reason"]),
        }

    def _rules_for_an_answer(self, errors: Errors) -> dict[str, bool]:
        rules = {
            "a singular system got an x": self.family.nature != "singular",
            f"the residual is {errors.residual:.1%} of the right-hand side": errors.residual <= 0.01,
            "there is an x, but the job is not solved": (self.job["state"], self.exit_code) == ("solved", 0),
        }
        theirs = self.reference.errors
        for name, ours, lapacks in [("backward_error", errors.normwise, theirs.normwise),
                                    ("componentwise_error", errors.componentwise, theirs.componentwise)]:
            rules |= {
                f"{name} {ours:.1e} is over the bound": ours <= errors.bound,
                f"{name} {ours:.1e} was reported as {self.job[name]:.1e}": _close(ours, self.job[name]),
                f"{name} {ours:.1e} is far above LAPACK's {lapacks:.1e}":
                    not self.reference.solved or _close(ours, lapacks),
            }
        return rules


def _close(error: float, other: float) -> bool:
    return error <= 10 * other or error < 10 * EPSILON
