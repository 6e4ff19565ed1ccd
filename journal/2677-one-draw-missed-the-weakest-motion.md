# Now and then, rounded loads decided x all the same

**Found by** a failure of `test_loads_that_were_rounded_and_saved_as_float64_do_not_decide_x`.

**Cause.** One draw of random errors picked the unknown that feels them most. By chance it can hardly excite the weakest motion, and a firmer unknown was then judged.

**Fix.** Four draws pick it. That test's system was solved for 22 of 3,000 seeds, and now is for none.

**Test.** `RoundedLoads.DoNotDecideASingleWeakMotionWhateverTheSeed`. **Cost.** Six more solves and no pass, only where rounding may decide x.
