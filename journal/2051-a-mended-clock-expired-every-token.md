# A mended clock expired every token

Found by an independent check of the clocks.

**How it showed.** A worker whose clock had been ten days slow came back first, with the right time. The whole cluster was then ten days ahead, through any restart.

**Cause.** A process took over its predecessor's correction unchecked, and the others followed it.

**Fix.** The inherited correction is only a guess until most clocks confirm a time ([2050](2050-one-wrong-clock-ended-pins.md)). Of the machine's time with and without it, a process takes the earlier one that is not before the last confirmed heartbeat. So a slow clock also cannot bring back a token that had expired before the power cut.

**Test.** `ClusterTime.DoesNotKeepTheCorrectionOfAClockThatWasMended`.

**Cost.** None.
