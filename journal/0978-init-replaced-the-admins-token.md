# `init` still replaced the admin's token

Found by an independent tester of [0935](0935-init-forgot-names.md).

**How it showed.** `client.toml` was valid TOML, but empty, cut short, or damaged in its `ca` or token. `init` succeeded, and wrote a new token that the cluster did not know.

**Cause.** Any failure to read the token counted as having none.

**Fix.** `init` refuses a file with an unreadable `ca`, a malformed token or no endpoints, and writes nothing. A whole file without a token still gets one.

**Test.** Five more cases of `test_a_damaged_client_file_is_refused_and_kept`.

**Cost.** Such a file must be mended first.
