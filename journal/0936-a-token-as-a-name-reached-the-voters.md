# A token in place of a name reached the voters' disks

Found by an independent tester of [0891](0891-a-token-in-another-spelling.md).

**How it showed.** A token was given in place of a user's name or a job's id. The audit log hid it, but it was in etcd's write-ahead log.

**Cause.** Names become keys in etcd, which logs whole transactions, also those that find nothing or change nothing.

**Fix.** A worker refuses a request, before it looks anything up, if a valid token is in its path, in the value of a parameter, or in `matrix_of`, `user` or `label`.
Its 64 digits are enough, in either case. They are compared with the cluster's tokens, and not with a pattern, so an id like `dofs_` and a digest still works.

**Test.** `test_a_token_in_place_of_a_name_is_refused_and_reaches_no_voter`. Without the fix, it finds the token in a voter's log.

**Cost.** One or two hashes for each run of 64 hex digits or more, in the first 512 characters of a name. A job that was named for a token earlier can be named again only once that token is revoked.

**Limit.** A token that has lost some digits, or is another cluster's, cannot be told from an id.
