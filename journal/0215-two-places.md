# First come, first served, with two places a user

**Problem.** The compressed day on 64 machines verified all 30 jobs in 2,458 s, but a light user's job waited behind up to four of a busy user's, where two are
allowed, and the slowest job took 2,253 s. [docs/queue.md](../docs/sizing.md#whose-turn-it-is) has the rules that replaced turns between users.

**The rule needs almost no state.** A job's turn is the later of its acknowledgement and the end of the job whose place it takes. The transaction that ends a run
leaves a note in etcd, and two notes a user are kept. A job that starts while another waits has then always had its place free since before that one came, which is the whole proof.

**How we compared.** `bench/model` plays a day through the real order and `admit`. The schedule believes the nominal figures; jobs take three times the fitted ones,
and share each core. With that factor the former schedule ends seed 1 at 2,368 s, against the measured 2,458. Its slowest job is 1,794 s against 2,253, so **the play
understates what the old order did**, and knows nothing of one crash stopping every running job. Seeds 1 to 100, in seconds; a day is unfair if it breaks the limit of two:

| order | slowest job: seed 1 | median day | worst day | unfair days | load cases that reuse |
|---|---|---|---|---|---|
| turns between users, as at `eecbebb` | 1,794 | 2,195 | 3,862 | 83 | 62% |
| by arrival, any number of places | 1,425 | 1,765 | 2,664 | 100 | 99% |
| **two places, as chosen** | 2,026 | 2,150 | 3,878 | 3 | 71% |
| two places; a job passes if it ends in ½ of the time left | 1,818 | 2,167 | 3,762 | 2 | 72% |
| the same, in 1/20 | 1,992 | 2,172 | 3,820 | 3 | 71% |
| the same, never | 1,992 | 2,191 | 3,820 | 5 | 71% |
| more places while the others only run | 1,992 | 2,130 | 3,999 | 19 | 72% |
| light users' jobs that hold up an older sweep go first | 1,992 | 2,106 | 3,839 | 7 | 64% |
| a sweep takes its places as early as the limit allows | 2,100 | 2,135 | 3,718 | 4 | 71% |

The rivals were switches in a scratch copy, and are in no commit. They lack the rule for large jobs below, and the last three pass at 1/20.

**Our wrong guess** was that the slowest job would come down to that of plain arrival order. It does not: the limit itself costs about a fifth. The slowest job is now nearly
always a sweep's last, which must let every light job go that came before its predecessor ended. None of the cleverer orders gained more than 3%, so we kept the plain one.
In the three unfair days the waiting job was its user's third unfinished one. Passing hardly matters to these days; it stays for interactive work, at a tenth, because estimates were five to ten times too short.

**Large jobs spare no workers.** In a long queue a job took fewer workers, to waste less. At n = 200,000 on 256 machines the next job seldom fits the rest. Over 20 real days
at 10 Gbit/s, with solves slowed 1.22 times:

| | slowest job, minutes: median day | worst day | days within two hours |
|---|---|---|---|
| turns between users | 141 | 260 | 7 |
| two places | 122 | 227 | 10 |
| **and a matrix over an eighth of the memory spares none** | 105 | 188 | 15 |
| and disk space by arrival, not in turns | 99 | 136 | 16 |

The last was not taken: a sweep would then hold the disks against a light user.

**On a real cluster.** One day on 8 local workers (`-n 6000 --length-s 60`, 16 crashes, before the rule for large jobs): 30 of 30 verified, no light job behind more than two, and all five load cases reused their factors.
