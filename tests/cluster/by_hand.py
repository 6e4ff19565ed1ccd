"""An upload in plain requests, which can stop at any step."""

import hashlib

from farsolve_lab import Cluster, Response
from farsolve_lab.system import Array


class ByHand:
    def __init__(self, user: Cluster, job_id: str, n: int, run: str = "", **names: str) -> None:
        self.user, self.path, self.n, self.run = user, f"/v1/jobs/{job_id}", n, run
        self.height = user.request("PUT", self.path, {"n": n, "run": run, **names}).json["rows_per_part"]

    def put(self, part: str, numbers: Array) -> str:
        digest = hashlib.sha256(numbers.tobytes()).hexdigest()
        target = f"{self.path}/{part}?run={self.run}&n={self.n}&sha256={digest}"
        assert self.user.request("PUT", target, numbers.tobytes()).status == 200
        return digest

    def put_matrix(self, a: Array) -> list[str]:
        return [self.put(f"matrix/{row // self.height}", a[row:row + self.height])
                for row in range(0, len(a), self.height)]

    def commit(self, b: Array, **more: object) -> Response:
        document = {"n": self.n, "run": self.run, "rhs_parts": [self.put("rhs/0", b)], "rhs_is_vector": True}
        return self.user.request("POST", self.path + "/commit", document | more)
