# Retired workers took the audit log along

Found by an independent tester of the operator's tools.

**How it showed.** Two workers were drained and removed, one after the other and with no fault. The audit entries that those two held were gone, and `farsolve audit` named no silent worker.
Replacing disks in turn did the same. Jobs and results were not affected.

**Cause.** An entry is written to its worker's disk and copied once. Nothing repaired the copy, and neither `drained` nor `may-stop` knew of it.

**Fix.** A worker *hands over* all that it holds of each ring to two heirs, at two sites if it can. It does so only when an operator is about to take a disk away, so a fault costs no traffic.
- `cluster` asks a worker to hand over once the store has drained it, and shows `drained` only when that is done. A draining worker is sent no more copies.
- `may-stop` asks the workers that it names, and objects while they are at it. If nobody can take the rings, as on full disks, that is logged, and forbids no restart.
- When a worker is removed, the others hand over one after another, since it may have died undrained, and any of them may have the only copy of something. That is tried once, in the background.

An heir merges the lines into a third file of the ring, so they push out none of its own. It keeps each line once, and the latest 4 MiB. The heirs are chosen by the ring's name,
so a rolling restart does not spread every entry to every worker. A repeated request sends only what has been added. The jobs' logs go the same way, without their details.

The messages have only new fields. An earlier release answers that there is nothing to wait for, and as an heir appends the lines to a ring of their own.

**Tests.** `AuditHandover` in the simulated world, and `test_the_audit_log_outlives_workers_that_are_retired_one_by_one`, which was expected to fail. The tester's case holds now.

**Cost.** `may-stop` for a worker sends its rings twice over the links, and can take 8 s longer. `cluster` can take 2 s longer while a drained worker is listed. A removal has every worker send what the heirs lack of its rings. Each ring takes up to 4 MiB more on a few workers.
A drain does not end while no other worker has room for the rings.

**Still so.** A disk that dies is a fault, and nothing copies its entries again if its worker stays. The loss of a second one can then lose some, as docs/security.md says.
