# An independent check found three misreadings

All ran on be48b26e, on one busy machine. Each x was checked with numpy.

| area | tried | found |
|---|---|---|
| the audit | 5.8 minutes of faults: 9 faults, 122 acknowledged jobs, 112 answers | nothing |
| `--here` | 152 random systems over eight file layouts, four dtypes, transposes, scales and up to 1,100 right-hand sides; 24 changes of A's file; limits of 400 to 1,300 MB; a dam of order 13,200 with 30 stray entries | nothing. An x that came despite a change was that of the whole file, before or after it |
| `here=True` | 39 kinds of arrays and iterators | **a first block in float32 had all later ones rounded to it,** so x missed the gate 4,278 times over, in silence |
| the verdict | 142 floating, weakly held, ill-conditioned and rounded systems: here by rows, here by columns on one core, and on a cluster; small ones as CSV too | nothing; outcomes and warnings were the same, and no singular system got an x |
| tables and datasets | 31 files | **columns headed `x,y,z` or `position` were solved as load cases, and so was a dataset `x`, `coords` or `nodes` beside K** |
| caches | 4 and 9 matrices on disks of 44 and 46 MB, and three rounds of as many wipes as `cluster` allowed | nothing; it named six weak caches, and six were lost |
| transfers | four solves through relays that cut 176 connections at random places, and a killed worker | nothing |
| upgrades | three finishes at once under load, with every node killed; then the loss of the voters' disks | nothing |

**The copy for `here=True`** took its dtype from the first block, to let the verdict see single precision. Now only an array in memory stays single. Anything else is copied in doubles, and its rounding is stated, as netCDF's already was. That doubles the copy of such a matrix. Refusing mixed blocks would have been as short, but a cluster solves them.

**Headings.** The known issue spoke of coordinates under no telling heading, but only those of node numbers told anything. A heading of coordinates is now a refusal that names `columns=`, also in the comment that numpy writes. Load cases that are headed just `x` and `y` pay one option for that. `Fx`, `wind x` and `x [kN]` do not.

**Datasets.** Asking for a name of loads would refuse ordinary files, such as one with `vector`. So only names of meshes and answers are refused, and only beside other arrays: a file with nothing but `x` has one reading.

**Still read as loads:** coordinates under no heading, or under words that are not on the list.
