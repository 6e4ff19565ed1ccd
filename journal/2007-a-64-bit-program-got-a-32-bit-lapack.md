# A program with 64-bit integers got a 32-bit LAPACK

**Found by** an independent check of the stand-ins: garbled pivots with INFO = 0, at n = 4.

**Cause.** The linker drops a LAPACK of which the program calls only our routines, and the stand-in then loaded the system's.

**Fix.** The stand-in has an undefined `lsamen_`, for which the GNU linker keeps the program's LAPACK. A tiny library behind it has that symbol, so a program that names no LAPACK still links.
A LAPACK that was guessed is used only once an argument has proved the integers narrow, by its alignment or by the four bytes after it. Otherwise the program ends with a message.

**Not chosen.** Only the test of the arguments: a 32-bit size with a zero beside it is common, and sound programs would have stopped.

**Test.** `test_integers_of_either_width_are_served_rightly_or_stop_the_program`. **Cost.** A 32-bit program that was linked without its LAPACK may have to be linked again.
