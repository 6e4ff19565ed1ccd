# `init` still replaced the admin's token

Found by an independent tester of [0935](0935-init-forgot-names.md).

**How it showed.** `client.toml` was valid TOML, but empty, cut short, or damaged in its `ca` or token. `init` succeeded, and wrote a new token that the cluster did not know.

**Cause.** Any failure to read the token counted as having none.

**Fix.** `init` refuses a file with an unreadable `ca`, a malformed token or no endpoints, and writes nothing. A whole file without a token still gets one.

**Test.** Five more cases of `test_a_damaged_client_file_is_refused_and_kept`.

**Cost.** Such a file must be mended first.

## The first fix was incomplete

An independent tester changed one digit of the token, misspelt its key, or made it a number. `init` succeeded, and wrote another digest into the nodes' files.

**Cause.** Only the token's form was checked, and a missing token passed.

**Fix.** If the nodes' files have a digest, `init` refuses a `client.toml` whose token matches none of them. A folder without nodes' files has nothing to compare with.

**Test.** Four more cases of the same test.

**Cost.** An admin who puts another token into that file on purpose must also write its digest into a node's file ([users](../docs/security.md#if-the-admins-tokens-are-lost)).
If `init` fails part-way on a folder from before tokens, the next run is refused too, until `client.toml` is moved away.
