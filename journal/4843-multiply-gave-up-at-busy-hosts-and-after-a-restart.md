# `multiply` gave up at busy hosts, and after a restart

**Found by** three cases of the review at 186af844. Each ended in exit 3, "no product could be made", on a healthy cluster.

## A ninth matrix was refused

A host ran at most eight guests, and each kept its place until it had been idle for 30 s. So a loop over a sweep's 40 matrices failed, and one user's eight matrices shut out another's for as long as he went on. The client took the refusal for lost factors, and ran three jobs in vain.

**Fix.** Nobody is refused. Guests take the eight places in the order in which they ask, and for each that waits, the one that was used longest ago leaves after its current request (`GuestPlaces`). Letting only idle guests leave would have left eight busy ones their places for ten minutes.

**Test.** `test_more_matrices_than_their_hosts_have_places_for_are_all_multiplied_and_make_no_job`.

## The job that restores the factors did not read them

After a restart, `multiply` runs a load case with b = 0. That adopted the saved low-rank factors, needed no solve, and ended before the workers had read them. A guest takes only factors that are whole in memory.

**Fix.** A solved job that has reused factors without a solve makes one, so every solved job leaves its factors whole in memory. A real b from the client could be refused by the verdict, and send the job down the whole ladder. A guest that read saved factors itself would take memory for which nobody has a reservation.

**Test.** `test_saved_low_rank_factors_serve_a_product_after_a_restart`.

**What remains.** A product still needs factors, since the workers' sessions belong to them. The client gives up if they are lost three times during one product.
