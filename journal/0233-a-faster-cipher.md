# A faster cipher, and where the rest of security's cost goes

**Problem.** Security cost about 10% ([0232](0232-what-security-costs.md)), and we suspected that much of it was not the cipher.

**The profile.** `bench/run solve -n 10000 --precision fp64` at e94574d, on a Xeon. Percent of all samples, of every process, that fell on event loops:

| | % | what we did |
|---|---|---|
| libcrypto; two thirds of it in one page of code, which we take for AES-GCM | 8.1 | see below |
| `memmove`, ours and OpenSSL's | 4.4 | nothing. OpenSSL copies each byte into its record and out again, at both ends. Reading ahead would save one copy of four, but a connection would hold a large buffer |
| the rest of libc, and libssl | 2.8 | nothing. `malloc` and `free` are 0.6, the price of idle connections without buffers |
| CRC-64, with security off too | 2.6 | kept. A record's tag covers the ciphertext, so it misses a core that encrypts wrongly, and a bit flipped in OpenSSL's plaintext |
| the bounds checks by reflection | about 0.05 | nothing |

So the guess was wrong: the cipher is the largest piece, and the bounds checks cost nothing. System calls were already one to eight records, and the earlier profile found no more time in the kernel.

**Options.** GB/s for records of 16 KiB, in three alternating runs on the same busy Xeon:

| | |
|---|---|
| OpenSSL 3.0 | 5.2, 3.4, 3.3 |
| ipsec-mb 1.3, with AVX2 | 5.3, 6.8, 4.1 |
| **ipsec-mb 1.3, with AVX-512 and vector AES** | 16.4, 16.9, 9.7 |

Debian 12 has no later OpenSSL. We give OpenSSL ipsec-mb's cipher as a provider, so the handshake, the records and their nonces remain OpenSSL's, and the wire is unchanged.
It lives in a library context of its own, where gRPC cannot pick it up. etcd's ports do without it, since TLS 1.2 asks more of a cipher. A test compares it with OpenSSL's at every size of record.

| on the Xeon, alternating | OpenSSL's | ipsec-mb's |
|---|---|---|
| `transport_bench loopback`, CPU-s per GB, payloads of 1 MiB (0.76, 0.67, 0.89 in the clear) | 1.67, 1.88, 2.26 | 1.21, 1.48, 0.77 |
| the same, 16 MiB (1.12, 0.85, 1.18 in the clear) | 2.47, 1.80, 2.20 | 1.39, 1.28, 1.50 |
| the job above: CPU-s of cryptography on all loops | 11.2, 10.4, 11.3 | 6.3, 7.0, 7.4 |
| CPU ms for a new connection, median of twelve | 2.1 | 2.5 |
| KiB for an idle connection, both ends | 73 | 78 |

**Its price** is those last two rows, a library of 13 MB, and 200 lines of ours between two cryptographic libraries. We did not find out why a handshake costs more.

**What failed.** We assumed that the quiet machines of the [comparison](1140-cases-that-were-not-timed-again.md#security-on-and-off) had AVX-512, and did not look first. They had none, so round 4 ran OpenSSL's cipher, and
`transport_bench` there gave 1.46 to 1.51 CPU-s per GB without the library and 1.43 to 1.57 with it. By medians, security cost 11 to 13% of the upload, 13% of `dam` and 3% of FP64. Single pairs of
solves ranged from 1 to 18%, so three runs cannot tell 7% from 13%. The aim stays missed on such processors. They do have vector AES, of half the width, so a library that uses that is the next thing to measure.
