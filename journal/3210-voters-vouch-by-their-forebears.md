# Voters vouch by their forebears, and not by a key

**Found by** seed 8 of the simulation's low-rank campaign, and by what [3203](3203-one-stale-voter-vouched.md) had left.

**How it showed.** Six workers of 16 lost their disks, and the power failed, three seconds after the cluster's first founding. That is a covered fault, yet the cluster waited for an operator.

**Cause.** Both ends of the rule in [3200](3200-a-majority-proves-nothing-without-the-voters.md) rested on keys in etcd, whose last moments a power cut can take.
Without the first founding, the voters' databases looked like those of voters that had lost their disks. And without the note that a seed was stale, a second power cut made it look fresh.

**Fix.** The charter, which is synced to each voter's disk, lists the earlier etcd clusters whose commits this one has. A start from under half of the databases has none.
The voters vouch if the workers' root, or the generation in their keys, was founded on one of those. They publish the list afresh in each cluster, so no key has to outlive a power cut, and none has to be erased.
That also ends a race: a founding that was declared before the voters had noted a stale seed left the note for good.

| option | why not |
|---|---|
| Trust half of the databases even if they have no generation | Voters that lost their disks, and then their power, have just such databases |
| Serve only once the first founding is some seconds old | It guesses at how far a voter lags, and the cluster would still wait after a cut within that time |
| One random name for a whole line, kept in the root | A founding would have to wait for the voters to say it, and those of an earlier release never do |

A cluster that an earlier release started has no list. It is trusted as it was by that release, until the first start from too few databases.

**Wrong guess.** That real voters could not lose seconds, since they replay their logs. They can lose the last commits if a disk is too full to keep the log, and the simulation is right to ask for more.

**Tests.** `Founding.NeedsNoKeysOfVotersWhoseForebearSawTheFounding`, `Founding.DistrustsAStaleSeedThroughFurtherPowerCuts`, and that seed. The simulated voters now publish their forebears.
`RetentionPolicy.ARebuiltEtcd*` lost every voter's disk and two workers, and expected no operator. It tests what is believed during a founding, so its voters now keep their databases.

**Cost.** Up to 64 numbers in a charter, and one more in a root.

**The simulation's operator** no longer acts after the voters have gone back to copies, so that campaign again needs none. One seed of it then waited for good, because the simulated copies did not name their cluster, as a real charter does.
