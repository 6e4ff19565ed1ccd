# Real power cuts

**The question.** A killed process loses no writes, and the simulation's disks hold no real etcd. Do [generations](1000-generations.md) keep every decision, and does the cluster return with no operator,
when machines drop what they have not synced? That is asked of the voters, of a minority and of everything, at an acknowledgement and in a founding.

**Method.** Eight machines: three with 3, 3 and 2 voters, four with 3, 2, 2 and 1 workers, and one with the clients. So one machine of each kind is a largest minority.
Five clients submitted, pinned, shared, unshared and deleted jobs and revoked tokens without a pause, and recorded each reply. A sixth kept checking recent decisions, and all were checked at the end:
the same result, a small residual, a new load case on each pinned matrix, and a refusal for each deleted id, ended share and revoked token.

A cut at an acknowledgement is a cut under that load: the last one came 0 to 0.2 s before it. For a cut in a founding, each node was frozen as soon as its files showed the step.
To cut everything took two steps 0.4 to 0.7 s apart, in either order. There was no delay between the sites.

| who lost power | when | from the restart to the next acknowledgement |
|---|---|---|
| the voters | at an acknowledgement | 4 s |
| three workers and three voters | the same | work went on without them |
| everything | the same | 5 s |
| everything, and those six stayed off | the same | 14 s |
| everything; the voters; and everything three times more | at an acknowledgement; as old databases were examined; as the seed was restored; at the workers' promise; at their root | 5 s |
| everything; then those six, which stayed off | at an acknowledgement; at their promise | 10 s |

**Outcome.** None of 773 acknowledged steps was lost or undone, and no operator was needed. Each row ran once. The run took 1.3 core-hours.

**One last cut failed.** The voters had 10 MB free each, and did not come back in the 28 s that they were given: [1091](1091-three-gaps-in-the-generations.md). The fix was tested on one machine only.
