"""The soak: several users of a local cluster under aimed faults, checked against promise-list.md."""
