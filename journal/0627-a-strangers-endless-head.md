# Bug 27: a stranger's endless head killed any worker

Found by the review of 0cc5034.

**How it showed.** Without a token, a head of 8 MiB of empty fields was answered with 200 and cost 160 MB. A body that trickled kept it alive, and eight such connections killed a worker of 1 GB.

**Cause.** We relied on Beast's limit of 8 KiB, which counts only what one read leaves unparsed. The parsed fields then lived until the body had been discarded, which had no deadline.

**Fix.** The server reads the whole head into its own buffer of 8 KiB before any of it is parsed. It keeps six values and frees the fields at once, since even 8 KiB of them take 160 KB on each of 2,048 connections.
A URL's segments and parameters had the same weight, and are now at most 32 each. A stranger's body is discarded for 10 s in all, in pieces of 16 KiB.

**Tests,** in `test_abuse.py`: `test_a_head_is_bounded_however_its_reads_fall`, `test_a_strangers_body_is_discarded_for_a_short_time_only`, and `test_strangers_costliest_heads_in_a_crowd_fit_a_small_worker`, which runs under a memory cap.

**Cost.** A client without a good token that takes over 10 s to send its body may see the connection break in place of the 401.

## What an independent attack found

The head held, and so did lengths beyond 2⁶³. But there was a sibling in the handshake, at every port. OpenSSL makes room for the size that a hello claims as soon as it has read its first four bytes,
so our bound on what is read came too late. 2,000 strangers who sent 13 bytes each cost a worker 334 MB at one port.

A hello that is not whole in its first record is now refused, and its room is freed at once. A list of certificates may claim 16 KiB.

**Test.** `test_a_hello_that_says_it_is_large_gets_no_room`. **Cost.** A tool that splits a hello over several TLS records is refused. Splitting it over packets does no harm.

A second look found no honest hello refused: up to 5 KB, in packets of a few bytes, and sent again for another key share.
