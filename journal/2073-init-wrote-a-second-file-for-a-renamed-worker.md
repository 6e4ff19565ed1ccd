# init wrote a second file for a renamed worker

Found by a new independent check of the operator's tools.

**How it showed.** `--renew` left the edited file with its old certificate, and later runs were refused.

**Cause.** Files were read by their ending, and written by their node's name.

**Fix.** A file that is not named after its node is refused, with the name that it needs.

**Test.** `test_a_worker_that_takes_anothers_name_has_one_file`.

**Cost.** None.
