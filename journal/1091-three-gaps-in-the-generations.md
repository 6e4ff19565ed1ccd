# Three gaps in the generations

An independent check read the code against its invariants. Each of these has a test that failed first.

## Voters needed free room to come back

A new member allocates 128 MB of log, and the old member's was kept until the new one had voted. On a nearly full disk etcd died at each start. A voter that resumed from its disk had needed no new log.
A worker on the same file system leaves 256 MiB, so by calculation full workers and a database of about 100 MB would have been enough.

Now the old log, and then the old database, give way to a new member. Each founder also says how large a seed it has room for, and a seed that no majority can take is not chosen.
Without that, one voter with room would offer its database at every founding, and the others would fail to restore it. A file that reserves the room was not built: it would have to grow with the database.

## A share that was ended on full disks came back

Once the spare pages are used up, `unshare` takes effect in etcd, and exits 3 with "the change is made, but cannot be put on record yet". The next founding put the older record over it, even from intact voters.

Now a founding drops the readers that the table lacks, if the job's entry is later than the record. It never adds one on the table's word. The reason is that a copy has the old generation's fence key until a founder claims it,
so a late write can still land there, and make an old entry look new. Its writer sees the other cluster id and fails, and the records overrule it.
If the voters' disks are lost as well, an unshare that is not on record is still undone.

## A half-written record made the whole ones void

A root listed only the last record of each job. If its writer had stopped after two copies, and those two disks were then lost with the voters' before it was written again, nothing of the job counted, and its id was free.
The model has one write-once slot, so it could not show this. Now the root also lists the earlier records that outlive more than such a one.

## What held

37 faults on two local clusters, of four sites and of two, under the clients of [1090](1090-real-power-cuts.md): kills of every node, also several in one founding; a minority down, wiped or rolled back, alone and with
all voters wiped or rolled back; rolling restarts; and two `recover --without` at once, one through a worker that was then frozen, followed by two imports at once. None of 760 acknowledged steps was lost or undone.
A `recover` that meets a rival can end with exit 3, and has to be repeated.
