# Python on the C library

**The problem.** The package had its own upload, failover, HTTP connection and readers of files (journal/0260). They had come to differ
from the command line's, each fix of a misread file was needed twice, and so would the new upload protocol have been.

## Options

| | |
|---|---|
| ctypes on farsolve.h's handles | A call blocks for hours, so Ctrl-C is never seen. It reads no files, and takes no config or timeout. Not built |
| an extension module | One wheel for each Python, and 48 sending threads would call the user's function. Not built |
| **a call that runs in the library's threads, and is polled** | Built: clients/c/calls |

Python asks every 50 ms what comes next: progress, rows to write, or the end. The library never calls Python. So signals and the user's function
stay in the caller's thread, and no thread of the library needs the interpreter's lock, which a fork holds. The old package had to search
tracebacks to tell an alarm's `TimeoutError` from a socket's; that is gone. The invariant: once a call is stopped, it begins no request and touches
none of the caller's memory. It need not have ended, which matters since the conversion of a text file cannot be interrupted.

The C++ client needed two things. `Failover::stop()` ends requests; each call borrows a Failover of its own, so a timeout spares other threads.
`RowSource::access()` makes the upload read a function's rows in turn, and hold each part until it is stored. A cache of recent rows was
considered instead. A frozen worker's part is retried seconds later, when the cache has moved on, and the function would have begun again.

## Speed

Four local workers, new numbers in each run, old and new in turns, three runs each, every x checked. The 32 cores had a load of 48 to 89 from
other work, so the client's processor time says more than the wall time. Median (least to most), in seconds:

| | wall, old | wall, new | processor, old | processor, new |
|---|---|---|---|---|
| `solve`, n = 200 | 3.36 (3.11-3.49) | 3.04 (2.95-3.06) | 0.14 | 0.08 |
| `submit`, n = 4,000, an array | 1.67 (1.57-1.76) | 1.41 (1.22-1.49) | 0.71 | 0.51 |
| by columns | 2.20 (2.14-2.45) | 1.76 (1.73-2.14) | 0.70 | 0.65 |
| float32 | 2.18 (2.06-2.27) | 1.72 (1.56-1.81) | 0.65 | 0.62 |
| a .npy file | 1.97 (1.79-2.01) | 1.52 (1.45-1.70) | 0.70 | 0.54 |
| a function | 1.87 (1.54-2.36) | 1.68 (1.63-2.11) | 0.58 | 0.39 |

## Memory

Growth of the peak for a matrix of 512 MB: 157 to 205 MiB from a function, about 150 from a dataset, and 195 from a contiguous HDF5 file. From a chunked one it was 608,
over the 500 MB that the manual states for files. Each thread copied its part twice; without that it is 481. A wrong guess: that malloc kept the
first pass's buffers. Taking them from `Buffer`'s pool gave 473, and was undone. The rest was not traced.

## What it costs

- Installing from the sources compiles the library. The test of it takes 18 s, since its flags and paths are the checkout's, and ccache has the objects.
- The package runs only on Linux, and needs a thread for each call.
- HDF5 is read in another process, which a writer's lock keeps out. For a file that the caller is writing, the package flushes it and shares that lock during the call.
  A file of `libver="latest"` is marked as open in its superblock, so it is copied.
- float16 counts as single precision. Stating its true error for the user would make the same numbers another job than in any other dtype.
