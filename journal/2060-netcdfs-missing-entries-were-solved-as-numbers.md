# netCDF's missing entries were solved as numbers

Found by an independent check of the file formats.

**How it showed.** Without prefilling, a masked entry was a load of 9.97e36. A float32 entry did not match a `missing_value` in float64.

**Cause.** We took the default fill from HDF5, which is told of it only for prefilling, and compared in float64.

**Fix.** The default of each type counts unless there is a `_FillValue`. Marks and limits are rounded as the entries are.

**Test.** `test_what_netcdf_shows_as_missing_is_refused`.

**Cost.** Every netCDF variable is now read through the HDF5 library, as prefilled ones were.

**No fix is possible** for a gap inside a chunk or a contiguous dataset of plain HDF5. Create a vector, and write its first half. Create another, and write the same half and then zeros. HDF5 keeps no record of which entries were written, so both have the same header and the same numbers. The second is an ordinary b.
