"""The entry points: a Client for one cluster, and functions for the one that $FARSOLVE_CONFIG names."""

from __future__ import annotations  # or help() would spell out every alias

import os
from collections.abc import Iterator
from contextlib import ExitStack
from datetime import datetime
from typing import Any
from urllib.parse import urlencode

import numpy as np
from numpy.typing import DTypeLike

from . import library
from .arrays import Array, travels_as
from .blocks import Blocks
from .deadline import Deadline
from .errors import IdTaken, InvalidInput, concerning, warn_the_caller
from .factors import Factors, factor, hold
from .group import Group
from .here import solve as solve_here
from .inputs import Matrix, Numbers, open_columns, open_loads, open_matrix
from .job import Coding, Job, Method, Precision, acknowledge, check_none_is_empty, job_of, job_options
from .model import Model, request_for
from .outcome import Outcome
from .session import Session
from .sources import PathLike, Source
from .status import Json, Status, status_of_withheld


def _open_system(a: Matrix | Model, b: Numbers | None, scales: Numbers | None, options: Json,
                 open_files: ExitStack) -> dict[str, Source]:
    """The library reads a model itself, so that goes into the options."""
    if not isinstance(a, Model):
        return {"A": open_matrix(a, open_files), **open_loads(b, scales, open_files)}
    options |= request_for(a)
    return open_loads(b, scales, open_files)


def _empty_answer(a: Source, b: Source, shape: tuple[int, ...], deadline: Deadline) -> Array:
    known = a.description
    if "path" in known:
        known = library.call("describe", sources={"A": a}, deadline=deadline)
    if "shape" in known and tuple(known["shape"]) != (shape[0], shape[0]):
        raise InvalidInput(f"b has the wrong length: it has {shape[0]} rows, and A is {known['shape']}")
    return np.empty(shape, np.result_type(known["dtype"], b.dtype))


