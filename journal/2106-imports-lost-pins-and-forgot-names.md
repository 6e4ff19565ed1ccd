# Imports lost pins and forgot names

**Found by** an independent check of the operator's tools, and in [1803](1803-an-import-erased-a-pinned-matrix.md).

**How it showed.** A rival lost its renewed pin, or its cache. An import shortened the cluster's own pin. A second import gave a removed user's job to a newcomer, who also lost rights. An id's second upload showed as stored after its eviction.

**Cause.** Pins were ordered by the times of two histories, and a rival got no record of shares. Reused names came only from the workers being imported. Only one upload's eviction was recorded.

**Fix.** The longer pin wins, and a rival takes its pin along. The cluster's own spent names count. Each upload has its mark of eviction.

**Left.** A job that only imported workers know, under a name that was given twice, becomes the admin's whichever of the two made it.

**Tests.** `LostKnowledge.AnImport*`, `ASecondImport*`, `EitherUpload*`.

**Cost.** None measured.
