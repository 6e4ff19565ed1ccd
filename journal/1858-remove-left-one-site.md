# `remove` left one site

**Found by** an independent check of the operator's tools.

**How it showed.** The last worker of the second site could not be drained, but its removal exited 0. No job is taken at one site.

**Cause.** The guard on a site's share lets a cluster of two sites pass through uneven states, and only the drain had another.

**Fix.** The guard that both share refuses to leave one site.

**Test.** `Leaving.ByRemovalKeepsTwoSites`.

**Cost.** None.
