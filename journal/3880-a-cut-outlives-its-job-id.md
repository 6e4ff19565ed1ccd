# A lost cut is made again under the id that brought the matrix

**The problem.** A committed job takes only slabs of its own cut, and the cut is stored with the matrix, so it goes when that goes. Then nobody could send A again.
It showed when the same steps were run on raw and coded matrices of n = 2,100, side by side:

| after the matrix is gone | raw | coded |
|---|---|---|
| `factor` is repeated, after its pin has lapsed | 0 | exit 2: "submit it with A.npy", which it was given |
| a paused load case gets "the same A and b again under its id", as its status asks | 0 | exit 4 |

**Why it hid.** Workers remember their latest 64 cuts. The first try of the first row passed, and failed only once the workers had restarted in between.

**The options.**

| | |
|---|---|
| keep the cut for as long as the job | about 1 MB for each job at the full size, and the faults that lose a matrix can lose that too. Not built |
| let a job take another cut with the same sum | load cases and patches hold copies of the manifest, and all would have to change together. Not built |
| **make the cut again from the numbers** | needs nothing stored. It fails, with exit 4, if another processor or release finds another order |

Making it again mended the first row, but not the second. A cut holds the key of its sums, which is the id of the job that brought the matrix, and a load case has another id.
Its `matrix_of` would not do either, since that may be a load case too. So the plan tells the key, as `cut_key`, and only to the matrix's owner.
