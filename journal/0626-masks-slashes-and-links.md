# Masked slices, other spellings of a dataset, and `-o` on a link

| how it showed | cause | fix | test |
|---|---|---|---|
| Python solved with what lay under the mask of a netCDF variable's slices, or of a list of masked rows | `numpy.asarray` drops a mask | an entry that is masked is refused, and so is a slice of another shape or kind than its array says | `test_masked_entries_are_refused_wherever_they_hide` |
| `file.h5:A/value/` transposed Octave's matrix, and in both clients so did a link to it | the mark is on the group, which was found by cutting the name at its last slash | the name is made plain, and the dataset is compared with each of Octave's variables | `test_octaves_matrix_lies_by_columns_however_it_is_named` |
| `-o` replaced a symbolic link, whose target kept the old x | the draft was renamed to the link's name | links are followed, unless the kernel distrusts them | `OutputFiles.GoWhereASymbolicLinkLeads` |

**Cost.** Opening a dataset lists the file's links. The command line looks at the first 100,000.
