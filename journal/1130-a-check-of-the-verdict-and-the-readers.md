# An independent check of the verdict and the readers

It used fresh matrices of 300 to 3,000 unknowns on a local cluster, and files as numpy, SciPy and Octave write them, and in the forms of pandas and R.

## Found and fixed

| find | figure | fix |
|---|---|---|
| float16, in HDF5 or from Python, was judged as float32 | a floating body was solved, 100% from its motion | refused, as in .npy. A third precision would have to pass through every upload's record, for numbers of three digits |
| With coarse entries, if only the scaled norm needed measuring, the bound in the user's norm was left out of the estimate | two rows alike to 1e-4, n = 2,000: 8e-6, where 1e-6 gave 0.17 | the bound stands in for what is not measured |
| Row numbers became a load case if written as floats, shuffled, or behind pandas' index | exit 0 | the rule goes by values, and applies to the first column that is kept |
| Loads of 100, 200, 300 under an empty title cell were dropped as an index | exit 0 | only a count from 0 or 1 is dropped |
| With a load case on each line, `1,NA,3` and `#NUM!` lost one, and the heading `0,1,2` added one. In a column, that heading and one NaN shifted the loads | exit 0 | refused. The rules had relied on b's length to show a lost line |
| The advice `columns=2-2` made a row of pandas' heading; a square A with a rising first column was refused | exit 2 | both are read |

## Left as they are

- Text of eight digits, netCDF's packed integers and HDF5's scale-offset filter count as float64. A floating body in each was solved, 19% to 120% from its motion. Short text may be exact, so only the user can state the error.
- Row numbers in a later column are a load case.
- Raw int32 whose first and last entries are both the length of the rest look like a Fortran record, and are refused for their length.
- The matrix of order 2 with a condition of 8e15 is a floating body within 12% of the threshold.

## A wrong guess

Two answers seemed far outside their estimates, one by eight orders. The reference, refined in 64 bits of mantissa, was at fault: with exact residuals the errors were 3e-14 and 4e-16, under estimates of 6e-13 and 6e-15.
