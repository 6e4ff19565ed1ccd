# Three jobs ahead of a light user, once

Found by a run of the suite at a load of 120, on a host that withheld 40% of the processors' time. **Not explained.**

**How it showed.** In `test_machines_that_each_upload_their_rows_check_all_rows_of_the_answer`, all eight answers of the day were right. But three jobs of one busy user started or ended while a light user's job waited for 3 s, and two are allowed.

**What is known.** Two of the busy user's jobs ended about then. Its fourth job and the light one each waited 3 s, and each had a recovery. The count uses the times at which the coordinators began, and not the order in which the jobs were let in.
So two jobs that were let in together may have been counted in the wrong order, or the busy user [was alone at first](../docs/sizing.md). The day's record was not kept, so neither is shown.

Nothing was changed, in the system or the test.
