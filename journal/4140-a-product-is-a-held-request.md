# A product is a held request

**Problem.** An engineer who cannot hold A could not form tractions, test contact, or give `eigsh` its operator. The workers already multiply, to verify x.

**Options.**

| | for | against |
|---|---|---|
| a new kind of job | durable | a record, a queue and an acknowledgement for each of a loop's hundred products |
| an epoch of its own, without factors | survives the loss of the factors | a third way to start readers, with its own failover |
| a flag on the held solve: **chosen** | rights, quota, quorum, hosts, hedged passes and the referee of models are all there | a host serves only a matrix that has factors |

So the first product waits for what a first solve would: 13 to 17 s below, in which the host fetches and factors a resident. After a loss of the factors, a load case of zeros makes them again.

**No gate follows a product.** A solve survives a flipped bit in a sum, and a product would not. So the pass has one more column, the weighted sum of the others, and the host refuses results that do not add up to 2⁻⁴⁰ of their terms. It cannot see a wrong entry of A, which the store's checksums must.
A host of an earlier release would ignore the flag, and return A⁻¹X. So its reply must say that it has multiplied.

**Figures.** `dam`, on four one-core workers 25 to 40 ms apart, which shared four cores with the client and with builds (load 100 on 32 cores). Wall seconds, medians of three or five. All were residents. Each entry's error was under 2e-15 of its terms.

| n | first | Python, 1 column | transposed | 100 columns | the command, 1 column | a held solve | numpy, local |
|---|---|---|---|---|---|---|---|
| 1,000 | 0.42 | 0.11 | 0.11 | 0.12 | 0.34 | 0.11 | under 0.001 |
| 12,000, raw | 13 | 0.15 | 0.38 | 3.0 | 0.47 | 0.62 | 0.08 |
| 12,000, coded | 17 | 0.13 | 0.39 | 2.2 | 0.49 | 0.52 | 0.08 |

The floor is the round that confirms the quorum, and one reading of A.

With `resident_share = 0`, `dam` 9,000 stayed spread. From Python, once each, its first product took 0.6 s raw and 0.8 s coded, later ones 0.1 to 0.3 s, and 100 columns 0.9 and 1.0 s. After a restart of all workers, a product at n = 500 took 4 s, with its load case. Nothing larger was run.
