# A commit that comes before all its senders

**Found by** a tester of the clients.

**How it showed.** A run uploaded all its rows, without `--stay`, and was given up. The next run started `commit` two seconds before its `--stay` senders. It got the first run's x with exit 0, and only the senders got exit 4.

**Cause.** The service learns that senders stay when the first of them opens the job. Since [0617](0617-input-that-changes.md) that was only after it had read its whole share.

**What is mended.** A sender [opens the job first](0750-a-job-too-large-was-read-first.md).

**What cannot be.** If the commit still comes before every sender, the service has seen a finished upload and then a commit: the very requests of an honest run, as in [0612](0612-a-commit-says-which-numbers-it-means.md).
docs/client.md offered `--stay` as a way out without saying so, and now says so. A new id is always safe.
