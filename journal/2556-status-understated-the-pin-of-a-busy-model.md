# Status understated the pin of a busy model

**Found by** reading, and left open in [2207](2207-status-read-only-the-first-uses-of-a-model.md).

**How it showed.** A model that its 132nd job had pinned for a week was shown as a cache for a day.

**Cause.** `status` read all uses only if the first 128 kept nothing.

**Fix.** It reads all whenever there are more. A worker keeps that reading for a second for each 5,000 uses, or a sweep would cost the voters the square of its size.

**Test.** `Computed.AModelIsShownWithItsLongestPin…`. **Cost.** That read.
