# An Outcome returned a later sweep's x

Found by an independent check of the clients.

**How it showed.** After a second sweep into the folder, the first one's `Outcome.result()` gave the second's x.

**Cause.** It trusted a path.

**Fix.** It reads the header and the numbers from one open file, and wants its own key in the header. Otherwise it asks its job, or raises.

**Test.** `test_an_outcome_gives_its_own_x_or_an_error`.

**Cost.** None.
