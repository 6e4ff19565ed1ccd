# A supported model is called free to move (open)

Found by the review of 0cc5034.

**How it shows.** A supported model in SI units is refused once three equations are added that sum its support tractions. LAPACK solves it.

**Cause.** Scaling is by maxima, rows first. The three rows set the scale of the traction columns, whose other entries stay near 1e-14.

**Fix.** None yet, and none has been tried in the service. It needs scales that do not depend on the units, in further passes. `scaled_for_transpose` shows how a rung
can factor in other scales than the gate's. The rule of 1% depends on the units too, and may have to be restated.

**Test.** `test_a_supported_model_is_solved_with_the_sums_of_its_reactions`, which is expected to fail.
