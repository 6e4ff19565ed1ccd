# A write through a memory map was not noticed

Found by an independent check of the clients.

**How it showed.** A program wrote a middle row of its mapped A.npy during the upload, before the sender or the watch had read it. The job solved the changed matrix.

**Cause.** A write to a page that is dirty already leaves the file's times alone ([1202](1202-a-second-reading-beside-the-upload.md)).

**Fix.** If a large file may have a writer, the client calls `fdatasync` on it before it reads any row. That write-protects its pages again, and the next write moves the times.

**Test.** `MappedWrites.ShowInARowThatNobodyHasReadYet`.

**Cost.** The upload of such a file waits until its dirty pages are on the disk.

**No fix is possible** on tmpfs, or for a writer on another machine that has not flushed. A write to a row that nobody has read leaves the same bytes and times as one before the command began. There the second reading still proves that the matrix was whole at one moment.
