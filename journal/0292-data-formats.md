# Versions of what nodes keep

**Replaced in part:** [3430](3430-an-upgrade-can-be-undone-until-it-is-finished.md) stamps a record with the oldest format that can read it, and lets an upgrade be undone until it is finished.

**Problem.** Everything that cannot be read counted as damage, and damage is repaired. So an older release, started on a newer disk, would have deleted segments
whose records it could not parse, and written a new state over a voter's. On a newer etcd it would have found no job under the old key, and collected its matrix.

**Options.** A version field in each message says nothing if the message no longer parses, or is under another key. A file with the number in it can be damaged, and then
the node must either stay out for a flipped bit or guess. Chosen:

- The number is the *name* of an empty file in the data folder. It is checked before anything else is opened, and covers etcd's own files and any file added later.
- Records begin with a stamp of three bytes that is also valid protobuf. It is read before parsing, and data without one is format 1, so existing disks stay good.
- The stamp on `cluster/lineage` stands for all of etcd. Every look and every decision to collect reads that key already, so it costs no call.

A worker that sees a later lineage stops looking altogether. Failing each look would have been less code, but a worker whose looks fail writes heartbeats, and would have kept
the coordinator's role while doing nothing.

There is one number and not one for each kind of file, since an operator has to compare releases, not files. The price is that any change blocks a rollback of all.
