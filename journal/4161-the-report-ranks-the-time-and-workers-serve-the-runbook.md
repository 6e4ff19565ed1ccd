# The report ranks the time, and workers serve the runbook

**Where the time went.** The report already had six durations in one line, but they did not add up to the wait, and "load" hid the three largest phases of a low-rank job.
The record had those all along, for pricing lost work, so nothing new is stored. The report now splits the time from the first byte to the answer into nine shares that add up, and shows up to four of 5% or more.
Recoveries overlap the phases and each other, so they are a bound beside the shares, and not one of them. The old line stays, since scripts may read it.
The three low-rank phases are those of the last attempt, less what faults destroyed. The rest of that time shows as loading.

**The runbook.** An alarm needs an address to link to, and the cluster may have no way out to a site with our documents.

| option | against it |
|---|---|
| A setting for the documents' address | No link by default |
| A sentence of advice in each tile | A second runbook, which would drift |
| **Compile `docs/runbook.md` into the node** | An edit of that page rebuilds one file |

The page may never turn text into markup, so 30 lines build elements from the little Markdown that the runbook uses. A test checks that no mark is left over, and that every section which the scripts name exists.
Two alarms had no entry, since Prometheus has no rule for them: short memory, and bad links or disks. They have one now.
