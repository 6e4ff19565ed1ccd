# A timeout struck after x was written

Found by an independent tester.

**How it showed.** `result -o x.npy --timeout T` could replace the file and still end with exit 3. With `-o x.h5`, a timeout could leave `.farsolve-XXXXXXXX.part` behind.

**Cause.** The timeout ended the process at once until the outcome was printed, which comes after the file has its name, and it ran no destructor.

**Fix.** `solve`, `result` and `timeline` disarm the timeout just before the file takes its name. Until then, the timeout removes the draft. A draft that gets its name in the instant between that and the exit still stays. [0957](0957-an-hdf5-draft-came-back.md) closed a wider gap.

**Test.** `test_a_timeout_leaves_no_draft_and_fails_no_command_that_wrote_x`.

**Cost.** A command may outlast its timeout by the time that renaming takes.
