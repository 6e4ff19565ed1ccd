# Uploads claim their disk space whole, and in order

**Problem.** Eight uploads of 18 MB, started together on eight disks of 32 MB, were all still waiting after four
minutes, though each fits alone. Each had compared its size with the free space, found room, and stored a share.
No job was queued, so nothing was ever going to end.

**Options.** Only the last was built.

- *One upload at a time.* A slow client would hold up everybody, on empty disks too.
- *Reservations on each worker.* They are taken in different orders at different workers, which is the same
  deadlock, and they die with the worker.
- *A claim in the job's entry in etcd.* The list of uploads already has an order: the revision that created each
  entry. An upload counts every earlier one, granted or not, so two workers can grant at once without a lock.

**Order is not enough.** An abandoned upload keeps its parts, and disks shrink when workers die. Both bring back
uploads that each hold a share. Expiring one does not help: its client creates the id again before the parts are
collected. So the parts of an upload *without a grant* are a cache, which the store already knows how to evict
safely, and a grant can be taken back. A commit checks that the grant under which it took stock is still the same.

**Fresh figures.** The directory's free space is seconds old, and counting a half-stored upload both as used and as
claimed makes others wait for nothing. Unless there is twice the room needed, the workers are asked for both figures
in one message.

**Result.** The eight uploads were solved and verified in 51 s, on a machine with a load of about 200. A new upload
costs two more passes through etcd's log.

**A mistake.** The first version answered with the job as the grant had left it. A rival with the same id and
another n could reshape it in between, and the client then cut its matrix by the wrong n.

**Left open.** A stream of small jobs can overtake one that needs nearly all the disks. The room for repair covers
one worker in eight, not a site.