class Client:
    """A cluster, as `config` names it. `via` pins the client to one worker. Threads may share it."""

    def __init__(self, config: PathLike | None = None, *, via: str | None = None,
                 progress: bool | None = None) -> None:
        self._session = Session(config, via, progress)
        self._own_runs: dict[str, str] = {}  # by id, for rows that name no run and do not stay
        self._owed_rows: dict[str, set[int]] = {}  # by such a run: those whose latest upload did not finish

    def solve(self, a: Matrix | Model, b: Numbers | None = None, *,
              id: str | None = None, method: Method = "auto",
              precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
              conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
              keep: str | None = None, label: str = "", group: str = "", coding: Coding = "auto",
              timeout: float | None = None) -> Array:
        """As farsolve.solve."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group, coding)
        with ExitStack() as open_files:
            system = _open_system(a, b, scales, options, open_files)
            if {"A", "b"} <= system.keys() and 0 in (shape := system["b"].shape or ()):
                return _empty_answer(system["A"], system["b"], shape, deadline)
            job = acknowledge(self._session, id, system, options, deadline, only_needs_result=True)
        return job.result(deadline.remaining_s())

    def submit(self, a: Matrix | Model, b: Numbers | None = None, *,
               id: str | None = None, method: Method = "auto",
               precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
               conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
               keep: str | None = None, label: str = "", group: str = "", coding: Coding = "auto",
               timeout: float | None = None) -> Job:
        """As farsolve.submit."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group, coding)
        with ExitStack() as open_files:
            system = _open_system(a, b, scales, options, open_files)
            job = acknowledge(self._session, id, system, options, deadline)
        return job

    def sweep(self, model: Model, parameters: Numbers, b: Numbers | None = None, *, group: str,
              folder: PathLike | None = None, method: Method = "auto", precision: Precision = "auto",
              panel_width: int | None = None, transpose: bool = False, conjugate: bool = False,
              scales: Numbers | None = None, entry_error: float | None = None, keep: str | None = None,
              label: str = "", timeout: float | None = None) -> list[Outcome]:
        """Solves the model at each parameter, and returns their outcomes once all have ended.

        One that fails stops no other. With a folder, each x is written there as it comes. The same call goes
        on after an interruption."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group) | request_for(model)
        with ExitStack() as open_files:
            sources = open_loads(b, scales, open_files)
            sources["parameters"] = open_columns(parameters, "parameters", open_files)
            check_none_is_empty(sources)
            jobs = self._session.call("sweep", sources=sources, folder=list(os.fsencode(folder or "")),
                                      deadline=deadline, progress=self._session.progress, **options)
        for job in jobs:
            if job["state"] == "solved" and job.get("warning"):
                warn_the_caller(f"parameter {job['parameter']}: {job['warning']}")
        return [Outcome(job["parameter"], job["state"], job["reason"],
                        job["id"] and job_of(self._session, job), job["file"], job.get("file_note", ""))
                for job in jobs]

    def lu_factor(self, a: Numbers | Blocks | Model, *, id: str | None = None, method: Method = "auto",
                  precision: Precision = "auto", panel_width: int | None = None,
                  scales: Numbers | None = None, entry_error: float | None = None, keep: str | None = None,
                  label: str = "", group: str = "", coding: Coding = "auto",
                  timeout: float | None = None) -> Factors:
        """As farsolve.lu_factor. The options are those of solve."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, False, False, entry_error, keep, label, group,
                              coding)
        if callable(a) or isinstance(a, Iterator):
            raise InvalidInput("to factor rows that are computed, submit them with a b, and use "
                               "lu_attach; or give them as farsolve.Blocks")
        with ExitStack() as open_files:
            system = _open_system(a, None, scales, options, open_files)
            check_none_is_empty(system)
            factors = factor(self._session, id, system, options, deadline)
        return factors

    def lu_attach(self, id: str, *, timeout: float | None = None) -> Factors:
        """As farsolve.lu_attach."""
        return hold(self._session, Job(self._session, id).wait(timeout).document)

    def group(self, name: str) -> Group:
        """Your jobs that were submitted with this group. Another user's is OWNER/NAME."""
        return Group(self._session, name)

    def attach(self, id: str) -> Job:
        """As farsolve.attach."""
        job = Job(self._session, id)
        job.status()
        return job

    def estimate(self, n: int, *, rhs_count: int = 1, dtype: DTypeLike = "float64", method: Method = "auto",
                 precision: Precision = "auto", ns_per_entry: float | None = None) -> Json:
        """As farsolve.estimate."""
        query = {"n": n, "rhs_count": rhs_count, "dtype": travels_as(np.dtype(dtype), "A").name,
                 "method": method, "precision": precision}
        if ns_per_entry is not None:
            query["ns_per_entry"] = f"{ns_per_entry:f}"
        return self._get(f"/v1/estimate?{urlencode(query)}")

    def begin(self, id: str, *, timeout: float | None = None) -> str:
        """A new run, for all uploads of one matrix and their commit. Get one each time the senders start."""
        with concerning(id, "It is safe to repeat the call."):
            return str(self._session.call("begin", id=id, deadline=Deadline(timeout))["run"])

    # `stay` gave x after 83.8 s instead of 97.0 at n = 64,000 on 64 machines (journal/0501). It is off since
    # the call then returns only after a commit made elsewhere. Turn it on for a large matrix, at all its
    # senders or none, if they can run beside the commit (journal/0513).
    def upload(self, a_rows: Matrix, *, id: str, n: int, rows: range | slice, stay: bool = False,
               run: str | None = None, coding: Coding = "auto", resume: bool = False,
               timeout: float | None = None) -> None:
        """Uploads consecutive `rows` of an n x n matrix. Once all have been, one machine commits.

        A commit takes only the rows of its own `run`, which one process gets from begin() and passes
        to the others. Rows without one can be committed only by this Client, unless they stay.

        With `stay` it returns only when the job is acknowledged, and sends again what is lost. If all
        senders stay, a large job starts sooner, and the commit, made elsewhere, waits for their rows.

        `resume` is your word that the run holds only rows of this very matrix. Those that have arrived are
        then neither computed nor compared."""
        deadline = Deadline(timeout)
        if resume and (stay or not run):
            raise InvalidInput("resume needs the run that begin() gave for this matrix, and cannot stay")
        if isinstance(rows, slice):
            rows = range(n)[rows]
        if not isinstance(rows, range) or rows.step != 1 or not 0 <= rows.start <= rows.stop <= n:
            raise InvalidInput(f"{rows} is not consecutive rows of a matrix with n = {n}; give a slice")
        if not rows:
            return
        if stay and isinstance(a_rows, Iterator):
            raise InvalidInput("to stay, it must be able to read the rows again: give an array or a function")
        owed: set[int] = set()
        if not run and not stay:
            run = self._own_runs.get(id) or self._own_runs.setdefault(id, self.begin(id, timeout=timeout))
            owed = self._owed_rows.setdefault(run, owed)
            owed.update(rows)
        elif not run:
            self._own_runs.pop(id, None)
        with ExitStack() as open_files, concerning(id, "It is safe to repeat the call."):
            self._session.call("upload", id=id, n=int(n), first_row=rows.start, rows=len(rows), run=run or "",
                               stay=bool(stay), resume=bool(resume), coding=coding,
                               progress=self._session.progress, deadline=deadline,
                               sources={"A": open_matrix(a_rows, open_files, (len(rows), n), rows.start)})
        owed.difference_update(rows)

    def commit(self, id: str, b: Numbers, *, method: Method = "auto", precision: Precision = "auto",
               panel_width: int | None = None, transpose: bool = False, conjugate: bool = False,
               scales: Numbers | None = None, entry_error: float | None = None, run: str | None = None,
               keep: str | None = None, label: str = "", group: str = "",
               timeout: float | None = None) -> Job:
        """Adds b to the rows that were uploaded in `run`, and returns once the job is acknowledged."""
        deadline = Deadline(timeout)
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group)
        options["run"] = run or self._own_runs.get(id, "")
        # The run may hold an earlier version of them.
        if (owed := self._owed_rows.get(options["run"])) and self.attach(id).status().state == "uploading":
            raise InvalidInput(f"the latest upload of row {min(owed)} has not succeeded, so {len(owed)} rows "
                               "count as missing; upload them and commit again")
        try:
            with ExitStack() as open_files:
                job = acknowledge(self._session, id, open_loads(b, scales, open_files), options, deadline)
        except IdTaken:
            # It may hold two versions of some rows. The next upload begins afresh.
            if id in self._own_runs and not run:
                self._own_runs[id] = self.begin(id, timeout=timeout)
            raise
        return job

    def jobs(self, *, group: str | None = None, label: str | None = None, matrix_of: str | None = None,
             since: datetime | None = None, until: datetime | None = None) -> list[Status]:
        """Your jobs and those shared with you, oldest first. `label` is any part of one.

        On full disks, those whose state cannot be put on record come last, as "unknown", with only a reason.
        """
        listing = self._session.call("list", group=group, label=label, matrix_of=matrix_of,
                                     since_s=since and since.timestamp(), until_s=until and until.timestamp())
        return [*map(Status.of, listing["jobs"]), *map(status_of_withheld, listing["withheld"])]

    def cluster(self) -> Json:
        """Sites, nodes, quorum, protection and disk."""
        return self._get("/v1/cluster")

    def close(self) -> None:
        """Closes idle connections. The client and its jobs open new ones when they are used again."""
        self._session.call("close")

    def _get(self, target: str) -> Json:
        return self._session.call("get", target=target)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


