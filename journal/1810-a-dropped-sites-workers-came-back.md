# A dropped site's workers came back

**Found by** an independent check of the operator's tools.

**How it showed.** A site was removed, and its machines booted again with their old files. Its workers joined. When another site was lost they reached too few voters of their own list, left too, and no job could be stored.

**Cause and fix.** Nothing told a worker which sites the cluster has. The voters now write that to etcd, and a worker of a dropped site stays out, and says why.

**Left.** A worker with an old file at a site that remains is still let in.

**Test.** `Histories.TheWorkersOfASiteThatTheVotersHaveDroppedStayOut`.

**Cost.** One more small key in each worker's look.
