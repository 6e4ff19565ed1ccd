# The transpose of a polymorphic array's component was misread

Found by an independent tester.

**How it showed.** With `class(t) :: grid(:, :)`, where t has one real component and the actual type extends it, `transpose(grid%value)` gave the x of other numbers.

**Cause.** gfortran 12 passes a descriptor with the sizes of the declared type, which are those of a number, and the module looked only at the sizes.

**Fix.** A descriptor that says that it holds a derived type is refused too. Of the forms tried, only the transpose of a component has one: not a component, a section of one, a pointer or an associate name.

**Test.** `test_the_fortran_module_takes_sections_and_callbacks_and_stops_without_info`.

**Cost.** The transpose of a record's only component is refused too, like that of any other: its descriptor is the same.
