# An HDF5 draft outlived a timeout or Ctrl-C

An independent tester found it while attacking the fix for [0995](0995-a-timeout-struck-after-x-was-written.md).

**How it showed.** With the timeout swept over the run of `result -o x.h5`, 13 of 100 commands left `.farsolve-XXXXXXXX.part` behind. With Ctrl-C, 10 of 100 did.

**Cause.** `farsolve-hdf5` got the draft's name, outlived the command, and created the file again. Ctrl-C did not remove the draft at all.

**Fix.** It gets the open file instead, and Ctrl-C removes the draft as the timeout does.

**Test.** `test_no_draft_stays_when_a_command_ends_before_its_hdf5_writer` fails without the fix, for both.

It waits for the writer on a pipe that both inherit. At first that was standard input, which the writer's socket replaces, so that it did not wait.

**Cost.** None.

## The fix made Ctrl-C look like a crash

An independent tester sent SIGINT to the process group, as a terminal does. In 2 of 250 runs, `result -o x.h5` exited with 2 and said that the HDF5 library had crashed. No draft stayed.
The command now had a handler, and so outlived `farsolve-hdf5`, which died of the same signal.

`farsolve-hdf5` is now started with SIGINT blocked, for reading too. It ends when it finds its socket closed. `test_ctrl_c_is_not_taken_for_a_crash_of_the_hdf5_writer` fails without that.
The cost: if a damaged file has sent it into an endless loop, it outlives Ctrl-C by up to its 20 s of processor time.
