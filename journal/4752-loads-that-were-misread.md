# Complex loads were split, and labels were solved

**Found by** independent tests of the file readers.

**How it showed.** Each of these gave exit 0, and an x with the wrong columns.

| the file | it was read as | now |
|---|---|---|
| `1250.25  +1525.37i`, twice on a line | four load cases | Refused, unless `delimiter=` is stated. Between spaces one such pair is enough; with another delimiter it takes two whole columns, since `1.5,2j` may well be two cells |
| columns headed `Re,Im` or `magnitude,phase` | two real cases | Refused, unless `columns=` is stated. It takes two neighbours that are otherwise alike, so `phase 1,phase 2` passes |
| HDF5 of n × 2, marked `complex` as PETSc does, or along a netCDF dimension of that name | two real cases | Refused, also as an open dataset of h5py |
| `dof` above 1.1, 1.2, 2.1 | a load case | Refused. The heading had counted only above whole numbers, and not at all in numpy's comment |
| `x (µm)` | a load case | Refused, with a few more units of length |
| `1250.25-120` | 1.25·10⁻¹¹⁷ | Refused, unless it has Fortran's form: one digit before the point and four or more after it, or up to three before it in a file whose other exponents have their letter |

**Cause.** Each doubt was missing, or too narrow. They apply only where n does not fix the number of columns, so no square matrix is refused for them.

**A second test** of our first mend found that a line of units under the headings hid them all, and that sound files were refused: two of the words anywhere in a remark, numpy's header `node forces`, and `complex = "false"`.
The doubts now read the last four lines above the numbers. Between spaces, a word of a comment or an earlier line makes labels only of numbers that are whole or ascend.

**Not done.** Reading the pairs as complex numbers would be a new format. Two unheaded real columns have the bytes of two load cases.

**Tests.** `Tables.AComplexLoadIsNeverTakenForTwoCases`, `FieldsThatTouchAreNoExponent`, `AColumnThatIsHeadedAsLabelsOrPlacesIsNoLoadWhateverItHolds`, and `test_the_parts_of_a_complex_load_are_no_two_cases`.

**Cost.** One more look at each cell of a text. It was not timed.
