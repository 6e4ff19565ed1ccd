# An interrupted init renamed every worker

Found by a new independent check of the operator's tools.

**How it showed.** `init` on a new folder failed at a write, and was repeated. All workers got other names and empty folders, and founded a new cluster.

**Cause.** Once any node's file existed, the names in `client.toml` were ignored. Voters without a file were never written.

**Fix.** The plan of [2052](2052-init-parted-nodes-from-their-data.md) counts always, and a listed voter without a file gets one.

**Test.** `test_an_interrupted_init_is_finished_by_the_next`.

**Cost.** None.
