# More of netCDF's gaps were overlooked

Found by a new independent check of the clients.

**How it showed.** A complex variable's `missing_value` was solved as a load. A variable that ended before its unlimited dimension gave an x with a column too few.

**Cause.** The marks were read only for real numbers. And netCDF does not extend a variable when another one grows their dimension.

**Fix.** Complex marks are compared too, and a variable must be as long as any other along each of its dimensions.

**Test.** `test_netcdf_has_gaps_in_complex_and_short_variables_too`.

**Cost.** Opening a netCDF variable looks at the others' headers.
