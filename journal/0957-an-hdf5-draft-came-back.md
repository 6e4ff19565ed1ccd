# An HDF5 draft outlived a timeout or Ctrl-C

An independent tester found it while attacking the fix for [0995](0995-a-timeout-struck-after-x-was-written.md).

**How it showed.** With the timeout swept over the run of `result -o x.h5`, 13 of 100 commands left `.farsolve-XXXXXXXX.part` behind. With Ctrl-C, 10 of 100 did.

**Cause.** `farsolve-hdf5` got the draft's name, outlived the command, and created the file again. Ctrl-C did not remove the draft at all.

**Fix.** It gets the open file instead, and Ctrl-C removes the draft as the timeout does.

**Test.** `test_no_draft_stays_when_a_command_ends_before_its_hdf5_writer` fails without the fix, for both.

**Cost.** None.
