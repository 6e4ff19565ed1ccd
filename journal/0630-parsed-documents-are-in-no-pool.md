# Parsed documents were in no pool

Found by the review of 0cc5034.

**How it showed.** A user opened one upload over many connections, each with 0.8 MB of JSON that was mostly an unused list. A worker of 1 GiB was killed.

**Cause.** Parsed, such a document takes 17 MB, and is kept until its request ends. `Api::read_document` charged only the text, and only until it was parsed.

**Fix.** Before it is parsed, a document takes the most that it can come to from a second pool, judged by its length and its commas, and keeps that until its
request ends, or has taken the few short fields that it needs. Documents of up to 4 KiB need neither pool, since the number of requests bounds them.

**Test.** `test_padded_documents_in_a_crowd_fit_a_small_worker`. The review's case holds.

**Cost.** A commit at n = 250,000 counts as 7 MB, so a worker serves four at a time, and two more of other users. The rest wait.

**Attacked** by a tester: by reading only, which found nothing.
