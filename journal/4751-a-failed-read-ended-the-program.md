# A failed read during a coded upload ended the program

**Found by** an independent test of coded uploads from Python.

**How it showed.** If rows came in order, and reading the next strip failed or Ctrl-C came while the last was being coded, the process died of SIGSEGV.

**Cause.** `unique_ptr::reset` clears the pointer before it runs the destructor. The outbox's destructor waits for the thread that codes, and that thread reached the outbox through the cleared pointer.

**Fix.** The coding loop belongs to the outbox, whose threads use only `this`. We read the client's other owners of threads: they are members or `optional`s, and none is reached through a pointer that its owner clears.

**Test.** `test_rows_that_fail_while_a_strip_is_coded_end_only_the_call`: an exception and a Ctrl-C, each at eight places.

**Cost.** None.
