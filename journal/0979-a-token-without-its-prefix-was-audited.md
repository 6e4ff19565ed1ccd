# A token without its prefix reached the audit log

Found by an independent tester of [0936](0936-a-token-as-a-name-reached-the-voters.md).

**How it showed.** A token's 64 digits were given as a job's id. The request was refused, but `farsolve audit` showed them.

**Cause.** The audit log knew a token only by `fs_`.

**Fix.** The digits of a token that works are hidden in an entry's request and detail.

**Test.** `test_a_token_without_its_prefix_is_not_in_the_audit_log`.

**Cost.** One or two more hashes for each run of 64 hex digits.
