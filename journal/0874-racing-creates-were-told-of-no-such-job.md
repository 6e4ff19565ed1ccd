# Racing creates at the limit of 256 were told that there is no such job

**Found by** an independent tester of [0852](0852-more-than-256-open-uploads.md).

**How it showed.** Several requests opened one id as a user's last upload, beside other ids. Some got 404.

**Cause.** They had joined an upload that its creator then withdrew as one too many.

**Fix.** An upload that vanishes while it is being opened gives `unavailable`. The client asks again, and gets the place or the refusal for too many uploads.

**Test.** `Uploads.OfOneIdThatRaceForTheLastPlaceAreNeverToldThatThereIsNoSuchJob`, which fails without the fix. The racing rounds of the tester's case, on four real workers, now give no 404.

**Cost.** None. By reading, one that joins can still be answered just before the withdrawal, and then finds the upload gone, as after an expiry. Nothing has been acknowledged by then.
