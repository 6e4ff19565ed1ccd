# A matrix's identity is a keyed sum of its entries and their places

**The problem.** A coded matrix is reordered and tiled, and its bytes depend on the encoder. A digest of those bytes cannot say whether an id is repeated with the same numbers. Worse, if a permutation were wrong, the workers would hold another matrix, and the gate would pass an x for that one. So the sender must digest the raw numbers before it reorders them, and the worker must get the same from what it has decoded. Half of our senders hold A by columns, and some hold a block-cyclic share.

| design | the same by rows, columns and blocks | CPU-s per GB, at each end | two matrices collide |
|---|---|---|---|
| SHA-256 of each row, then of those digests | no. A strip of columns has no whole row. Its sender would keep 250,000 running states and feed them in the user's order, which clustering gives up | about 0.56, from the study of the prototype | never, even on purpose |
| the same of rows or of columns, as the sender holds them | no: one matrix would have two identities, and block-cyclic senders none | the same | never |
| SHA-256 of fixed tiles in the user's numbering | no: a cluster's rows are scattered over all of them | | |
| the sum of AES(i, j, bits) | yes | 0.3 or more, calculated | 2⁻¹²⁸ by accident; easily by whoever has the key |
| a sum of wide hashes that resists forgery (LtHash) | yes | 2 kB of hash for each entry: hopeless | never |
| **Σ r(i)·s(j)·(bits + 1), twice** | yes | **0.3, measured** | 2⁻¹²⁶ by accident; easily by whoever has the key |

Only the last was built. A digest by rows would also make a worker hold a whole strip, 1 GB, to put its rows together. The sum needs one tile.

**Why 2⁻¹²⁶.** If two matrices differ, their difference is a bilinear form in r and s that is not zero. It is taken over the integers, so it vanishes with a chance of at most 2/2⁶⁴. There are two independent draws. The weights are SHA-256s of the key and the index. Sums modulo 2⁶⁴ would be cheaper, but two changed signs would often cancel.

**What it gives up.** Whoever knows the key can make a second matrix with the same sums. That is harmless only while the identity answers one question: is this what the same owner sent under the same id? A forger then gets the x of their own other matrix. So stored blocks must keep the SHA-256 of their bytes as their address, and the identity must never share data between owners or ids. The key has to be known to every sender before it starts, as the job's id is.

**How a wrong permutation is caught.** The sender sums whole rows as it reads them, and needs no order for that. The worker takes each decoded number's weights through the stored orders, as every later reader will take its place. `Strips.WithTwoRowsOrTwoColumnsExchangedFailTheirCheck` shows it. A strip's share is 128 bytes, and the shares add up to the matrix's.

**Beside it.** The client's `Fingerprint` is the same kind of sum, with one draw of weaker weights and none of this symmetry for complex entries. Earlier jobs have stored it, so it stays. Both use one kernel, in `core/weighted_sum`. My first, scalar kernel took 0.31 CPU-s per GB and the vector one 0.27 on a busy machine: both mostly wait for memory.
