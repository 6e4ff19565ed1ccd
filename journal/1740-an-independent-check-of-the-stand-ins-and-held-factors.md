# An independent check of the stand-ins, held factors and the manual

The check read the code, and then used it as programs do, on local clusters of a busy machine. Each figure is one run.

## Found and mended

| what a user saw | cause | now |
|---|---|---|
| Over a quota, `dgesvx` gave x = 0 with INFO = N + 1, which there means "solved, but ill-conditioned". SciPy's determinant was 0 | Callers take any positive INFO of `?getrf` for a pivot of zero | It is −3, so x is NaN and SciPy raises |
| `dsgesv` gave NaNs with INFO = 0, at a condition of 3·10⁶ | The verdict refused its single-precision solve, and its test of convergence passes a NaN | Its factorisations stay with LAPACK |
| `?gesv` left the loads in B with INFO = N | That is LAPACK's way, but LAPACK almost never says it, so programs do not look | B is NaN |
| Five shrinking matrices in one workspace kept five pins | Any remnant of the marks counted as a copy | It takes a quarter of them |
| Each process of a pool left its last `numpy.linalg.solve` pinned | Pools end by `_exit` | numpy's matrices are deleted at once |
| 8 s without a quorum failed a factorisation, and A with it | Eight tries with no pause | After a program's first, they wait as its solves do |
| A matrix that was let go during an outage stayed pinned | One try to delete it | The lease's thread tries again |
| A CSV lost a last column that had only a heading | Empty cells at the end of a line are dropped | Refused, with the `columns=` that reads it |
| `-o x.dat:records=1,order=F` wrote a .npy file of that very name | Only a known ending told options from a name | Refused |

## What held

- Eight threads of three users solved on five matrices: real, complex, low-rank and patched, three of them under one id, in all three transpositions. Meanwhile hosts were paused, killed and wiped, five voters paused, and the power cut.
  numpy found all 1,495 answers right with residents, and all 469 with `resident_share = 0`. None came without a quorum or after `unshare`, no other call failed, and no job was left. The longest took 13 s.
- 24 threads flooded one matrix with 100 right-hand sides each, beside load cases and patches on it. All answers were right, another user waited 1.1 s at most, and no worker passed 140 MB.
- Held solves and jobs gave the same warnings in eight ill-conditioned cases. Revocation, deletion and a reader's own job on an unshared matrix were all refused.
- A user could not renew or replace an expiring token. Expiry and renewal both outlived a power cut.
- Sparse loads were read rightly or refused. A moved bundle served `pdgetrf` on two ranks through 25 s without a quorum.

## Why `dgetrf` took longer at 10,000 than at 18,000

The smaller matrix becomes a resident: one thread fetches it and factors it again, and the call waits for that. At n = 7,000 on eight workers that was 4.5 s of 9.5.
With `resident_share = 0` the call took 4.1 s, and a solve 0.3 s in place of 0.2 to 0.3. A guest could answer while the resident is built. That is not done.

## Left open

- A pin is renewed by a job. With `--max-jobs 1`, an open upload and `keep = 8s`, a living program lost its matrix. By default the quota must stay used up for nine hours.
- A failed `p?gesv` leaves B as it was, which the last release promised. A program that ignores INFO takes that for x.
- Only a signal bounds a stand-in's wait through an outage. An expired token fails its solves at once.
