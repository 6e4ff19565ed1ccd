# A client ran out of files

An independent tester found it, with the usual limit of 1,024 open files.

**How it showed.** If six workers or more were silent for ten seconds during an upload, the command line aborted, and so did any program that called the C library.
With no fault at all, a program that kept the handles of eight small jobs could open no more files.

**Cause.** A connection takes four files. Each of an upload's 48 threads looked for a worker by itself, with up to 32 connections at once, and each handle kept up to 64 idle ones.
The exception for a want of files is no `Failure`, and the threads of a discovery and of `in_parallel` caught nothing else.

**Fix.** The threads of one client share the discovery that is under way. All clients of a process share the 64 places for idle connections (`IdleConnections`).
A connection that cannot get its files is `unavailable`, and tried again like any other. No thread lets an exception end the process, and neither does the command line.
Where no more threads can be started, `in_parallel` and `SendQueue` go on with those they have. A queue that has none reports that, keeps its sends, and tries again at the next call.

**Tests.** `Scarcity`, and `test_handles_that_are_kept_leave_a_program_its_files`. The tester's cases pass: the upload that peaked at 1,540 files takes 228, and twelve handles take 395.

**Cost.** Threads that waited for one discovery all turn to the worker that it found. A handle that was idle while others were busy connects again.
