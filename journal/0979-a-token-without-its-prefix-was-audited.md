# A token without its prefix reached the audit log

Found by an independent tester of [0936](0936-a-token-as-a-name-reached-the-voters.md).

**How it showed.** A token's 64 digits were given as a job's id. The request was refused, but `farsolve audit` showed them.

**Cause.** The audit log knew a token only by `fs_`.

**Fix.** The digits of a token that works are hidden in an entry's request and detail.

**Test.** `test_a_token_without_its_prefix_is_not_in_the_audit_log`.

**Cost.** One or two more hashes for each run of 64 hex digits.

## The first fix was incomplete

An independent tester gave a new token's digits as an id to a worker that was just starting, and `farsolve audit` showed them, 3 times of 3.

**Cause.** The digits were looked for before the request was admitted, and it is admission that brings a worker's accounts up to date.

**Fix.** They are looked for again when the entry is made. Those of the token that the request presents are hidden even if the worker does not know it.

**Test.** `test_a_token_that_the_worker_does_not_know_is_not_in_the_audit_log`, which needs no race. The tester's restarts now hide the digits, 3 times of 3.

**Cost.** The same hashes once more for an audited request.

A third tester presented such digits without their prefix too, and a fourth in capitals, and they were logged. Now they are not: `test_digits_that_are_presented_without_their_prefix_are_not_in_the_audit_log`.
Digits that a worker has never known as a token, and that the request does not present, cannot be told from an id.
