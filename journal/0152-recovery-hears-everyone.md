# Recovery hears every worker

**Problem.** Of 100,032 simulated seeds, seven failed, all after the loss of every voter.

| seeds | what a client saw | cause |
|---|---|---|
| 7633, 51816 | two results; a lost job | A rebuilt etcd lists only the workers that have rejoined. A majority of *those* had no copy of the record. |
| 91035 | a lost job | Two of three workers answered, but one had been wiped, and the holder's connection was reset. |
| 68289, 72284 | a lost job, before `recover` had run | A wiped worker joined first, took the rebuilt etcd for a new one, and said "no such job". |
| 9911, 96730 | "too large", which is final | Capacity was summed over the 12 of 13, and 13 of 15, workers that had rejoined. |

The causes were read from the seeds' logs and the code; which worker held which copy was not traced.

**Options.**
- *A majority of the old roster.* Unsound: a wiped worker answers and knows nothing, and a record written
  while workers were down outlives only a minority of those that were live then.
- *Everyone, unless the operator gives a worker up.* Chosen. A disaster is rare and has an operator, so it
  may cost time.

Each worker keeps the roster on its disk, and enters it into a rebuilt etcd, as down, before it reports the
rebuilding. So `recover` knows whom to wait for, and capacity counts the absent as it always did.

`--force` alone was not enough: a worker that is cut off from its peers for good, but not from the voters,
shows as live for ever. Hence `--without NAME`, which the simulated operator now uses for exactly the
workers that are gone for good, at the moments when it used to force.

**What remains.** Empty disks with empty voters cannot be told from a first start. Such a worker now holds
back "no such job" for one failure timeout after it joins, which covers a restart of everything at once. Refusing
ids for as long would slow every first start, and no timeout covers every order, so the procedure in
docs/control.md starts an intact worker first.

The new file shifts the seeds' timings a little, so the seven are no longer the same runs.
`tests/unit/node/recovery_test.cpp` stages each cause directly.

**Two older bugs that the shifted timings exposed** in the node's unit tests:
- Two rival uploads made in the same instant each took the other's entry for its own, so one was told that the id was taken.
- With nearly full disks, a part that was sent again after a worker's death got a second set of copies and parity. A matrix of
  3.3 MB came to fill 20 MB, and waited for ever. A put now builds on what is already stored when any disk is nearly full.
  Looking only after a refusal was too late: it passed 23 of 24 seeds of that test, and looking first passed all 24.
