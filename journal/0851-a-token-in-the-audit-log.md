# A token in the audit log, and entries lost at a clean stop

Found by an independent tester.

| how it showed | cause | fix |
|---|---|---|
| `DELETE /v1/users/ann/tokens/TOKEN`, with the token in place of its id, was refused, and the valid token was written to two disks. | An entry copied the path. | `AuditLog` hides whatever looks like a token in a request or its detail, before it is logged or kept. |
| A clean stop lost the last half second of entries, such as the making of an admin. | Nothing flushed `ClusterLog` at the end. | A worker flushes it once it has left, and waits up to a second for the copies. |

**Test.** `test_the_audit_log_outlasts_a_clean_stop_and_keeps_no_token` fails without the hiding. It passed without the flush, presumably since the routine one came first.
So `AuditLog.KeepsItsLastEntriesAtACleanStop` stops the log at once, and fails without it. `test_a_worker_that_is_stopped_right_after_a_request_has_logged_it` fails if only the process omits the call. [0891](0891-a-token-in-another-spelling.md) hides more spellings.

**Cost.** A stop takes up to a second longer if the keeper of the copies is silent. An id that has `fs_` and 40 hex digits is hidden too.
