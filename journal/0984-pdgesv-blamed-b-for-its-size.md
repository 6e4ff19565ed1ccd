# `pdgesv` blamed an argument for a job that is too large

Found by an independent tester, on a real cluster.

**How it showed.** With a B that is too large for the service, INFO was −8, which stands for a NaN or an infinity in B. The documents promise N + 1.

**Cause.** The library has one code for a bad number and for a job that is too large. The stand-in took it for a bad number in whichever argument it was handing over.
So an A whose pieces the disks cannot hold would have been −3.

**Fix.** After that code, the processes look through their shares of that argument. INFO is −3 or −8 only if one of them finds a NaN or an infinity.

**Test.** `test_the_stand_in_blames_no_argument_for_a_job_that_is_too_large` fails without the fix. Its B is really too large, and the refusal of A is played by the test.

**Cost.** One more pass over A or B, after a refusal.
