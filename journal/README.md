# The journal

One file for each decision: the problem, the options with what they measured, the choice, and what failed. An entry describes the code of its
day, and its figures are of that day too. [The manual](../README.md#the-manual) describes the present. Entries before 0580 use [names that have since changed](0580-the-names-that-the-field-uses.md).
The numbers are names, and only roughly an order. An entry that a later one replaces says so under its title, and in the index.

## The twenty decisions that shape the system

| to learn | read |
|---|---|
| why the pivoting takes no shortcuts | [The tournament, and the rules that it must keep](0355-the-tournament.md) |
| how a matrix travels in a fifth of its bytes | [A tile is factors and a residual](3600-a-tile-is-factors-and-a-residual.md), and [a keyed sum](3671-a-matrix-is-a-keyed-sum.md) identifies the matrix in any form |
| why all of a node runs on one loop | [One loop of fibers a node, behind seams](0001-architecture.md) |
| why a dense checkpoint is so small | [The panel log holds only the winners' ids, and lives in etcd](0003-the-log-is-only-ids.md), so [a replay must agree to the last bit](0163-replays-to-the-last-bit.md) |
| how data outlives a minority of the workers | [Two copies, and one code across all workers](0040-store-code.md) |
| why history cannot fork | [Generations: the workers agree on one history](1000-generations.md), tightened by [3200](3200-a-majority-proves-nothing-without-the-voters.md) |
| why etcd never restarts from its disk | [A member lives as long as its process](1011-a-member-lives-as-long-as-its-process.md) |
| what a matrix is, and who holds it | [One record for each matrix](1020-one-record-for-each-matrix.md). A large one is [stored in coded slabs](3730-the-service-takes-slabs.md), on [a team of pairs](3790-a-team-of-pairs.md) |
| whose rows a commit takes | [Each run has an upload of its own](1030-each-run-has-an-upload-of-its-own.md), and [how long its rows stay](3503-flushed-rows-wait-for-nobody-and-go-for-nobody.md) |
| when x is refused | [Two questions for the verdict](1040-two-questions-for-the-verdict.md). [3100](3100-what-every-entry-shows-counts.md) replaces its guesses at rounding |
| why the answer can come before the acknowledgement | [The solve starts on one copy](1240-the-solve-starts-on-one-copy.md). [3810](3810-classes-of-traffic.md) replaces its wait for idle workers |
| how a matrix is ordered without coordinates | [Ordering from the entries alone, and what hostile matrices did to it](0471-ordering-and-the-sample.md) |
| how most unknowns are eliminated at once | [Skeleton rounds from the tiles alone](1300-skeleton-rounds-from-tiles.md) |
| why a pause or a crash costs little | [The low-rank LU runs on two rings of workers, each of which holds every block column once](0460-a-team-of-twins.md). In a root, [the steps overlap](4040-the-roots-steps-overlap.md) |
| why A is read only two or three times | [Two exact passes, with an iteration on the fine copy before each](1340-iterating-on-the-fine-copy.md). A coded matrix needs [only one](4000-one-exact-pass.md) |
| how a design change is stored | [Where a patch lies](1445-where-a-patch-lies.md) |
| how a user's program can stand for a matrix | [The sandbox of a model](1400-the-sandbox.md), and [one matrix from many evaluations](1416-one-matrix-from-many-evaluations.md) |
| how large jobs share the cluster | [Few large jobs at once, each on its team](4320-few-large-jobs-at-once-each-on-its-team.md) |
| what happens on a bad link | [Routing round a bad link, a slow disk and a flapping site](1475-routing-round-a-bad-link.md) |
| how faults are tested by the thousand | [The whole-cluster simulation](0080-simulation.md) |

## The rest

- [Every decision and measurement](decisions.md), by subject.
- [Where the time goes at the full size](3700-where-the-time-goes-at-the-full-size.md), and [from coded tiles](4210-where-the-time-goes-from-coded-tiles.md).
- [Bug reports and independent checks](bugs.md).
