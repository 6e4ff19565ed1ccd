# The smaller known issues, and four seeds

| issue | what we found | now |
|---|---|---|
| A `drain` or `remove` could be forgotten | With most workers down, no live set meets every set that can found a generation. So nothing can save the change | It is in force, and exit 3 says that it is not saved. The removal that leaves enough live saves all earlier ones |
| `recover` gave up beside another | The client took the founding for an outage, and an outbid founder took its workers for silent | The command repeats while a founding is its only obstacle |
| [969](0969-a-client-ran-out-of-address-space.md) | Three thread variables had destructors | Two use keys. OpenSSL's clean-up must come first, so the third is registered only when there is memory for it. A library that is loaded with `dlopen` still gets its thread storage from glibc, which cannot report a failure |
| A condition within 12% of 2⁵³ was refused | That rested on one matrix, seed 1030799, which is a floating body. It is LAPACK that is wrong there | A new test has sound triangular matrices solved up to 0.99·2⁵³, and refused from 1.01. The condition is that in our scales, which are powers of two: seed 2007479 has 2·10¹⁶ there, and LAPACK solves it in its own |

## The methods' verdicts on float32

With every system rounded to float32, seeds 2,000,001 to 2,012,000, the methods disagreed on 6 of 11,755. We guessed that they pick different rows as the most sensitive, and now try three.
**They still disagree on 6.** In those that we read, the bound was between 5% and 13% in both methods, and the threshold is 10%. A bound that is estimated from random probes falls on either side, as it does between two dense jobs.
Only the explicit inverse would settle it, which costs two more dense factorisations. The three rows stay, since they mended one of two estimates that were over ten times too low. The other is seed 2000571, with an error of 2e-8.

## The seeds of [1555](1555-an-independent-check-under-faults.md)

| seed | cause | change |
|---|---|---|
| 7302185 | The oracle demanded two sites of an unacknowledged answer | It demands them whenever a client sees the job acknowledged, which is more often than before |
| 7400006 | It excused a missing base only if that was too large | Also if the base was itself rightly refused |
| 7401036 | The simulated operator waited for one exact message, and the service had put words before it. So it never ran `recover` | It reads the message's end. The faults are the same, and the job must be solved |
| 7202041 | The system: the half hour of [1530](1530-keeping-the-ten-minutes-or-refusing.md) | Under a covered fault a paused job is retried when that is due. Here it resumes at 256 s |

The half hour only postponed what a deadly job does to an odd number of workers that nothing restarts, and it broke a promise for every harmless one. Its test is as strict again as it was written.

**Weaker tests that stay so.** Fairness follows a promise that was changed on purpose, so that idle room is used. systemd's exposure rose with the namespaces that the sandbox needs, and the signatures with their options.
Nothing promises a number of attempts, or that borrowed factors, a cache, are kept.

## One more seed

Seed 42 of `*OnOneCopy*` stalled a solved job that had lost parts before its acknowledgement. It took parts again only if every live worker answered, and one was listed as live but cut off from the others for good.
Most live workers are enough now. To reopen in vain costs nothing, since the job takes only the parts that it is bound to.
