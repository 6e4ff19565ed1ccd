# A false matrix spent its job's id

**Found by** the simulation's test of a stored mixture of two cuts.

**How it showed.** No wrong x came of it, but the job failed for good, although its owner still had A.

**Fix.** Once two readers have convicted a part, the holders put every slab through the check of its arrival again. A raw part is hashed. A block that fails is *set aside*, and from then on is simply lost. So all that exists for lost input serves: another coding of the slab is read, or the job is paused and its owner sends what is missing.
Every slab is checked, and not only the convicted strips', so that one repetition is enough. If no block fails, the two checks disagree, and the job fails as before.

| option | |
|---|---|
| Read the twin, or the parity | The twin is read already. A block has its own checksum from before it was copied, so its parity has the same bytes |
| Erase the false blocks | Both checks use the decoder. A release that broke that would destroy every matrix that it read |
| List them in the job's record | The job that finds them is often a reader's load case, and the one that takes slabs is the owner's. Every inventory would have to consult that list, of up to 42,000 names |
| **Move them to an index that no part has** | Chosen. Their bytes stay until the matrix has been sent again, whose commit erases strays |

My first version let the next holder begin just as the first had answered, so that 16 of 12 slabs were set aside.

**Cost.** Nothing until a matrix is convicted. Then it is decoded once.

**Tests.** `Mixture` and `FalseMatrix.*` in `proof_test.cpp`. The first expected the failure before, and now expects no answer until A has been sent again, and then the right one.

**Left.** A held solve or a product on such a matrix is refused, and sets nothing aside. No command brings a block back from there.

**An independent test then found** that only the log said to distrust earlier answers, since the pause's reason spoke of unreadable parts. The reason says it again, and the tests above assert that a minute into the pause.
