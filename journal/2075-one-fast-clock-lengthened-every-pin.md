# One fast clock lengthened every pin

Found by an independent check of the fixes.

**How it showed.** Three workers of five came back, and their coordinator was ten days fast. A pin of an hour then had 241 left.

**Cause.** The making up for outages went by a time that was not confirmed yet.

**Fix.** It waits until the time is confirmed.

**Test.** `Matrices.OneFastClockLengthensNoPin`.

**Cost.** None.
