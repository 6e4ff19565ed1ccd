# Importing retired workers ended a doubt

**Replaced in part:** [3201](3201-no-import-gives-access.md) deletes the counting that ended a suspension. No import gives access.

**Found by** an independent check of the operator's tools.

**How it showed.** The survivor of a forced recovery had missed the retirement of two workers of five. Importing those ended the suspension, and a removed admin's token and an ended share worked again.

**Cause.** The mirror of [2512](2512-a-doubt-ended-by-an-old-roster.md). The survivor's roster said how few workers can have confirmed nothing, and the cluster had shrunk since.

**Fix.** An imported disk's roster lowers that number, if it has removed workers, or draining ones that are witnesses now.

**Left.** A worker that was removed without a drain has the disk of a member that crashed, as in [2500](2500-removed-workers-founded-without-the-members.md). Only a suspension that waited for every disk would be safe from that, and one lost disk would then make it last for good.

**Tests.** `Imports.OfRetiredWorkers*`, and the expected failure `Imports.IsExpectedToFailToKeepASuspension*`.

**Cost.** A doubt can outlast an import that used to end it.
