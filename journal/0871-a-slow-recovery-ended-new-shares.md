# A slow second `recover` ended shares that were given after the first

**Found by** a reader of the code.

**How it showed.** Two recoveries ran at once, and one was held up. The other finished, and a job was shared. The slow one then ended that share, and succeeded.

**Cause.** A recovery ends all shares, since the voters may have forgotten an `unshare`. It did so without asking whether the voters still awaited it.

**Fix.** Each such write is conditional on the lineage's entry that the recovery began with, as its last step already was.

**Test.** `RewoundVoters.KeepAShareThatIsGivenWhileASecondRecoveryIsHeldUp`, which fails without the fix.

**Cost.** None.
