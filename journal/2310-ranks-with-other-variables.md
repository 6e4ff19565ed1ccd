# `p?gesv` hung if a variable reached only some processes

**Found by** an independent check of the stand-ins, with `FARSOLVE_KEEP=none` on one rank.

**Cause.** A collective call depended on each process's environment. `FARSOLVE_FROM_N` did the same.

**Fix.** The root's values decide.

**Test.** `test_pdgesv_goes_by_the_roots_variables_if_the_launcher_does_not_pass_them_on`. **Cost.** Two small collectives a call.
