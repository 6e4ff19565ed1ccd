# A second recovery dropped the token of an admin whom it demoted

**Found by** a reader of the fix of [0862](0862-a-second-recovery-gave-rights-back.md).

**How it showed.** Only overlooked workers knew that an admin had been demoted and given a token. He got a quota between the recoveries. The second demoted him, and the token was gone.

**Cause.** A plain user's token is never added to an admin, and that was judged before the demotion.

**Fix.** It is judged again afterwards.

**Test.** `AnAdminWhoIsFoundToBeDemotedKeepsTheOverlookedTokens`, which fails without the fix.

**Cost.** None.
