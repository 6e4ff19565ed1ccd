# A half-cut site stops the whole cluster

**Open.**

**How it shows.** The coordinator's site silently loses two of its three links. The other three sites reach each other, and yet every worker refuses work:
"Only 2 sites have a live voter". Cutting that site off altogether cures it.

**Cause.** The coordinator keeps its role through the one link that is left, and publishes its own probes of the voters, which every worker believes
(`VoterMonitor`). It should stand aside, and a worker should probe for itself before it refuses.

**Test.** `HalfCutSite.OfTheCoordinatorLeavesTheOtherThreeTheirQuorum`, expected to fail.
