# A new user inherited an admin's rights

Found by an independent tester, by reading.

**How it showed.** An admin's tokens were all revoked. `user add` for the same name, without `--admin`, gave out an admin's token.

**Cause.** `user add` takes a user without tokens for an attempt that was cut short, and changes only what its options name.

**Fix.** For an admin without tokens, it exits 4 unless `--admin` or `--no-admin` is given. An attempt that was cut short can still be repeated as it was.

**Test.** `test_a_new_user_does_not_inherit_the_rights_of_an_admin_without_tokens`.

**Cost.** One more option in that case.
