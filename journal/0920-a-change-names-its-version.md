# A change of a share, a user or a worker names its version

This is the rest of [bug 900](0900-a-frozen-worker-carried-out-an-abandoned-request.md), which an independent tester found.

**How it showed.** A worker whose whole machine was suspended held a `share`, and never heard of the hang-up. The client repeated it elsewhere, the owner unshared, and on waking the worker shared the job again.
A promotion, the adding or removal of a user, a drain and its undoing could come back in the same way.

**Cause.** These requests named no earlier state, so a late copy looked like a new request.

**Fix.** Each job's shares, each user and each worker have a mark in etcd, under `version/`. A client asks `GET /v1/version`, and sends that as `?version=`.
The worker refuses with 409 if another request has replaced the mark since. A client that is still there asks again and repeats; a late copy has nobody to do that.

- The mark is written in one transaction with the job, the accounts or the worker's row. So a worker that is suspended after its check fails the condition of its write.
- A request that finds nothing to change writes both all the same. Otherwise a `share` that was given up could follow an `unshare` that found no share yet.
- Copies of one request leave the same mark, and accept it. So a request that failed halfway is repeated as before, and ends with its own error. The removal of a worker is the exception, since the worker may have rejoined.
- The version covers the voters' lineage, because rebuilt voters have no marks.
- Tokens need none. A token that was revoked, or whose user was removed, is refused for good, and `token add` shows a token only once it has been added.

A request without `version` is served as before, and replaces the mark too. So earlier clients and workers work with these, but only the hang-up protects their requests.

**Tests.** `LateRequests.AWorkerThatNeverHearsOfTheHangUpUndoesNothing` is no longer expected to fail. It now sends the version, as the clients do, and covers seven kinds of request. It fails without the check.
Three more tests of `LateRequests` cover requests that change nothing, and tokens. `test_a_late_share_undoes_no_unshare_without_any_hang_up` replays what the command line and Python sent.

**The attack.** Another tester's late copies undid nothing, also after rebuilt voters and in a mixed cluster. But [those of refused requests were carried out](0922-a-refused-request-was-carried-out-later.md).

**Cost.** One more request and two more rounds among the voters for each such change, and a write where nothing changes. One small key stays in etcd for each job, user and worker that was ever changed so.
Changes of one subject at the same moment take turns (16 shares of one job took 7 s), and a client that is overtaken 100 times exits 3. No protocol or data format is raised.
