# b was refused beside a matrix with an unusual name

Found by an independent check of [2354](2354-a-load-case-took-a-vector-in-place-of-n-load-cases.md).

**How it showed.** `commit ID model.npz` was exit 2 if the file had `Amat` and `rhs`. 6eb1987f took it.

**Cause.** Only the square dataset's name could say that it is not n load cases.

**Fix.** The vector's name can too, unless the square one is also named like loads. The changelog now names every path.

**Test.** `test_a_square_beside_a_vector_is_taken_for_a_only_if_it_is`.

**Cost.** None.
