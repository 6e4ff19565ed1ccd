# Loads in text counted as exact

An independent check of the files found it. With a condition of 10⁹ and a b of six digits, x was 48 times its size off, with no warning.

**Cause.** [1360](1360-the-rounding-of-text.md) judged only A, since loads are often typed.

**Fix.** Tables and both kinds of Matrix Market file judge b too, each load case by itself. Loads are computed ones if enough differ and are as long as the longest: two of six digits, or sixteen of three. Ramps, halves and quarters, and whole numbers that are written in full stay exact.

**What failed.** The first version let any eight short numbers give their rounding to a whole file. An independent check showed that it refused splines and tables of distances with all 17 digits. For A the longest number decides again, and in a load case nine in ten must be short.
The same check found that `8.61234e+05` passed for a whole number, and that finer columns hid a coarse one.

**Tests.** `DigitsOfLoads`, and `test_entry_errors.py`.

**Cost.** Each load in a text is formatted twice more. That was not timed. Loads that were rounded and then saved as float64 still count as exact.
