# A held solve trusted its copies of b and x

Found by reading. The gate sees a copy of b, and x is copied after it. A job compares a checksum of both. A held solve dropped that checksum, so damage to either copy gave a wrong x with a matching digest.

**Fix.** The host takes the digest of x, and then compares the checksum with the request's b and that x.

**Test.** `Verdicts.AHeldSolveAnswersOnlyIfTheGateHasSeenTheRequestsOwnB`. It costs one more reading of b and x.
