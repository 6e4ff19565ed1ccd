# A load case took a vector in place of n load cases

Found by an independent check of [2070](2070-a-vector-was-solved-in-place-of-n-load-cases.md).

**How it showed.** With `--matrix-of`, a file with n × n loads and a vector gave the x of the vector.

**Cause.** That path took any square dataset for A.

**Fix.** It has the rule of every other path on which A is given apart.

**Test.** `test_a_square_beside_a_vector_is_taken_for_a_only_if_it_is`.

**Cost.** If the square one is A under an unusual name, b must be named.