def solve(a: Matrix | Model, b: Numbers | None = None, *,
          id: str | None = None, method: Method = "auto",
          precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
          conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
          keep: str | None = None, label: str = "", group: str = "", coding: Coding = "auto",
          timeout: float | None = None, progress: bool | None = None, here: bool = False) -> Array:
    """Solves Ax = b on the cluster, and returns the verified x.

    Parameters
    ----------
    a : (n, n) array, memory map, HDF5 dataset, path, Blocks, or a function that yields blocks of rows
        It is read a few rows at a time. A function is called again if the cluster needs some rows twice.
    b : (n,) or (n, k) array, HDF5 dataset or path
    id : str, optional
        Names the job. Repeating a call with the same id and numbers is always safe, and sends only what
        is missing. By default each call is a new job.
    method : {"auto", "low-rank", "dense"}
        "auto" factors in compressed form if the matrix allows it. The other two forbid each other.
    precision : {"auto", "fp64"}
        "auto" may factor in low precision, and "fp64" is always dense. The gate is the same for all.
    panel_width : int, optional
        Columns per step, and the side of a low-rank tile. By default the service chooses.
    transpose, conjugate : bool, optional
        Solves A^T x = b, or with both A^H x = b.
    scales : (n,) array or path, optional
        Each unknown's typical size. State it if a refusal blames the units.
    entry_error : float, optional
        The relative error of the entries of a and b. By default it is that of their dtype.
    keep : str, optional
        For how long after the job's end its matrix stays stored, against your quota, such as "7d".
        "none" frees it at once. By default it stays for a day, if there is room.
    label : str, optional
        Your own words for the job, shown wherever it is listed.
    coding : {"auto", "raw", "coded"}
        "auto" sends a large array or file in fewer bytes, losing no bit, if it compresses. "raw" never does,
        and "coded" does at any size.
    timeout : float, optional
        Seconds, for the whole call. Neither it nor Ctrl-C cancels the job.
    progress : bool, optional
        By default a bar shows in terminals and notebooks.
    here : bool, optional
        Solves on this machine's cores, with no cluster, no job and no bar. The gate and the verdict are the
        same. It takes no model, id, keep or group.

    Returns
    -------
    x : array in b's shape, of float64, or of complex128 if a or b is complex

    Raises
    ------
    ValueError
        For a wrong shape, a NaN or an infinity.
    LinAlgError
        If the matrix is singular.
    farsolve.Error
        The base of these two and of all others.

    Warns
    -----
    LinAlgWarning
        If few of x's digits can be trusted.
    """
    if here:
        if isinstance(a, Model) or b is None or id is not None or keep or group:
            raise InvalidInput("here=True makes no job: it needs A and b, and takes no id, keep or group")
        options = job_options(method, precision, panel_width, transpose, conjugate, entry_error, keep, label,
                              group)
        with ExitStack() as open_files:
            system = _open_system(a, b, scales, options, open_files)
            if 0 in (shape := system["b"].shape or ()):
                return _empty_answer(system["A"], system["b"], shape, Deadline(timeout))
            return solve_here(system, options, timeout)
    with Client(progress=progress) as client:
        return client.solve(a, b, id=id, method=method, precision=precision, panel_width=panel_width,
                            transpose=transpose, conjugate=conjugate, scales=scales, entry_error=entry_error,
                            keep=keep, label=label, group=group, coding=coding, timeout=timeout)


