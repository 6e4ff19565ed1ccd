# Each holder has its own term of a pin

**Found by** an independent test of the LAPACK stand-in with MPI.

**How it showed.** Rank 0 factored, and rank 1 solved with a copy of the NaNs twice a second. Rank 0's next `dgetrf` ended the pin, and its upload evicted the only copy of A.

**Cause.** A pin was one deadline, which any holder could end. The others only looked every 10 s whether it had gone.

| option | why |
|---|---|
| Look more often | The maker unpins just before it asks for room, so any gap loses |
| End the pin when the set of holders is empty | A holder that has crashed stays in the set, and then nobody can end the pin |
| **A deadline for each holder, and the pin is the longest** | A crashed holder's runs out by itself |

**Fix.** [`pin_terms.hpp`](../src/node/saving/pin_terms.hpp). `keep=none` with a `holder` ends only that one's term. A process that finds pinned factors by their marks takes its term before its first solve returns.
A forked child takes none while its parent's stands. Children mostly end by `_exit`, and would each leave a pin of 12 hours.
A process that only solves never factors, so its pins would pile up. When it comes to further factors, it therefore releases those that have left its memory.
The first version released all of them. A program that loads two factorisations from files in turn would then have had only one pinned. So factors that come a second time stay, and so do those that were made here.

An independent check then found that a holder without a term still ended the job's own `keep`. That is now always a term of the nameless. Only a stand-in's job, whose `keep` is its maker's, is exempt: earlier stand-ins count on ending it.

**Tests.** `PinTerms.*`, `Matrices.NoHolderEndsTheJobsOwnPin`, `test_a_second_process_holds_the_pin_when_the_first_ends`, `test_a_process_that_only_solves_ends_its_own_pins_and_no_other`, `test_factors_that_take_turns_in_one_array_all_stay_pinned`.

**Cost.** One more write before a process's first solve; it was not timed. A record has up to 256 terms. Further holders share one that nobody can end early.

**Left.** A worker of the release before ignores the terms, and ends the whole pin. So the look every 10 s stays, and in a mixed cluster the gap can still open. A process that has a copy but has never solved with it is unknown, and holds nothing.
