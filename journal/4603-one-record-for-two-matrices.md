# One record stood for two matrices

**Found by** independent tests of restore, and of voters that go back to an old database.

| how it showed | cause | fix |
|---|---|---|
| A restore set a job aside, and the admin deleted it. The cluster's own matrix of that id then lost its manifest and its patch | The id's one record was that of the other upload, and was judged by the uses of both | Every judgement begins with `in_upload()`: of manifests, patches, factors, pins, looks and expiries |
| A restored pin on a patched matrix counted as evicted for good | Only a job's own patch lost its mark of eviction | `record_as_whole()` clears the marks of all that the restore has checked |
| After a restore gave back a matrix's blocks, `status` still denied them | For a job that it knew, the restore wrote nothing | The same call |
| A job that was solved but not acknowledged came back as `--keep none`, and with `stored: true` | It was treated as one that has ended without its matrix | It keeps its options, and its matrix is entered as unreadable |
| A matrix that was evicted, sent again and pinned was evicted again once the voters went back | The founding restored the pin, and kept the old record | `doubt_losses()`: where the store knows more of a job than the database, a recorded loss of its matrix is only a gap until the next look |

## The choice

The clean rule is one record for each upload, under the upload's name. The release before would go on reading and writing the id's record, and would evict without noting it in the new one. So that needs a new format.

Until then the upload that is not on the record has what a patch has: a mark for its eviction, and one for a gap. Each loss is now always marked as well, so no fact goes when another upload takes the record, and the coordinator looks at those uploads too.

Doubting every recorded loss at every founding would have been simpler. But each power cut would then turn "the disks needed the room" into "parts were lost", and keep the remains of evicted caches until all workers are back.

**Tests.** `Merges.*`.

**Cost.** A commit erases two more keys in its one write. A restore reads a matrix's record twice more for each job that has one. Neither was measured.

## What needs the next format

- The record under `matrix/<id>/<upload>/`, with its own list of the workers that have erased pieces. The upload that is off the record counts as whole until one worker erases its home copies, and `remove` does not count its gaps unless it is pinned.
- The charge of a pin by the upload. A user who pins two matrices of one id is charged for one. Changing the charge's key now would count a matrix twice beside the release before.
