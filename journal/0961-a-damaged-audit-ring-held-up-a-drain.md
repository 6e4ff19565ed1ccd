# A damaged audit ring held up a drain

Found by an independent tester of [0910](0910-retired-workers-take-the-audit-log-along.md).

**How it showed.** A file of the audit log was cut short under a running worker, which then showed as `draining` until it was restarted.
And beside one full disk, every `farsolve cluster` had a drained worker send 2 MB again.

**Cause.** One file that could not be read failed the handover of its whole ring. A refusal by an heir was not remembered.

**Fix.** A file that has become shorter is read as far as it goes, also for `farsolve audit`. One that cannot be read at all is left out of the handover with a warning, and tried again at the next.
An heir that has refused a ring goes to the back of the line for a minute. It is still asked if too few others take the ring, so no drain waits for that minute.

**Tests.** `AuditHandover.OfARingThatWasCutShortHoldsUpNoDrain` and `IsNotOfferedToAFullHeirAtEveryLook`, which fail without the fix. The tester's case holds.

**Cost.** When a worker leaves with an unreadable file, the entries in it keep only their other copy.
