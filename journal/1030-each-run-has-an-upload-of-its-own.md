# Each run has an upload of its own

## The problem

All parts that were sent under an id lay in one bucket, so the commit had to find out whose they were. It did so from *declarations*: blocks in the store in which
each sender that had finished listed its digests. Four failures came from that.

- A sender that had finished in an earlier run had declared too. A later commit took its rows, and x solved neither matrix.
- A bucket that held more than was claimed was taken for leftovers, and evicted. On uneven disks an honest upload holds that much (0954).
- A repeat by columns could be compared only with the stored matrix, and the cache drops that (0998).
- A sender that stayed listed a pair of rows for each of its parts, and a request may have 256 brackets. At n = 250,000 that broke every upload from fewer than
  250 machines. No test had the full size's counts.

## The design

A job lists up to eight uploads, one for each run. An upload's number names its buckets and pieces, and is never used again. The store drops a bucket whose number
the job does not list, so abort, expiry and the commit of a rival need no erasing code. [upload.hpp](../src/node/ingest/upload.hpp) has the invariants.

| question | chosen | not chosen, and why |
|---|---|---|
| A second run under an id | It lies beside the first. The job claims room for one, and the others go when a part does not fit for 20 s | It replaces the first. A late sender of the old run would destroy the new one, and two live submissions would displace each other for ever |
| Senders that stay and name no run | They share one upload. Each reports its parts' numbers and one digest of their digests, and the commit holds the stored matrix to those | Asking at the opening whether the earlier senders live. It says nothing of a part that is lost later while an older one returns |
| `solve` and `submit` | The run's name follows from the shape and the first row, so a repetition resumes. A part with other numbers sends it on to the next name | A random name never resumes. A digest of A takes a pass before the first byte |
| A handle without a run | A random name | Counting an open handle as a sender that stays. To check its pieces, the commit would read the whole matrix |
| Shares by home | The first such sender fixes the homes in the upload | Homes from client.toml. A worker that is down at the start would leave a gap |
| The fingerprint | An exact 256-bit sum with 64-bit weights, made by the client | A sum modulo a prime above 2⁶⁴ needs a reduction and gains nothing. Workers could add it up for many senders, but would have to store a term with each part |
| Several files of b | They may not both have an entry | Refusing only equal files. Copies that each machine has computed differ in their last bits |

These choices were reasoned, and only the chosen ones were built.

On a part of 8 × 250,000, one core adds up the fingerprint at 5.8 GB/s by rows and 4.7 by columns, and computes SHA-256 at 1.4 (the best of 30 runs each, on a busy machine).
Senders of rows from files skip it, since only one that has the whole matrix can use it.

## Wrong guesses

- At first only the latest upload counted towards the claim. A new run with a larger b then waited for room that only its own stall would have freed. All count now.
- Versions of a part still lie side by side where no run is named. They cannot be erased before the acknowledgement, and they kept a deferred parity from fitting
  for ever. So a commit that finds any makes the parity first. The loop that waited for the acknowledgement in order to erase them went too.
- One bit of the old design stays. If senders come again under the job's own run with other numbers, they are refused, but their `commit` would pass for a repetition.
  So that refusal is noted in the job.

## What it gives up

The senders of a named run are trusted to have one matrix. Two versions of an entry are a conflict if both are found, but nothing remembers a version that is lost.
