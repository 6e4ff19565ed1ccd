# A replacement disk ended the doubt

**Replaced in part:** [3201](3201-no-import-gives-access.md) deletes the counting that ended a suspension. No import gives access.

**Found by** an independent check of the operator's tools.

**How it showed.** After a forced recovery the lost workers got new disks. One was later given up and imported, and a removed admin's token worked again.

**Cause.** An import struck the worker's name from the doubt, whichever disk it had.

**Fix.** The root lists each unread disk of a name. An import strikes only one whose founding came after the imported disk last worked.

**Tests.** `ReturningWorkers.OnReplacementDisks*`.

**Cost.** A disk whose standing cannot be read no longer helps to end a doubt.
