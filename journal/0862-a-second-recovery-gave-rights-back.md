# A second recovery gave back rights that had been taken away

**Found by** an independent tester.

**How it showed.** After a recovery that overlooked workers ([0770](0770-recover-without-most-workers.md)), `user remove`, `token revoke` and `user set --no-admin` said that they knew no such user or token. The next recovery brought all three back, as admins.
And an admin whom only the overlooked workers knew to be demoted stayed one, if he was given a quota in between.

**Cause.** The commands asked first, and never sent the change, so nothing was noted. A user who had changed in any way kept the present rights.

**Fix.** The commands send the withdrawal in any case, and still exit with 5. A revocation is noted for an unknown user too. Promotions are noted among the changes, as `+NAME`, and without one
the overlooked copy decides who stays an admin. Only if that would leave no admin with a token is nobody demoted.

**Test.** `test_a_recovered_cluster_notes_what_is_taken_from_users_that_it_does_not_know` and `AnOverlookedDemotionOutlastsEveryLaterChangeButAPromotion`.
The first fails without either change to the commands, and without the note for an unknown user. The second fails without the rule for admins.

**Cost.** Those commands need a quorum to say that there is no such user. A user who is added at the very moment of `user remove` may be removed although it says so.

The tester's case now holds.
