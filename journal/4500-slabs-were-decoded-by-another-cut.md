# Slabs were decoded by another cut

**Found by** two independent tests of coded uploads.

**How it showed.** Exit 0, with a componentwise error of 1 that was reported as 4e-16. A job lost its input for a while, became an upload again, and got the same numbers by columns. Or the voters went back to before a run's cut was named.

**Cause.** A slab is named by its sum, which is the same in any order of its rows and columns. Only the upload's record said which cut the slabs were made by. The commit cleared that, and an older database never had it. The next sender's cut then took the old slabs.

**The rule: a bucket has one cut, ever.** `ingest/recall.cpp` keeps it.

- The cut is marked in the store, with parity, before any slab is stored.
- An upload notes its generation. If that has passed, or the upload was once committed, it reads its marks before it names a cut or is committed. It then takes the marked cut, so the slabs that are there stay good.
- A job that becomes an upload again keeps its cut.
- Slabs without a mark are an earlier program's. Such an upload refuses any new cut, and the client sends raw parts.
- Two marked cuts, which only a worker of the earlier program can cause, abort the upload.

| other options | why not |
|---|---|
| The cut's digest in each slab's name or bytes | It is the right rule, and needs format 6: format 5 refuses any other length of name, and any byte after the tiles |
| A new upload number when a job loses its input | It does nothing for voters that go back, and sends all of A again |
| Look for old slabs when a cut is named | It misses those on workers that are down, which is the first trigger's very state |
| Decode all slabs again at the commit | It delays every solve by a pass |

My first version looked at the marks only in a commit that came by itself. A small job that came in one request, into an upload of an earlier generation, was then put off for ever. `WholeSubmissions.AreTakenIntoAnUploadOfAnEarlierGeneration` shows that.

**Tests.** `ForgottenCut.*` and `UnboundJob.KeepsTheCutOfItsSlabs`, in `coded_upload_test.cpp`.

**Cost.** One small write with parity for each coded upload, not measured. Nothing is read unless there was a founding or a commit.

**Left.** If workers of the earlier program name both cuts, nothing here sees it. [The proof](4501-a-forged-sum-replaced-a-matrix.md) checks each slab in the committed cut, but for large matrices on such workers.
