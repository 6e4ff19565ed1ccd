"""The rules on accounts pass a sound history, and name what is wrong when one reply is changed."""

from dataclasses import replace
from typing import Any

import pytest

from farsolve_audit.clerk import GUEST, LIMITED, OWNER, STRANGER
from farsolve_audit.history import Call
from farsolve_audit.promises import accounts

SOUND = {
    "solve": Call("solve", "j", account=OWNER, exit=0, answer="x"),
    "read before sharing": Call("result", "owner/j", account=GUEST, exit=5),
    "share": Call("share", "j", account=OWNER, exit=0),
    "read while shared": Call("result", "owner/j", account=GUEST, exit=0, answer="x"),
    "delete while shared": Call("delete", "owner/j", account=GUEST, exit=5),
    "unshare": Call("unshare", "j", account=OWNER, exit=0),
    "read after unsharing": Call("status", "owner/j", account=GUEST, exit=5),
    "list users": Call("user list", account=GUEST, exit=5),
    "forged token": Call("list", account=STRANGER, exit=5),
    "add token": Call("token add", OWNER, exit=0, token_id="t"),
    "use token": Call("result", "j", account="t", exit=0, answer="x"),
    "revoke": Call("token revoke", OWNER, options=["t"], exit=0),
    "use revoked token": Call("result", "j", account="t", exit=5),
    "list at the quota": Call("list", account=LIMITED, exit=0,
                              listing={"a": "running", "b": "uploading", "c": "solved"}),
}
SPOILED: list[tuple[str, str, dict[str, Any]]] = [
    ("accounts.shared", "read before sharing", {"exit": 0, "answer": "x"}),
    ("accounts.shared", "read after unsharing", {"exit": 0}),
    ("accounts.answer", "read while shared", {"answer": "y"}),
    ("accounts.rights", "delete while shared", {"exit": 0}),
    ("accounts.rights", "list users", {"exit": 0}),
    ("accounts.stranger", "forged token", {"exit": 0}),
    ("accounts.token", "use token", {"exit": 5, "answer": ""}),
    ("accounts.revoked", "use revoked token", {"exit": 0, "answer": "x"}),
    ("accounts.quota", "list at the quota", {"listing": {"a": "running", "b": "uploading", "c": "queued"}}),
]


def broken_rules(history: dict[str, Call]) -> set[str]:
    calls = [replace(call, start=10 * turn, end=10 * turn + 1) for turn, call in enumerate(history.values())]
    return {violation.rule for violation in accounts.check(calls)}


def test_a_sound_history_of_accounts_passes() -> None:
    assert not broken_rules(SOUND)


@pytest.mark.parametrize("rule,name,reply", SPOILED, ids=[name for _, name, _ in SPOILED])
def test_one_changed_reply_breaks_its_rule(rule: str, name: str, reply: dict[str, Any]) -> None:
    assert broken_rules(SOUND | {name: replace(SOUND[name], **reply)}) == {rule}
