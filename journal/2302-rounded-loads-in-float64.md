# Loads that were rounded and then saved as float64 counted as exact

**Left open** in [1951](1951-loads-in-text-counted-as-exact.md). Rounding decided x, with no warning.

**Cause.** Only the readers of text looked at b's digits.

**Fix.** The verdict looks at each load case itself, so every client and path is served. The rule for text says whether loads are computed ones, and float32's bits count too.
Each load's error is half a unit of its last digit. One row of the inverse gives the standard deviation of x, and three of those are held against the tenth.
An x that has at most six digits itself shows that b was an exact product; an independent check found that three were too few.
Short loads that balance exactly on very weak springs are refused, since rounded ones can balance by chance.

**Not chosen.** The worst case, as for text. It grows with √n, and would refuse random matrices with loads of three decimals.

One longer load, such as 1.234567 among 0.123456, hid the rounding in text too. That is mended.

**Tests.** `rounded_loads_test.cpp`, and `test_loads_that_were_rounded_and_saved_as_float64_do_not_decide_x`.

**Cost.** Nothing for loads with all their digits, or if the inverse's norm clears them. Otherwise six solves and their passes. It was not timed.
