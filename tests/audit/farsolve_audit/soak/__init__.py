"""The soak: several users of a local cluster under aimed faults, checked against tests/audit/promise-list.md."""
