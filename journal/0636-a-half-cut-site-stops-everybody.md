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

**Still open,** found by the soak (`--only links`, seed 940213). The role moved after 19 s, and jobs ran without that site. But no job that was submitted in the last 50 s of the fault was solved within it:
uploads took half a minute or more, and two gave up with exit 3. The likely cause is that the site's workers stay listed as live, and so remain the homes of parts, though they can store nothing.
`AHalfCutSite.IsNotWhereClientsAreToldToSendTheirParts` shows that, and is expected to fail. It does not show the client's waiting. No fix has been tried.
