# A cut passed for a raw part

**Found by** two independent tests of coded uploads.

**Cause.** A cut lies in the matrix's bucket under the number of a raw part, and only its size tells them apart.

| how it showed | fix | test, in `CodedUpload` |
|---|---|---|
| A cut of a part's size was committed as that part, so NaNs were acknowledged | Such a cut is refused, and our client then sends raw parts. It takes a tiny n, or a key that was made to fit | `RefusesACutThatCouldPassForARawPart` |
| Two workers died with the copies of a cut that had lost the race. An inventory gives no size from parity, so the commit took it for a second version, and was exit 3 until repair came | The commit reads such a block, if it would otherwise be compared | `TakesNoLosingCutOfWhichOnlyParityIsLeftForAPart` |

**Cost.** Not measured. In format 6 a cut should have a form of its own in its name.
