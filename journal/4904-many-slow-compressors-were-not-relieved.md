# Many slow compressors were not relieved

**Found by** a run of twice the peak on 64 machines, six of which shared their cores with voters. One strip was worked on for 123 s, where the median took 0.5, and compressing took 381 s.

**Cause.** A twin was told to compress a late strip only once seven compressors in eight were done. With more than an eighth of them slow, or waiting for slow readers, that came only when the slow ones ended by themselves.
We read this from the code. That run's logs do not say when its twins began.

**Fix.** A strip is also late after three times as long as half of the compressors took.

**Test.** `CompressionFaults.ASiteOfSlowCompressorsIsRelieved` slows two workers of eight, and fails on all its seeds without the rule.

**Still open.** A slow reader whose twin is cut off or as slow is waited for, and so is a strip whose two holders are both slow.
