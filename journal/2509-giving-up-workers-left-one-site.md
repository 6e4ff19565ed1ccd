# Giving up workers left one site

**Found by** an independent check of the operator's tools.

**How it showed.** `recover --without` left two uneven sites, or one, where `remove` refused. With one, no job was taken.

**Cause.** The guard of [2112](2112-giving-up-workers-skipped-the-guard-on-sites.md) passed any layout of under three sites.

**Fix.** It has the rule of `remove`.

**Tests.** `Leaving.ByRecoverLeaves*`.

**Cost.** None.
