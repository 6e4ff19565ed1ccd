# A passing read error deleted pieces

Found by reading the store, while bug 2 was fixed.

**How it showed.** By reading, and then in a test: a piece that was read while its disk returned EIO was gone when the disk worked again.

**Cause.** EIO counted as damage. The piece was forgotten, and its segment's index rewritten without it, or the file removed. A brief fault of storage that many workers share could
so have deleted every piece of a block that a client asked for meanwhile.

**Fix.** A piece that cannot be read is forgotten only if a second read fails too, and the disk passes its test before and after that.
Running out of descriptors or memory no longer counts as a failure of the disk.

**Test.** `LocalStore.KeepsItsPiecesWhileNoReadOfTheDiskWorks`.

**Cost.** Two writes of a page for each piece that cannot be read.

**What an independent attack found.** If the errors spared the test's page, or a full disk had none, the pieces were still deleted. Now a file whose first byte cannot be read either is only
[set aside](0602-a-dead-disk-vouched-for-its-pieces.md).
