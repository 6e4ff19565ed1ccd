# An attack on the seams

Tokens, TLS, quotas, the dashboard and the estimate were written side by side, each with tests of its own. This is what reading all routes
and then attacking a cluster of 4 workers found, as a stranger and as an ordinary user, at a108b20. The machine was busy, so times are rough.

## What broke

| request | what happened | now |
|---|---|---|
| a commit with `matrix_of`, while rivals begin the same id with another matrix and then with this one again | **a wrong answer**: solved with the rival's matrix, and shown with the name of its own. 1 of 50 solved jobs in a race on the cluster; 7 of 100 timings in simulation | 0 of 35, and 0 of 100 |
| a commit with `panel_width` 2^62 | **the cluster stopped for good**: acknowledged, and then another user's upload, the admin's `list` and the job's `delete` all failed with "the entry cannot be read" | taken as n |
| a quota of 10^18 bytes, as an admin might write "no limit" | the accounts could not be read again, so **no user could be removed** | refused |
| n = 1 with 2^20 right-hand sides (8 MiB) | 2,030 MB at the coordinator; 7,998 MB with 2^22. Admission counted four copies of b. A worker that dies of it hands the job to the next | 105 MB with 2^20 |
| a 16 MiB JSON string without its end, and no reading of the reply | the error quoted all of it, outside every pool: 1,861 MB after 30 connections, of 2,048 allowed. With 16 MiB of line ends: a reply of 134 MB, after 8.7 s on a thread that also serves the disk | refused unparsed |
| 1,500 different parts of 8 bytes, under a quota of 1 MB | 12 MB of disk, counted as 12 KB | cancelled |
| none | data folders were open to every account on the host, except under the Debian package's unit | closed |
| an admin's upload as `a/b`, where there is no user `a` | accepted, for whoever is given that name later | refused |

**The wrong answer.** The commit compared `matrix_of` only when it wrote, and took the matrix from an earlier reading. That reading can be a rival's when the
upload has no claim, since obtaining one reads the record again. The code knew, and relied on the later comparison. It now compares both.
The first two simulated tests passed on the old code: a rival that makes its two calls one after the other is too slow. The calls must overlap.

**The unreadable entries.** One change refused numbers above 2^54 when *reading* etcd, and the API had always taken any width. Neither was wrong alone.
The command line limits `--panel-width`, which is why no test saw it. Bounding the two fields would leave the trap for the next field, so jobs and accounts
are now parsed back before they are written (`control::encode`). That also covers text that is not UTF-8.

**The long errors.** Cutting the message to 8 KiB was the first fix, and not enough: the parser's copies left 1,045 MB after 30 requests and 1,136 MB after 120,
presumably in the arenas of the 8 threads. A scan before the parser now refuses any token over 4 KiB, which leaves 43 MB after 120.
From reading only: the replies of `list` and of the
stored parts gave back their permits before they were sent. They keep them now.

**A wrong test.** The test of long polls on every seat failed once, at a load of 200. Its log shows 46 s for opening the connections, so the first poll had had its
answer, after 30 s, and the test took that unread reply for an open connection. It now reads to the end, and also demands that the worker counted a displacement.

## What remains

- Eleven uploads that send nothing and are only begun again and again held all disk space, and another user waited until the trial ended after 40 s.
  Letting only parts keep a claim would cost the attacker one part every few minutes, so it is left to quotas, and security.md says so.
- 128 connections opened 5,421 uploads in 30 s. Another user's tiny solve took 8.5 s meanwhile, against 1.9 s before and 1.5 s after.

## What held

Lengths of 2^63 and 2^64 - 1; wrong JSON types; bytes that are not UTF-8 in paths; estimates for 56 extreme shapes; real and complex matrices of zeros, of 1.7e308 and
of 5e-324; padding a document to push `matrix_of` out of the audit log. Reading found no route with too low a level, no way from one user's id to another's bucket or factors,
no text that the dashboard turns into markup, and no gap in the checks of certificates. Those were not tried beyond the existing tests.
