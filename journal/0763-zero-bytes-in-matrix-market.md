# Zero bytes in a Matrix Market file were read as spaces

**Found by** a tester of the clients.

**How it showed.** A file whose last bytes were zeros, as a crash leaves them, was accepted with its last number cut short: 1.5 for 1.5e-9.

**Cause.** The command line took every byte up to the space for a separator.

**Fix.** Only white space separates. Python refused such a file already. **Cost:** none.

**Test.** `MatrixMarket.AFileWhoseTailACrashHasZeroedIsRefused`.

**Attacked** by a tester: it held on a real cluster.
