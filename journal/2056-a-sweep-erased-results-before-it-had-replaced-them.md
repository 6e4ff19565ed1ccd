# A sweep erased results before it had replaced them

Found by an independent check of the clients.

**How it showed.** A repeated sweep with a slip in one option solved nothing, and left an empty folder.

**Cause.** The folder was cleared once the first job was accepted, so that it never mixed two sweeps.

**Fix.** Other results are renamed to a free name that ends in `.old`. Each is erased only after the same command has written its replacement.

**Test.** `test_a_sweep_erases_a_result_only_once_it_has_replaced_it`.

**Cost.** A sweep that fails or is interrupted leaves `.old` files for the user to remove.
