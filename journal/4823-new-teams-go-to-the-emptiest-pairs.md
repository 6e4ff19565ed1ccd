# New teams go to the emptiest pairs

**Problem.** Teams were drawn by chance. At [the peak](4460-the-peak-again.md) the workers that were on every team idled for 20%, and the emptiest for 70%.

**Chosen.** When a coded upload gets its cut, it takes the pairs that are on the fewest teams of other uploads and unfinished jobs. The upload records them, so that all senders agree. That is one more read from a nearby voter for each upload. Format 5 ignores the record and draws, which only costs time.

| not chosen | why |
|---|---|
| the emptiest disks | They lag minutes behind, so uploads that begin together would all take the same workers |
| arcs of one ring, with no record | It needs pairs that are the same for every matrix: see [3790](3790-a-team-of-pairs.md) |
| the same for raw rows | They have no moment at which the team is written once. They are still drawn, and count once they are committed |

**The gain is small, and only calculated.** We drew 300 days with the peak's twelve team sizes on 256 workers, let the last bytes come up to five places out of order, and ran four jobs at a time.

| | workers with all four jobs | the busiest worker's jobs, on average |
|---|---|---|
| by chance | 6.8% | 4.0 |
| the emptiest | 2.2% | 3.7 |

Most of those teams have over half of the workers, so they overlap however they are chosen. Small teams now avoid each other altogether.

**Test.** `Homes.OfANewMatrixAreThePairsThatAreOnFewestTeams`.
