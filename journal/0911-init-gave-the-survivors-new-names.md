# `init` gave the survivors new names

Found by an independent tester of the operator's tools.

**How it showed.** The first of four sites was lost for good. `init` in a new folder, as deploy.md says, numbered the other workers from 1. Started with those files, they had empty data folders, and founded a new cluster without the acknowledged jobs.

**Cause.** A worker's folder follows its name, and `init` took nothing from the old `client.toml` but its token.

**Fix.** A host that is listed there keeps its worker's name. New hosts are numbered after the highest.

**Test.** `test_the_survivors_of_a_cluster_keep_their_names_and_so_their_data`, which fails without the fix.

**Cost.** Where some hosts are listed, one that has changed its address needs its name put back by hand.

The tester's case holds.
