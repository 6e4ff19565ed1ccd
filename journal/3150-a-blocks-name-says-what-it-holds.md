# A block's name says what it holds

**Problem.** One SHA-256 was a part's identity, its block's address and the key for resuming, and every reader took a block for raw rows. A lossless codec breaks that: two encoders give other bytes for the same numbers, and a lost part may come back in another form.

**Options.** They were weighed by reading the code, and only the last was built.

| where the block of a part is found | why not |
|---|---|
| Under the raw digest, whatever its form | Fragments of two codings would share an address, and parity would rebuild neither |
| In a table that the commit stores | Before the commit there is none, and resuming, assembling and the search for contradictions all need it. A part that is sent again would change a record that never changes |
| In a header inside the block | Every inventory would have to read every block |
| **In the block's name** | A coded block's name has 69 bytes in place of 32, in inventories and indices |

**Decision.** A coded block is named by its raw digest, form, size and own digest. A raw one keeps its name, so the stored bytes are those of format 4. The stored manifest stays the list of raw digests, and `matrix::Manifest` fills in the rest from an inventory.
The store knows only that a name begins with its content and ends with its own digest. `sources/stored` alone decodes, and `patched` wraps any source. A worker stores a coding only after it has decoded it to the same bits.

**Two sizes.** The ledger takes `StoredBytes` for the disks and `DenseBytes` for tiles and memory, and `matrix_on_disk()` leads from the second to the first. It gives the raw size, which no form exceeds. `Claim.matrix_size` is dense, so order and quota may follow from it.
The share that has arrived was counted from stored bytes, and is now counted in parts.

**Test.** The simulation's `RandomCodec` gives a part other bytes of another size each time, and leaves a quarter raw. So one matrix mixes forms, and a part that is sent twice has two. It shrinks random numbers by remembering them.

**Left for the real codec.**

- The seam codes one part at a time. A strip of 512 rows is 1 GB at full size, and a block has 16 MiB at most. So a part's block would hold its residuals, and name the block with its strip's factors. Nothing lists or protects such shared blocks yet, or stores the orders of rows and columns.
- A claim keeps its raw room. To give some back, it needs a stored size of its own, which `stored_size()` would return. `Claim.shared_size` still serves as both sizes, in `promised_room.cpp` and the quota.
- A reader looks for another form of a part only after a read has failed, and only if the process has a codec. That should depend on the matrix.
- Of two forms of one part, neither is erased before the matrix is.
- Earlier releases refuse to put a block with a long name, and cannot rebuild one. None may be written before an upgrade has finished.
