# `may-stop` left too few workers for the largest parts

Found by an independent tester, by reading.

**How it showed.** Only in a test. Of 256 workers, the rule for new jobs let 127 stop. The largest parts take 132 live workers, so a large submission would be refused with exit 3 until some were back.
Nothing would be lost. No cluster of under 69 workers is affected.

**Cause.** [0992](0992-may-stop-let-a-majority-go.md) took a minority for what new jobs can spare. But a block's fragments may come to 512 MiB at most, which takes a few workers more than a bare majority.

**Fix.** As many workers must stay as the store asks for a part of the largest size. Both use one function.

**Tests.** `ManyWorkersThatAreToStop.LeaveEnoughToStoreTheLargestParts` fails without the fix for 69, 256 and 1,000 workers. It calls the two rules, and starts no cluster.

**Cost.** At most 124 of 256 workers may stop together, not 127, and 484 of 1,000, not 499.
