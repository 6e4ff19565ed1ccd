# Who repairs, who collects, and the wardens' connections

The first two parts were written afterwards, from the code. Their alternatives were not built or measured.

**Repair.** The store has no catalogue, so finding a weak block means asking every worker. If all did that, the cost would grow with the square of the cluster. If only the coordinator did, repair
would stop at every election and share a core with the jobs' control. So the first eight live workers, the wardens, share the buckets by a hash. They need no agreement, because repair only
adds pieces ([0040](0040-store-code.md)). A block is mended by a worker that holds it, so the bytes do not pass through the warden.

**Collection.** An order to delete can be lost, or can arrive after an id has been used again. So there is none: each worker asks the job table about its own buckets, and drops one only on a fresh answer with no write
since. The routine questions of the whole cluster are held to 100 a second, and whoever learns of a change first tells the others to ask.

**The wardens' connections are a miss.** An idle worker should keep at most 64. A warden has two for every worker, until 30 to 40 s after its last survey. Three remedies were considered, and none was built:

| remedy | why not |
|---|---|
| survey a few workers at a time, and hang up | every worker also calls the wardens, at its start and after each upload, and each reply opens a connection back |
| close idle connections sooner on a worker that has many | it shortens the excess without ending it, and a job that starts just after its upload would pay for first contacts again ([0182](0182-pages-and-windows.md), [0202](0202-a-thousand-workers.md)) |
| relay surveys and alerts along a tree | the only real bound, but it needs three levels at 1,000 workers, and a paused relay must not make its branch look lost. That cannot be trusted without runs on many machines |
