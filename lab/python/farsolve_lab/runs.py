"""Runs for senders that cannot pass one around, or must be the same whenever a seed is replayed."""

import hashlib


def issued(job_id: object, name: object = "r") -> str:
    """What `farsolve begin` may have returned for the job, one for each name. See src/core/api/run.hpp."""
    def digest(text: str) -> str:
        return hashlib.sha256(text.encode()).hexdigest()

    drawn = digest(str(name))[:24]
    return "run-" + drawn + digest(f"{str(job_id).rpartition('/')[2]} {drawn}")[:8]
