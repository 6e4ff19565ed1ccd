# Determinants of 0, or of the wrong sign, under the stand-in

**Found by** an independent check of the stand-ins. SciPy and Octave gave 0 for a regular matrix, and a count of swaps and negative pivots always gave +1.

**Cause.** A refusal was INFO = N, which means a pivot of zero. Octave takes any INFO for that. IPIV was the identity.

**Fix of the zero.** No INFO of ours is positive: a refusal is −2000, and another failure −1000. Octave gets an error through its XERBLA, and so does numpy, unless the verdict has refused.

**The sign is open.** A program that counts `IPIV(i) /= i` and `A(i, i) < 0` gets +1 or −1 whatever those arrays hold, so no mark can spoil it. Only the true sign would do. What was weighed:

| way | why not |
|---|---|
| the sign from the cluster | The factors are approximate or compressed, and the gate verifies only x. Near a buckling load, where the sign is wanted, theirs need not be A's. It needs a dense factorisation in fp64, and a new result from that engine |
| the sign from solves | No fewer than n of them determine it |
| a trap on comparing a NaN | It is a mode of the whole thread, and would end sound programs at their own NaNs |
| IPIV out of range | The count is still ±1, and callers that apply the swaps would write outside their arrays |

IPIV is now all ones, which no LAPACK gives, and the first `?getrf` says on standard error that the sign is not there. Neither is a fix.

**Tests.** In `test_only_copy.py`, two on refusals and failures, and `test_the_pivots_give_the_sign_of_the_determinant`, which is expected to fail.

**Cost.** A program that looks only for INFO > 0 must look for INFO ≠ 0.
