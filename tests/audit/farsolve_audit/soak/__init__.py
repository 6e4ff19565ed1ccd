"""The soak: several users of a local cluster under aimed faults, checked against docs/promise-list.md."""
