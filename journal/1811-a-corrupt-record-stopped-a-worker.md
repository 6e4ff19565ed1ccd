# A corrupt record in etcd stopped a worker

**Found by** the fuzzer `etcd_records`, once in 1,400 runs at ac44e4f ([1141](1141-past-seeds-and-fuzzing.md)). Neither the input nor the assertion was kept.

**Not reproduced.** That target ran 9,000 random inputs, without sanitizers or guidance, on the code of [1804](1804-one-damaged-database-became-everybodys.md). None stopped at an assertion.
The control plane has been rewritten since ac44e4f. This does not prove that no such record exists.

A second try, once values had checksums ([2107](2107-values-in-etcd-had-no-checksum.md)), ran 468 random inputs in the same way. They changed 6,174 values, and none stopped a worker.
The target removes each checksum. Real damage to a value that has one is refused before any field is read.
