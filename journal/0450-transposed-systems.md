# A transposed system is an adapter, and its sums are fetched

**The problem.** An adjoint sensitivity needs Aᵀx = b for a matrix that is stored and factored already. The only way was to upload
the transpose: 500 GB and a second factorisation. The solves with Uᴴ and Lᴴ existed, for the condition estimate. What was missing was
a gate: products with the stored Aᵀ, whose rows lie on no one worker.

## Where the transposition goes

| option | why not, or why |
|---|---|
| transpose while loading the tiles | needs new factors, and an all-to-all exchange for every product |
| a flag through the gate, refinement and the estimator | three files with two cases each, and again for every other kind of factors |
| **an adapter from one `RemoteSystem` to another** | `find_answer` does not know, so the gate is the same by construction |

The adapter works because the equilibration is symmetric: every row and every column of S = R·A·C has its largest entry in [1, 2),
so Sᵀ = C·Aᵀ·R is a scaled matrix as good as any. Three things did not carry over.

- The gate assumes that no column exponent is negative, and R's often are. A power of two moves from one side to the other.
- The gate needs ‖A‖₁ and ‖S‖∞, and the survey has the other two norms. It cannot measure ‖S‖∞, since C is known only when it ends, and
  cached factors have no survey. So they are two products with a vector of ones, side by side. Carrying the row sums in the first
  adjoint product would save one pass, at the price of a second interface for every source of products.
- A solved job's certificate holds norms of the inverse, which differ for the transpose. It is reused only between jobs that agree.

The workers only ever compute Sᴴ·Y. Aᵀ of a complex matrix conjugates on the way in and out, which is exact.

## Summing full-length vectors

In A·x each worker returns its own rows. In Aᵀ·x each returns all n: 68 MB for a batch of 17 columns at n = 250,000. The passes' tree has
about 16 branches a level at 256 workers, so replies as they were would put 1.1 GB on the coordinator and on each branch's head. These are
calculated; only the last row was built.

| option | |
|---|---|
| add each reply as it arrives | no bound: they all arrive at once, and the transport holds them |
| fewer columns a pass | reads the whole input again for each |
| one round of the tree for each slice of rows | 17 rounds, each of which meets somebody's pause |
| reduce-scatter | 65,000 connections |
| **a worker says that its sums are ready, and its caller fetches 64 MiB at a time** | one more round trip a level; pauses overlap |

The sums are compensated within a worker and at each level. A plain running sum over 250,000 rows of one sign would err by more than
the 8ε that refinement with FP32 factors must reach. A part is checked before it is added, and not while it is scanned as for A·x, since a
sum cannot be taken back.

## Measured

`dam`, n = 12,000, 16 workers on one busy machine, load cases on cached FP32 factors, one run each. 340 columns fill a batch, as 16 do at n = 250,000.

| columns | seconds, A and Aᵀ | coordinator's peak, MB | other workers' peak, MB | componentwise error |
|---|---|---|---|---|
| 1 | 1.4, 2.2 | 157, 157 | 177, 177 | 2.3e-16, 2.7e-16 |
| 16 | 2.3, 2.6 | 165, 166 | 178, 180 | 5.6e-16, 4.3e-16 |
| 340 | 10.5, 14.1 | 745, 827 | 240, 378 | 6.6e-16, 5.9e-16 |

It has not run on 256 machines. The simulation kept every promise on 400 seeds of transposed jobs, with rivals for one id that differ only in
their transposition.

## Left open

An earlier build ignores the option, and as coordinator would solve the plain system. The clients notice a service that does not know it, but a
half-upgraded cluster has only the warning in docs/upgrading.md. The next release must raise the data format.
