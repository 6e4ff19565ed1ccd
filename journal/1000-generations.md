# Generations: the workers agree on one history

**The problem.** Forks of etcd's history were detected after the fact, by bookmarks, endorsements and lineages, and `recover` chose among the store's records by eras and clocks.
Bugs 946 and 960 were each patched twice. Three more were found by reading: a late ending could replace x's bits, a frozen `recover` could overwrite live jobs, and a recovery could be demanded again.

**The design.** The voters guarantee that one etcd cluster id is one history. The workers found a *generation* on each new cluster, by one round of Paxos
whose value is a *root*: the list of the records that count. `generations.hpp` has the invariants.

| bug | what rules it out |
|---|---|
| 960, 841 | every write has the generation's fence key as a condition, and every reply's cluster id is checked. Revisions contain the generation's number, so a condition that was read in one cannot hold in the next |
| 946, the late ending | a record names its generation. It counts only if that is the latest, or the root lists it |
| a frozen `recover` | it writes behind the fence of its own ballot, which the next founder erases |
| `recover` demanded again | enough workers have the root on disk before the generation is declared |

## Options

**Where the fence is.** The first plan had each worker's store refuse the writes of older generations. That leaves late records on the workers that missed the founding, and repair spreads them, so it needs the root as well.
Instead the writer stores the record and *then* asks the workers and the voters whether the generation still stands. If half of the workers say yes, every later founding reads after the record was stored.
The store is unchanged, and a decision takes as many rounds as with bookmarks, without their fsync on every worker.

**A root of bounded size.** Not achieved. A cut-off revision for each generation is not exact, since records are written concurrently. Dense tickets would be, and would serialise all records on one key.
A sketch for set reconciliation needs a fallback for when it overflows. So the root is a list, 8 bytes a job, and each worker keeps room for it in advance.
A blob in the store was rejected because a put fails on full disks, and nothing can be deleted before the founding.

**Rolled-back disks.** Such a disk has forgotten its promise. Two things make up for it. Its worker confirms nothing until half of the voters have shown it the generation, and voters that have started anew show the old one no more.
And a copy of etcd's keys from the latest generation is a prefix of its history, so a founding keeps all of it, even jobs whose records it does not see.

**Shares** were dropped by every recovery. With a founding after each power cut that would not do, so they have records of their own.

**Users that a forced recovery overlooked** were merged back by 190 lines of special cases. An import now takes only their revocations.

## The model

One write-once slot, every interleaving, and workers that differ only in order counted once.

| world | states | violations |
|---|---|---|
| 3 workers, 4 generations, any freeze or cut | 1,643,596 | none |
| 4 workers at 2 sites; at 3 | 358,899; 1,017,727 | none |
| 3 and 4 workers, a minority wiped or rolled back, old voters silent | 334,961; 1,109,579 | none |
| the same while old voters still answer | 381,485; 1,286,639 | none |
| half of 4 workers given up | 204,097 | an id can come free; no void record returns |
| the earlier design, half given up | 223,409 | bug 946 |
| the earlier design, without cluster ids | 409 | bug 960 |

It takes 49 s of one core on a busy machine. It has no Raft, so its bug 960 is only "a write of one history takes effect in another". It has no changes of membership.

## Wrong guesses

- A founding took a record for safe if it outlived a minority. The model showed that one site can have exactly half of the workers, and the next founding can do without it.
- Only the coordinator founded. In seed 61 of the rewound voters it reached the voters and no worker, and nobody else tried. Now two workers a site try after 8 s, and give way to a founder whose pulse they see in etcd.
- The spare room of a worker's file was written and not synced. It had been rewritten at every decision; now it rarely is, so a power cut took it from a full disk.
- The highest ballot among the answers chose the history. One disk of another cluster would have made strangers of all the rest.

## What it costs

In the simulated world, with 8 workers, a founding takes 3.1 s after the voters start empty, and 2 ms more for each record. A power cut did not cost that before.
