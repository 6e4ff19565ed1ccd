"""The HTTP API as docs/openapi.yaml describes it, without the farsolve client."""

import hashlib
import re
import struct
import uuid
from typing import Any

import jsonschema  # type: ignore[import]
import numpy as np
import pytest
import yaml  # type: ignore[import]
from common import ROOT

from farsolve_lab import Cluster, Json, wait_until

SPECIFICATION = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())


def resolved(node: Any) -> Any:
    """As plain JSON Schema, with references followed and unlisted properties forbidden."""
    if isinstance(node, list):
        return [resolved(item) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, _, kind, name = node["$ref"].split("/")
        return resolved(SPECIFICATION["components"][kind][name])
    plain = {key: resolved(value) for key, value in node.items()}
    if plain.get("nullable"):
        plain["type"] = [plain["type"], "null"]
    return plain | ({"additionalProperties": False} if "properties" in plain else {})


def digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


class Api:
    """One job's requests. Every reply is checked against the specification."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.id = uuid.uuid4().hex

    def call(self, method: str, path: str, body: bytes | Json = b"", **values: object) -> tuple[int, Any]:
        query = "&".join(f"{key}={value}" for key, value in values.items() if "{" + key + "}" not in path)
        reply = self.cluster.request(method, path.format(id=self.id, **values) + "?" + query, body)
        responses = resolved(SPECIFICATION["paths"][path][method.lower()]["responses"])
        kind = reply.headers["Content-Type"]
        schema = responses["200" if reply.status == 200 else "default"]["content"][kind]["schema"]
        if kind != "application/json":
            return reply.status, reply.body
        document = reply.json
        jsonschema.validate(document, schema)
        return reply.status, document

    def ok(self, method: str, path: str, body: bytes | Json = b"", **values: object) -> Any:
        status, document = self.call(method, path, body, **values)
        assert status == 200, document
        return document

    def put(self, kind: str, part: int, data: bytes, n: int) -> tuple[int, Any]:
        return self.call("PUT", f"/v1/jobs/{{id}}/{kind}/{{part}}", data, part=part, n=n, sha256=digest(data))


@pytest.fixture
def api(cluster: Cluster) -> Api:
    return Api(cluster)


def test_the_specification_lists_exactly_the_server_s_routes() -> None:
    served = re.findall(r'\{"([A-Z]+)", "(/v1/[^"]*)"', (ROOT / "src/node/api/api.cpp").read_text())
    described = [(method.upper(), path) for path, item in SPECIFICATION["paths"].items()
                 for method in item if method != "parameters"]
    assert sorted(served) == sorted(described)


def test_a_system_is_solved_as_the_specification_says(api: Api) -> None:
    a, b = np.random.default_rng(0).standard_normal((70, 70)), np.ones(70)
    height = api.ok("PUT", "/v1/jobs/{id}", {"n": 70})["rows_per_part"]
    parts = [a[first:first + height].tobytes() for first in range(0, 70, height)]
    submission = {"n": 70, "matrix_parts": list(map(digest, parts)), "rhs_parts": [digest(b.tobytes())]}
    assert api.put("rhs", 0, b.tobytes(), 70)[0] == 200
    for index, part in enumerate(parts[:-1]):
        assert api.put("matrix", index, part, 70)[0] == 200
    assert len(api.ok("GET", "/v1/jobs/{id}/parts")["matrix"]) == len(parts) - 1
    assert api.call("POST", "/v1/jobs/{id}/commit", submission)[0] == 422
    assert api.call("GET", "/v1/jobs/{id}/result")[0] == 503

    assert api.put("matrix", len(parts) - 1, parts[-1], 70)[0] == 200
    api.ok("POST", "/v1/jobs/{id}/commit", submission)
    wait_until(lambda: api.ok("GET", "/v1/jobs/{id}", wait_s=5)["state"] == "solved", "the answer")
    assert np.allclose(a @ np.frombuffer(api.ok("GET", "/v1/jobs/{id}/result")), b)
    for path in "/v1/jobs/{id}", "/v1/jobs/{id}/result", "/v1/jobs/{id}/acknowledgement":
        api.ok("GET", path, input=api.ok("GET", "/v1/jobs/{id}")["input_sha256"])
        assert api.call("GET", path, input=digest(b"another system"))[0] == 409
    assert api.ok("GET", "/v1/jobs/{id}/logs")["entries"]
    assert api.put("matrix", 0, parts[0], 70)[0] == 409
    assert api.id in [job["id"] for job in api.ok("GET", "/v1/jobs")["jobs"]]
    api.ok("POST", "/v1/jobs/{id}/cancel")
    api.ok("DELETE", "/v1/jobs/{id}")
    assert api.call("GET", "/v1/jobs/{id}")[0] == 404


def test_pieces_are_taken_as_the_specification_says(api: Api) -> None:
    a, b = np.random.default_rng(0).standard_normal((70, 70)), np.ones(70)
    run = api.ok("POST", "/v1/jobs/{id}/runs")["run"]
    assert not api.ok("PUT", "/v1/jobs/{id}", {"run": run, "n": 70})["rereadable"]

    def record(row: int, first: int) -> bytes:
        rest = struct.pack("<7q", row, 2, first, 35, 1, 2, 1) + a[row:row + 2, first::2].tobytes("F")
        return hashlib.sha256(rest).digest() + rest

    even, odd = ([record(row, first) for row in range(0, 70, 2)] for first in (0, 1))
    api.ok("PUT", "/v1/jobs/{id}/pieces", b"".join(even), run=run, n=70)
    assert api.ok("POST", "/v1/jobs/{id}/pieces/missing", odd[0][:88], run=run, n=70) == {"missing": [0]}
    assert api.call("PUT", "/v1/jobs/{id}/pieces", odd[0], run=run, n=71)[0] == 400
    assert api.call("PUT", "/v1/jobs/{id}/pieces", odd[0], run=run, n=0)[0] == 400
    status, refusal = api.call("POST", "/v1/jobs/{id}/assemble", run=run)
    assert status == 400 and "rows 0-69, columns 1, 3, 5" in refusal["message"]
    api.ok("PUT", "/v1/jobs/{id}/pieces", b"".join(odd), run=run, n=70)
    digests: Any = wait_until(lambda: api.ok("POST", "/v1/jobs/{id}/assemble", run=run).get("matrix_parts"),
                              "parts")
    assert digests == [digest(a[row:row + 2].tobytes()) for row in range(0, 70, 2)]
    api.ok("PUT", "/v1/jobs/{id}/rhs/{part}", b.tobytes(), part=0, run=run, n=70, sha256=digest(b.tobytes()))
    api.ok("POST", "/v1/jobs/{id}/commit", {"run": run, "n": 70, "rhs_parts": [digest(b.tobytes())]})
    share = {"run": run, "n": 70, "piece_headers": [odd[0][:88].hex()]}
    assert api.ok("POST", "/v1/jobs/{id}/compare", share)["assembled"]
    assert api.ok("POST", "/v1/jobs/{id}/senders", share)["acknowledged"]
    assert api.call("POST", "/v1/jobs/{id}/compare", share | {"parts": [0], "sha256": digests[0]})[0] == 409
    assert api.call("POST", "/v1/jobs/{id}/compare", share | {"parts": [35], "sha256": digests[0]})[0] == 400


def test_the_cluster_is_described_as_the_specification_says(api: Api) -> None:
    assert api.ok("GET", "/v1/health")["quorum"]
    assert len(api.ok("GET", "/v1/cluster")["sites"]) == 4
    assert len(wait_until(lambda: api.ok("GET", "/v1/overview/resources")["links"], "a reading")) == 12
    assert len(api.ok("GET", "/v1/doctor")["links"]) == 12
    assert api.call("POST", "/v1/workers/{name}/drain", name="nobody")[0] == 404
    assert api.call("DELETE", "/v1/workers/{name}", name="worker1")[0] == 409


def test_an_estimate_is_as_the_specification_says(api: Api) -> None:
    assert api.ok("GET", "/v1/estimate", n=1000, dtype="complex128", precision="fp64")["fits"]
    assert api.call("GET", "/v1/estimate", n=0)[0] == 400
    assert api.call("GET", "/v1/estimate", n=9, precision=8)[0] == 400
    api.ok("PUT", "/v1/discard", bytes(1000))


def test_users_are_described_as_the_specification_says(api: Api) -> None:
    user, path = api.id, "/v1/users/{user}"
    assert api.call("PUT", path, {"quota": {"stored_bytes": -1}}, user=user)[0] == 400
    assert api.call("PUT", path, {}, user="everyone")[0] == api.call("DELETE", path, user="admin")[0] == 400
    api.ok("PUT", path, {"quota": {"unfinished_jobs": 2}}, user=user)
    token = api.ok("POST", path + "/tokens", {"sha256": digest(user.encode())}, user=user)["id"]
    assert api.ok("GET", path, user=user)["tokens"][0]["id"] == token
    assert api.ok("GET", "/v1/me")["name"] in [each["name"] for each in api.ok("GET", "/v1/users")["users"]]
    api.ok("PUT", path + "/tokens/{token}", {"expires": "never"}, user=user, token=token)
    api.ok("DELETE", path + "/tokens/{token}", user=user, token=token)
    api.ok("DELETE", path, user=user)
    assert len(api.ok("GET", "/v1/audit", limit=2)["entries"]) == 2


def test_the_server_checks_every_part_itself(api: Api) -> None:
    row = np.ones(4).tobytes()
    assert api.put("matrix", 0, row, 4)[0] == 404
    api.ok("PUT", "/v1/jobs/{id}", {"n": 4})
    assert api.put("matrix", 0, row[:-1], 4)[0] == 400
    assert api.put("matrix", 4, row, 4)[0] == 400
    assert api.put("matrix", 0, bytes(20 << 20), 4)[0] == 400
    assert api.call("PUT", "/v1/jobs/{id}/matrix/{part}", row, part=0, n=4, sha256=digest(b""))[0] == 422
    status, error = api.put("matrix", 2, np.array([1, np.inf, 1, 1]).tobytes(), 4)
    assert status == 400 and "row 2, column 1" in error["message"]
    assert api.ok("GET", "/v1/jobs/{id}/parts") == {"matrix": [], "rhs": []}


def test_parts_of_another_order_cannot_be_committed(api: Api) -> None:
    api.ok("PUT", "/v1/jobs/{id}", {"n": 1})
    short, long = np.ones(1).tobytes(), np.ones(2).tobytes()
    assert api.put("matrix", 0, long, 2)[0] == 400 and api.put("rhs", 0, short, 1)[0] == 200
    submission = {"n": 1, "matrix_parts": [digest(long)], "rhs_parts": [digest(short)]}
    assert api.call("POST", "/v1/jobs/{id}/commit", submission)[0] == 422


def test_the_list_comes_in_pages(api: Api) -> None:
    ids = [f"{api.id}-{i}" for i in range(3)]
    for job_id in ids:
        assert api.cluster.request("PUT", f"/v1/jobs/{job_id}", {"n": 2}).status == 200
    first = api.ok("GET", "/v1/jobs", limit=2, after=api.id)
    assert sorted(job["id"] for job in first["jobs"]) == ids[:2]
    assert [job["id"] for job in api.ok("GET", "/v1/jobs", limit=1, after=first["next"])["jobs"]] == ids[2:]
    assert api.call("GET", "/v1/jobs", limit=0)[0] == 400
    for job_id in ids:
        api.cluster.ask("delete", job_id)


@pytest.mark.parametrize("body", [
    b"", b"{", b"[]", b"\xff", b"[" * 100_000, {}, {"n": 0}, {"n": -1}, {"n": 1.5}, {"n": "5"}, {"n": 2**62},
    {"n": 2**64 - 1}, {"n": 5, "rhs_count": 2**60}, {"n": 5, "matrix_of": 7},
], ids=lambda body: str(body)[:30])
def test_a_malformed_document_is_refused(api: Api, body: bytes | Json) -> None:
    assert api.call("PUT", "/v1/jobs/{id}", body)[0] == 400
    assert api.call("POST", "/v1/jobs/{id}/commit", body)[0] == 400


@pytest.mark.parametrize("message", [
    b"\x00\x01 nonsense\r\n\r\n",
    b"GET /v1/jobs/%zz HTTP/1.1\r\n\r\n",
    b"GET /v1/jobs/a?wait_s=nan HTTP/1.1\r\n\r\n",
    b"PUT /v1/jobs/a HTTP/1.1\r\nContent-Length: 99999999999999\r\n\r\n",
    b"PUT /v1/jobs/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n",
], ids=lambda message: str(message)[2:40])
def test_a_malformed_request_is_refused(api: Api, message: bytes) -> None:
    with api.cluster.connect() as connection:
        authorization = f"\r\nAuthorization: Bearer {api.cluster.token}\r\n".encode()
        connection.sendall(message.replace(b"\r\n", authorization, 1))
        assert connection.recv(1000).startswith(b"HTTP/1.1 400")
    api.ok("GET", "/v1/health")


def test_senders_of_one_network_hear_of_each_other_without_their_names(api: Api) -> None:
    report = {"sender": api.id, "age_s": 2.5, "busy_s": 2, "carried_bytes": 7, "line_bytes_per_s": 4,
              "left_bytes": int(api.id[:12], 16)}

    def seen_by(sender: str) -> list[Json]:
        api.ok("POST", "/v1/line", report)
        others = api.ok("POST", "/v1/line", report | {"sender": sender, "left_bytes": 0})["others"]
        return [other for other in others if other["left_bytes"] == report["left_bytes"]]

    seen, = wait_until(lambda: seen_by("another"), "the report to be shown")
    assert api.id not in str(seen) and (seen["age_s"], seen["carried_bytes"]) == (2.5, 7)
    assert api.call("POST", "/v1/line", report | {"left_bytes": -1})[0] == 400
    assert api.call("POST", "/v1/line", {"sender": "alone"})[0] == 400
