# A half-cut site stopped the whole cluster

Found by the review of 0cc5034.

**How it showed.** The coordinator's site silently lost two of its three links. The other three sites reached each other, and yet every worker refused work:
"Only 2 sites have a live voter". Cutting that site off altogether cured it.

**Cause.** The coordinator kept its role through the one link that was left, and published its own probes of the voters, which every worker believed.

**Fix.** A worker that is told of too few sites probes for itself, and goes by that (`VoterMonitor`). After five probes in a row that find enough, it takes the role.
The coordinator does not give it up by itself: if the sites are really gone, nobody would be left to write the heartbeat. In a crowd only the delegates probe.
A job that finds broken links leaves out the site that has lost most. It could leave out two sound ones before.

**Tests.** `HalfCutSite.OfTheCoordinatorLeavesTheOtherThreeTheirQuorum`, and `HalfCut` with whole jobs for all twelve such cuts, and `ADelegateWhoseSiteLosesTwoLinksGivesItsJobBack`. `control_half_cut_site_stops_all` holds.

**Cost.** Workers refuse for a second or two, until their own probe is back. The jobs get a new coordinator.

**Attacked** by a tester: by reading only, which found nothing.

## The site's workers stayed listed as live

Found by the soak (`--only links`, seed 940213), after that fix.

**How it showed.** The role moved after 19 s, and jobs ran without that site. But no job that was submitted in the last 50 s of the fault was solved within it:
uploads took half a minute or more, and two gave up with exit 3.

**Cause.** The site's workers still had the voters' answers through their one link. So they stayed listed, told clients that they had a quorum, and remained the homes of parts. But they reached only half of the workers, and
each put failed there after a timeout. Workers of the two sites that could not reach them also waited for them in every inventory.

**Fix.** A worker that misses so many sites that the rest are no majority, while the coordinator finds voters there, lists itself as down, stands for no role, and refuses clients with the reason. The case is then that of a site that is cut off.
It rejoins at the first probe that finds enough. The first worker of each site probes the voters every few seconds, and the others only once a neighbour has stepped back, so an idle crowd costs no more.

**Tests.** `AHalfCutSite.IsNotWhereClientsAreToldToSendTheirParts`, `HalfCut.ItsWorkersStepBack…` for all twelve cuts, and `HalfCutSite.*`. The soak with that seed held in two runs of two, with about a dozen jobs solved in those 50 s, in up to 10 s each.

**Cost.** About six small calls a second to the voters, in all. A client that is pinned to a worker of that site gets exit 3 at once. Repair begins, as for any site that is down.

**One lost link** makes no site step back. But in the same soak an acknowledgement with deferred parity took 54 s: the coordinator could not see the copies behind the link, and asked a worker at random, often one of its own site.
It now asks another site. In `OneLostLink.…` the longest of twelve waits fell from 120 s to 34 s.