def submit(a: Matrix | Model, b: Numbers | None = None, *,
           id: str | None = None, method: Method = "auto",
           precision: Precision = "auto", panel_width: int | None = None, transpose: bool = False,
           conjugate: bool = False, scales: Numbers | None = None, entry_error: float | None = None,
           keep: str | None = None, label: str = "", group: str = "", coding: Coding = "auto",
           timeout: float | None = None, progress: bool | None = None) -> Job:
    """Uploads as solve does, and returns once the job is acknowledged. From then on it cannot be lost."""
    with Client(progress=progress) as client:
        return client.submit(a, b, id=id, method=method, precision=precision, panel_width=panel_width,
                             transpose=transpose, conjugate=conjugate, scales=scales, entry_error=entry_error,
                             keep=keep, label=label, group=group, coding=coding, timeout=timeout)


def sweep(model: Model, parameters: Numbers, b: Numbers | None = None, *, group: str,
          progress: bool | None = None, **options: Any) -> list[Outcome]:
    """Solves one model at many parameters, as one group. Client.sweep has the options."""
    with Client(progress=progress) as client:
        return client.sweep(model, parameters, b, group=group, **options)


def attach(id: str, *, progress: bool | None = None) -> Job:
    """The job with this id, whoever submitted it. Another user's is OWNER/ID."""
    return Client(progress=progress).attach(id)


def estimate(n: int, *, rhs_count: int = 1, dtype: DTypeLike = "float64", method: Method = "auto",
             precision: Precision = "auto", ns_per_entry: float | None = None) -> Json:
    """The memory, disk and time that such a system would take on this cluster.

    With `ns_per_entry`, which `farsolve model check` measures, the matrix is a model that gives its points.
    """
    with Client() as client:
        return client.estimate(n, rhs_count=rhs_count, dtype=dtype, method=method, precision=precision,
                               ns_per_entry=ns_per_entry)


def share_of_rows(n: int, index: int, count: int, dtype: DTypeLike = "float64") -> range:
    """An even share of the rows for machine `index` of `count`, from 0. It is made of whole parts."""
    if n < 1 or not 0 <= index < count:
        raise InvalidInput(f"there is no share {index} of {count} for n = {n}; they count from 0")
    height = library.call("rows_per_part", n=int(n), dtype=travels_as(np.dtype(dtype), "A").name)
    parts = -(-n // height)
    return range(min(n, parts * index // count * height), min(n, parts * (index + 1) // count * height))
