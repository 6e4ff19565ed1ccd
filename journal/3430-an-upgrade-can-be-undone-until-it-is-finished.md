# An upgrade can be undone until it is finished

**The problem.** In an operator's drill, one host restarted on a new program. It could not join, had renamed its folders' markers all the same, and had to be wiped. All three changes of format had stopped the cluster, and nothing showed which release a node ran.

**What a stamp says.** Until format 4, every record was stamped with its writer's format. Two ways to stop that were weighed; only the second was built.

| option | why, or why not |
|---|---|
| stamp each record with the active format | Every `encode()` and every segment's header would need the node's state, and a simulation has many nodes in one process. Records whose digest is their name would change with the finish |
| stamp a record with the oldest format that can read it | Ordinary records say 4 for ever, and no writer needs any state. Only code that uses a `Feature` asks `may_write()` |

So earlier releases are kept out by three things that the finish raises: the folders' markers, the stamp of `cluster/lineage`, and the oldest version in the hello, which follows the marker.
A value's checksum is seeded with its stamp. With a seed of 4 under a stamp of 5, e786603f would take `cluster/lineage` for damaged, and found a generation over it.

**Two steps.** One write to etcd is not enough: the voters could lose it after a worker had written the new format, and an earlier release could then found a generation.

1. `least_format` rises in `cluster/lineage`, on condition that the registry is the one in which every worker was found new.
2. Every live worker marks its folder and saves the number in its standing, as a confirmation of the generation. Only then `active_format` rises.

A founding takes the highest `least_format` among the workers that have promised. It meets every set of confirmations, so it finds every format that was active. It does not go by all who answer: a disk from an upgrade that was undone would finish the next one unasked.
Beginning a new generation at the finish would fence a frozen worker of the earlier release at once, but would send every job back to its checkpoint. Such a worker falls silent at its next look, and cannot read a record that is stamped with the new format.

A node that is down stops the finish unless it is named, since its last word says nothing of what is installed there now.

**Format 4 beside 5.** They do not talk, but until the finish they can read the same etcd. A worker of e786603f that started among new ones would list itself as live, answer nobody, and could take the coordinator's role. Stamping etcd with 5 would keep it out, but would also bar the way back.
The voters of one etcd are all of one side, since a voter gets its seat through its peers. And they already publish the list of sites, without which a worker of format 4 waits outside. New voters separate the sites by tabs, so the old workers find none. New workers wait while the list has line breaks. Going back needs no command: the old voters overwrite the list.
The cost is a misleading line in that old worker's log, which docs/upgrading.md explains.

**Unknown fields.** Four places dropped them: reading a job's record back at a founding, restoring the accounts, a worker's own entry, and taking a root. They now keep all but the stamps.

**The next release in tests.** `kDataFormat` was a `constexpr` in a header. It is now defined in one small file. `farsolve-next` links the same objects with another such file, and with a wrapper of `control::encode()` that adds a field. It costs two small compilations and a link.

**Wrong guesses.** The wrapper first added its field only to a copy. The accounts then lost it, because workers spread the message that they hold, and not etcd's bytes. A real release would have the field in memory, so the wrapper now changes the message.
`local restart` was taken to start the caller's program. It starts the keeper's, hence `--program`.

**Measured,** on four cores that other work shared. Eight restarts of a site between the two releases and the finish, under two clients' load, took 112 s, with no new generation and no broken promise. On the real program of e786603f, jobs, an unfinished one, users and shares from the new release were all served after going back, and again after its voters were wiped.

**Not tested.** `farsolve-next` sends the same requests as this release. So the test shows the machinery, and not that a later release keeps the rules in docs/contributing.md.

**Cost.** A voter reads one key twice a second until its folder has its program's format. `cluster` makes one more read of etcd.
