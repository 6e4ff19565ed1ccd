# Half of the workers never asked for lost parts

**Found by** the simulation, in seed 17570042 of `*OnBadLinks` at 2d9b0fdc.

**How it showed.** A site with two of four workers went mute, and an unacknowledged job waited for ever.

**Cause.** Parts counted as lost only while more than half of the workers were live. But a site may have exactly half, and half are enough to store.

**Fix.** Both places now ask for more than a minority, as a put does. With only this and [2153](2153-narrower-tiles-were-tried-where-nothing-had-grown.md) on 2d9b0fdc, the seed ends after 64 s.

**Test.** `HalfOfTheWorkers.AskForTheLostPartsOfAnUnacknowledgedJob`, which replaces the test of the seed.

**Cost.** None.
