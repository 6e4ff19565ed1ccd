# Three suspicions that changed nothing

Readers of the code raised these.

**No bookmark follows an acknowledgement that comes after the job's end.** So voters that go back in time can undo it unnoticed. But the *end* has a bookmark and a record before any client hears of it,
and an ended job never loses its id or its x. The job shows as not acknowledged until it is acknowledged again: by itself, or, if its A has gone meanwhile, when a client sends that again.
`Provisional.AJobThatWasAcknowledgedAfterItsEndKeepsItsIdAndItsResult…` shows the worse case.

**Three lost links can make two sites step back.** They can, if the links that are left form a chain. But then no three sites all reach each other.
Where three of four do, each of them finds a majority of the sites, and [only the fourth](0636-a-half-cut-site-stops-everybody.md) can step back.

**A third site beside 3 and 1 workers stops new jobs.** That is [the rule for a site with most of the workers](../docs/design.md#the-store), which says so, and one more worker at either small site ends it.
Keeping the newcomer out instead [would be worse](0864-uneven-sites-were-not-reported.md).
