# An audit that has the faults behind the known bugs

**Problem.** The storms broke no rule while a review found dozens of bugs. A second audit, written from the requirements and the documents, found only two of
their causes, and only once it had their faults. It was not in the tree.

**Decision.** It is now `scripts/audit soak`, with [its list of promises](../tests/audit/promise-list.md). It keeps its own rules: two checkers that share nothing
do not share a blind spot. Where a bug needs a story, the fault makes the requests itself, as `admin`, and they are recorded and judged like anybody's.
Seven promises that the list lacked were added: S13, S14, C6, Q5, Q6, L7 and E7.

**Does each addition raise an alarm?** These ran once each at 0cc5034, with `--once`, and with `--profile light` unless said.

| seed | `--only`, and stories | alarms | bugs |
|---|---|---|---|
| 1, `small` | `lose_piece drain_sites free_id`, all stories | R4; S1, S3, L1; R4; O3 and R4; R2 | 15; 5; 14; 12; 16 |
| 2 | `power_cut power_cut flip_in_blackout dead_disks` | R4; S3 | 4; 2 |
| 3 | `retire flip_state` | O2, L1 | 4 |
| 4 | `lose_two_links flip_key drain_half` | C4; S2, S3, O1, O3; S3, L1 | 36; 4; 58 |
| 5 | `tight_disks lose_last_writes` | S2, O3 | 3 |
| 6 | `calm tight_disks scanner_away`, `abandoned_rows` | Q4; S3; R4 | 35; 1; 13 |
| 7 | `lose_link wipe_in_outage` | S3 | 1 |
| 9 | `empty_workers_first` | S2, O1, O3, I4, E1 | 8 |
| 10 | `grow` | S3 | 59 |
| 11, `small` | 16 ordinary faults and `power_cut`, all stories | O3, R4, R2 | 12, 13, 16 |
| 12 | `tight_disks` | Q4 | 35, by its symptoms |
| 15 | `power_cut`, with `--ignore-syncs` | L1 | a planted one |
| 16 | `dead_disks`, once the second wipe went by `farsolve cluster` alone, without `may-stop` | S3 | 2 |

Lost data also breaks L3. The checker caught all 39 forgeries of the first record.

With the first fixes for draining, growth and transposed jobs, two runs broke nothing: `drain_sites grow` with `mixed_units` and `pieces` (seed 17), and
`drain_half retire` with `mixed_units` (seed 18). Six drains were refused in them.

**What failed.**
- The first run raised O4 and R4 by its own mistake: the C library takes a b of one column for a vector, which is another job. That user no longer sends one.
- `abandoned_rows` was refused at first, since the shares of `upload --example` are not runs of rows. It now sends a file's.
- `tight_disks` raised nothing with room for seven shares of A (seed 5). It now leaves five, and first shows that the job fits alone.
- Workers that only ignored their syncs lost nothing in five power cuts (seeds 8, 13 and 14). Some of their writes are direct, and a loop device has no cache to lose.
  The planted bug now makes those ordinary writes. So `power_cut` cannot see a missing sync after a direct write.

**Not covered.** Bug 6 needs over 512 stray parts, and bug 9 over 256 workers. The clients' files (7, 17, 19 to 22), Fortran (11), mixed releases (18) and
hostile matrices (23, 25) have no story.
