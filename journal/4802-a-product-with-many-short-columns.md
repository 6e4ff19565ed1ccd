# A product with many short columns

**Found** by a test that multiplied a matrix of order 1 by an X of 96 MB. All four workers of 450 MB were killed.

**Cause.** A request of 4 MiB had 524,288 columns, and the kernel keeps three sums for 16 rows of each: 270 MB. Only the body's bytes were counted.

**Fix.** A product takes at most 16,384 columns at a time, each lot with its own check. It first waits for its room in [the ledger](4800-one-ledger-of-memory.md). That adds passes only below order 32.

**Test.** `test_a_product_with_a_million_short_columns_kills_no_worker`, which loses every worker at 42adf2db.
