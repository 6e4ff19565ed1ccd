# Parsed documents are in no pool (open)

**How it shows.** A user opens one upload over many connections, each with 0.8 MB of JSON that is mostly an unused list. A worker of 1 GiB is killed.

**Cause.** Parsed, such a document takes 17 MB, and is kept until its request ends. `Api::read_document` charges only the text, and only until it is parsed.

**Test.** `test_padded_documents_in_a_crowd_fit_a_small_worker` is expected to fail: 64 connections make the worker grow by over 400 MiB.
