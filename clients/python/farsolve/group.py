"""A handle on the jobs that share a group's name."""

from .deadline import Deadline
from .job import Job, job_of
from .session import Session
from .status import Status


class Group:
    """What Client.group returns. Each call raises NoSuchJob if no job is in the group."""

    def __init__(self, session: Session, name: str) -> None:
        self.name = name
        self._session = session

    def __repr__(self) -> str:
        return f"<farsolve.Group {self.name}>"

    def jobs(self) -> list[Job]:
        """Its jobs, oldest first."""
        jobs = self._session.call("group", name=self.name, verb="list")
        return [job_of(self._session, job) for job in jobs]

    def wait(self, timeout: float | None = None) -> list[Status]:
        """Returns once all have ended, in whatever way. It waits through outages."""
        jobs = self._session.call("group", name=self.name, verb="wait", deadline=Deadline(timeout),
                                  progress=self._session.progress)
        return [Status.of(job) for job in jobs]

    def cancel(self) -> None:
        """Stops those that have not ended."""
        self._session.call("group", name=self.name, verb="cancel")

    def delete(self) -> None:
        """Drops the data and results of all."""
        self._session.call("group", name=self.name, verb="delete")
