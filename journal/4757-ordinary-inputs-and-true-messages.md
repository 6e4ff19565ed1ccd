# Ordinary inputs that were refused, and two that were misread

**Found by** independent tests of the file readers and of the Python package.

| how it showed | cause | fix | test |
|---|---|---|---|
| `solve model.npz model.npz` took the only array for A and for b, and gave x = I | A file's only array was whatever was sought | Not for a b beside its A | `test_a_model_that_was_saved_without_its_loads_is_refused` |
| A column headed `DoF` was solved | A capital began a new word | A heading is also read without that rule | `Tables.AColumnThatIsHeadedAsLabels…` |
| A matrix with `dtype` and `__array__` raised TypeError | A dtype was taken for slices | It needs `__getitem__` to be sliced | `test_a_matrix_needs_no_slices_but_its_entries` |
| A `LinearOperator` raised TypeError | It was called for its rows | It is refused by name | the same |
| A large h5py dataset was refused while a writer had its file | Our own reader cannot take the lock | h5py reads it then | `test_a_large_dataset_is_read_though_a_writer_has_locked_its_file` |
| A sparse b of one dimension was "damaged" | Only two sides were known | It is a vector | `test_a_sparse_vector_of_one_dimension_is_a_vector` |
| netCDF's named type stood in the way of A | Whatever was no group was listed | Types are not | `test_a_named_type_is_no_dataset` |
| A dataset of a newer HDF5 did not exist | The library's reason was dropped | It is given | `test_a_dataset_that_the_library_cannot_open_is_not_denied` |
| `-` was "no such file" | It was opened by name | The message names pipes | `test_a_pipe_is_refused_as_one` |
| An iterator with `resume=True` was exit 3, if the stored rows ended inside a strip | The raw rest of that strip was read after the later strips | All is sent in the order of the rows | `test_an_iterator_resumes_an_upload_that_stopped_within_a_strip` |
| A request for a whole URL was 404 | The scheme was taken for a path | It is dropped, with the host | `test_a_target_may_be_a_whole_url` |

**Cost.** None was measured.
