# A share was taken from another dataset

Found by an independent tester.

**How it showed.** A file held a share's rows of K beside a square M. With no dataset named, `farsolve upload` sent M's rows, and x was M's. Python took K's rows, but took a vector in place of a whole K.

**Cause.** For a share, the command line looked for a square dataset, and Python for one that is not square.

**Fix.** Both take the only dataset of two dimensions that has n columns, in the order in which it would be read. What cannot be read stands in the way, as before.

**Test.** `test_both_clients_upload_the_only_dataset_with_n_columns_or_none`.

**Cost.** Rows beside another dataset with n columns need their name.
