# A floating body that was left to the real library got an x

**Found by** an independent check of [2651](2651-earlier-matrices-gave-way.md), whose fix caused it. INFO was 0, and x over 10¹³.

**Fix.** `?gesv` and `?getrf` find the scales of A's rows and columns before the real routine takes it, and estimate the scaled condition from its factors. From 1/ε on, the call is refused as by the cluster.

**Left.** That is only the verdict's first question, so a rounded body still gets an x. Nothing was tried for ScaLAPACK's routines.

**Test.** `test_a_floating_body_that_is_left_to_the_real_library_gets_no_x`, whose rounded case is expected to fail.

**Cost.** Two local passes and some five solves. A refused A has been overwritten by its factors.
