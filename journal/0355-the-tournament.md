# The tournament, and the rules that it must keep

This entry and [the next](0356-the-starting-design.md) were written last, from the notes of prototypes that came before the first commit. The
prototypes are not in the tree, so their figures have no command. Most are one seed, at n = 2,048 to 8,192.

**Problem.** Partial pivoting searches a whole column before it can go on. With each panel spread over four sites, HPL paid 34 ms a column and
ScaLAPACK 113 ms. At those prices n = 250,000 would wait between two and eight hours for the network alone.

**Choice.** Tournament pivoting (Grigori, Demmel and Xiang) picks d pivots in one pass up a tree. On Gaussian matrices its growth was 29 to 50 for
d from 16 to 512, where partial pivoting had 32, and no multiplier exceeded 2.8. Merging inside each site first did as well as a binary tree,
and crosses the wide area once. The other way out, keeping each panel inside a site, is compared in [0211](0211-panels-inside-a-site.md).

**The shortcuts all failed,** most of them worse on boundary-element matrices than on the random ones that a test would use first.

| shortcut | worst seen | so |
|---|---|---|
| merging rows as elimination left them | growth of 3·10⁵ on Gaussian matrices, 2·10⁷ on BEM | a proposal holds original rows |
| letting one worker's whole proposal win | growth of 10¹⁷ on BEM | every merge pivots again |
| using the right winners in another order | growth of 4·10⁵ | the winners are a list, decided in one place |
| not waiting for the slowest tenth of the workers | nothing on Gaussian; multipliers of 4·10⁵ on BEM | every live row competes, which is what makes [pauses dear](0161-pauses-and-the-path.md) |

**A right answer does not show that the pivoting is right.** One step of refinement concealed growth as large as 10⁹. So the tests named
`UnrefinedFactors` judge the factors themselves, and the simulation compares tiles.

**Rows are shuffled when they are dealt.** A BEM matrix has its pivots near the diagonal, so with rows dealt in blocks, all the winners of a
step came from one site, and all its traffic too.

**The ladder ends with shuffled columns,** because no smaller d helped with the matrices of Wilkinson, Foster and Wright, and a random order of
the columns cured all three. The matrix that does need a smaller d [had to be built](0032-tournament-trap.md).

**The gate has more than the normwise bound,** which accepted three wrong answers: an elastic body's x with all its displacements set to zero,
an FP32 solve that had stalled with an error of 370%, and LAPACK's x for a singular system. Each is now a unit test.
[0022](0022-answer.md) has the verdict that replaced it.
