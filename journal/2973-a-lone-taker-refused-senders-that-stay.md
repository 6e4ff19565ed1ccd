# A lone taker refused senders that stay

**Found by** an independent check of [2804](2804-a-lone-taker-gave-pieces-no-parity.md), which caused it.

**How it showed.** One worker of three was drained, and one stopped. `upload --stay` of rows that end inside a part timed out.

**Cause.** Below `defer_parity_from_n` such pieces take the path of those whose senders may leave, which waits for a second taker.

**Fix.** The lone taker holds them if the voters say that all of the upload's senders stay. A hint would not do, since one may just have said otherwise.

**Test.** `FlushedColumns.GoToALoneTakerOfFour*`.

**Cost.** One read of the job for each such request.
