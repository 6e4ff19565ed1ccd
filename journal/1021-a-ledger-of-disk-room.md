# A ledger of disk room

**The problem.** `claims.cpp` had 714 lines in which sums, calls to every worker, timers and writes to etcd alternated. Only a whole simulated cluster could test a sum, and
two sums in one decision could see different lists of workers. A second file added up the same claims for repair.

**Now.** `store/space` has the sums, as functions of one snapshot: the workers, the claims, and a measurement. Its tests take 30 ms. What waits or writes is in three files:
`room_finder` takes the snapshots, `claims` moves the claims of uploads, and `provisional_claims` those of jobs that await their acknowledgement.

The rules are the same as before, on purpose. Each of them answers a fault test, and those passed unchanged. So the code is not shorter.
The solver's memory model lies above the store, and comes in as three plain functions.

**Not done.** A simpler policy, in which every upload claims its parity at once, would delete `provisional_claims` altogether. It would also about halve how many matrices of a sweep fit
side by side, from a stored size of 2 to one of 4.1. The check whether a job could ever fit, in `node/jobs/admission.cpp`, still has its own sum.
