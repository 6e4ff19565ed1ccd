# The dashboard did not repeat a dropped request for the timeline

Found by the test suite.

**How it showed.** "Draw it now" said "Failed to fetch", and drew nothing.

**Cause, most likely.** A browser drops its requests whenever a network comes or goes, as other tests' clusters do. Downloads were repeated for that reason, and this request was not.

**Fix.** The timeline and the story are asked for up to four times, if the browser itself gave the request up. **Cost:** none.

**Test.** `test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are` now drops the first such request.
