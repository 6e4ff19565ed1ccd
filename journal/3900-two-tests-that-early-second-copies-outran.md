# Two tests that early second copies outran

Both failed once second copies set out at once, and went to twins. In both the service was right.

**A job was acknowledged before a test of imports could unbind it.** The suspects were a slower commit and an acknowledgement that came too early. A trace of the failing seed, in simulated seconds from the commit's start, on a cluster of three workers:

| | |
|---|---|
| 0.01 | A's second copy sets out. Among three workers, two copies are full protection |
| 0.20 | the job is queued, and provisional |
| 0.50 | the commit returns, having made the id's binding last. The test's write sets out |
| 0.51 | the parity is granted, so that write has to be repeated |
| 0.56 | inventories of A, b and the manifest, which find nothing to send |
| 0.66 | the job is acknowledged |

The commit took as long as in the seed that passed. The test lost this race in 13 of 40 seeds.
Putting off second copies would only lengthen the race. So the links now lose every look at b while the job is provisional, and all 40 seeds pass.
`MeantJob` and `Runs` unbind jobs in the same way, on eight workers, where parity still has to be sent. They pass, and are unchanged.

**Every slab was sent again, and not only the lost ones.** The matrix of n = 1,500 had two slabs, not three, and their homes were twins. Wiping both holders of one lost both.
At n = 2,400 there are four. The test now looks at the disks: slab 0 must be sent again, some slab must have survived, and none that has may be sent again.
With a wait for all second copies put in, exactly the two lost slabs were sent again, in both of two runs.
