# An upload that goes on the next day

**Problem.** After a crash, a matrix that a function computes was computed whole again, only to find that half of it had arrived. And an upload was collected after an idle hour, so a laptop that slept lost it.

**Resuming needs the user's word.** Rows that are not computed cannot be compared. If the function has changed, the job has a mixture of two matrices, and x passes the gate for a system that nobody meant.

| option | outcome |
|---|---|
| `submit` trusts what is stored under its id | a wrong x by default, after any edit of the model |
| it compares a sample of the stored rows | the same, for an edit of a few rows |
| `Blocks` takes a version, and `submit` trusts that | the commit's fingerprint and the sum of the lines need every entry, so both would have to become optional |
| **`upload(run=, resume=True)`** | chosen. An issued run already means one matrix, and its commit needs no digests from the caller |

Raw parts and coded strips that are stored are set aside before anything is read. Once the job is committed, all rows are computed and compared as before.
The test counts the rows that are asked for: the missing ones, once each, and none in a second repetition. If no strip was coded before, the order of the columns is still sought, in a sample of about 900 rows.

**A day for large uploads.** An idle upload already loses its claim once another waits for the room that it has filled. So a claim that is still granted shows that nobody has needed that, and no new state was needed.
Such an upload stays 24 times `upload_expiry_s`. Two kinds do not:

- those under 1 GiB, which are quickly sent again, and of which a busy cluster may have thousands
- those of an owner with a quota, which they would hold for a day

The price is that a newcomer who needs the room waits the two minutes after which an idle claim is passed or lapses, during a day and no longer an hour.
