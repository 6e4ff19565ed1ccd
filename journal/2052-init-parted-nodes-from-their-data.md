# init parted nodes from their data

Found by an independent check of the operator's tools.

**How it showed.** After the steps for changing the voters, old workers had empty folders if `data_dir` had been changed for a later host. A new site that sorted first renamed all voters. A solved job was unknown, and its id solved another system.

**Cause.** Those steps copy only `client.toml`, which had the workers' names and nothing else. Folders and voters' names were derived afresh.

**Fix.** The admin's `client.toml` has every node that was ever planned, with its role, host, folder and settings. `Plan::add` is the one place that makes a node: at a former node's host it makes that node, and no name is given twice. `user add` leaves the plan out of users' files.

**Test.** The first three of `test_replanning.py`.

**Cost.** A `client.toml` of an earlier release cannot tell the folders, so it is refused in a new folder until `init` has run on the old one. An edit of a node's file reaches the plan only with the next `init`.
