# A forged sum replaced a matrix

**Found by** an independent test of sharing.

**How it showed.** An owner let her shared matrix be evicted, and sent other numbers with the same sums. A reader's repeated load case got the x of another matrix.

**Cause.** A committed job knew its slabs only by their sums, which are linear, with weights that the sender chooses.

**Fix.** A worker takes the SHA-256 of a slab's entries as it decodes them on arrival. Before the acknowledgement these digests are gathered, and stored with a copy of the cut: the *proof*. A holder that has forgotten a digest decodes its slab again.
A slab that is sent again must have its digest, in any coding. Before there is a proof, a second coding must have the entries of the first.

| option | |
|---|---|
| The slabs' own SHA-256s in the manifest | Free, but a lost slab could come back only in the same bytes, and encoders differ between processors |
| One digest of all, in the record | It can be compared only once every slab is there. A reader's load case could use a forged one before that |
| The list in the record | 1.3 MB at n = 250,000, in etcd, and again in each load case |
| A second sum, or a GMAC, with a secret key | Cheaper by my estimate, but the key must outlive voters that go back, and stay out of every document |
| Gather at the commit | The commit of a large job waits for no paused worker, and this would. The acknowledgement waits anyway |
| **A list in the store, made beside the parity** | Chosen |

The manifest goes when the matrix is evicted, so the proof cannot lie there. Its bucket is of the kind `result`, which every release keeps until the job is deleted. After that, the job's load cases take no slabs.

**It also keeps the cut.** So an evicted matrix can be sent again where its sender would find another order: on another processor, after several senders, or after an inherited cut.

**Tests.** `SlabsSentAgain.*` in `coded_upload_test.cpp`, which forges a slab.

**Cost.** One SHA-256 of each raw byte, at the worker. In one chain that took 0.8 to 1.2 CPU-seconds a GB, on [a busy machine](4503-false-factors-were-believed.md) where decoding took 0.3 to 2.2. With each tile in 16 lanes it takes 0.4 to 0.5. The delay of the acknowledgement was not measured. The proof takes 32 bytes a slab and the cut, about as much as one x, and no quota counts it.

**What needs format 6:** the digest in the slab's name, so that each reader checks it. Until then these stay unproved, and are never refused for that:

- A matrix that the earlier program acknowledged, or one of over 4 GiB of which one of its workers held a slab then. Such a worker also takes any slab that has the sum.
- A matrix that came from a backup, which does not carry the proof.
- A slab that a fault takes between the commit and the acknowledgement.
- Two codings with other entries that reach different workers before either has parity. The job is then not acknowledged, if the proof sees both.
