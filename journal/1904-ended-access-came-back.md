# Ended access came back

An independent check of tokens and shares found the first two. The others were known.

| how it showed | cause | fix |
|---|---|---|
| A wait was answered 15 s after its token or share had ended. | Rights were judged when the request began. | `Api::serve` judges them again once any reply has been made. |
| The overviews showed a job after `unshare`. | Rights came from a cached listing. | The same, and `CurrentShares` has the voters confirm a listing's shares. |
| A late HTTP request gave a share, `admin` or `models` back. | The `version` was optional. | Without it, nothing is given where something has been ended. A late copy and a new request have the same bytes, so no gentler rule is safe. |
| An `unshare` on full disks was undone with the voters ([1091](1091-three-gaps-in-the-generations.md)). | The older record stayed. | The records that name that reader are erased, which takes no room. |

Letting that `unshare` take the last spare pages was weighed, and left: they run out too, and deletions need them.
By reading, the parts of a model did not check `--models`, and reading a job's scales was not audited. Both do now.

An independent check of the fix found that the note of an ending went with the voters' disks. After a founding, the version is now required for every job and user that is older than it.

**Tests.** `test_ended_access.py`, and `DoNotReviveAShareThatWasEndedOnFullDisks`.

**Cost.** One more read of etcd for each request of a reader, and none for an owner. Without a quorum, the dashboard shows no shared job by name.
If the voters are lost between such an `unshare`, which exits 3, and its repetition, the job's other readers have to be added again.
