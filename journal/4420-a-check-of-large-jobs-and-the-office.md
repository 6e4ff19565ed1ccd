# A check of large jobs and of the office found one stall

It ran from 186af844 to 3d873689, on four to nine workers that shared four cores of an overloaded machine. So it says nothing of speed. Each x was checked with numpy.

| area | tried | found |
|---|---|---|
| large coded jobs | 14 of `dam` 20,000 and `valley` 12,000, each with one fault: kills, pauses, wipes, a cut site or a power cut. Then three workers or a site were wiped, and x and a load case were fetched | nothing. One that lost slabs in its rounds began its attempt afresh |
| small coded jobs | 98 solves, load cases, transposes and patches, each with a fault | nothing |
| parity beside a crawling holder | all nodes killed at the acknowledgement; five minorities wiped, each from a copy of that moment | nothing |
| a second sender | six workers of eight wiped in seven phases, and A sent again in another layout and at another rate | nothing; the matrix's recorded size did not change, so the slabs may have been the same |
| the line's probe | five uploads of 1.1 GB, with a cap or a fault in their first second | nothing |
| callbacks, `Blocks`, `resume=True` | 20 uploads with a fault inside the function; 40 that went on in other shares and codings | nothing; rows that changed when asked for again were refused |
| `lu_factor(here=True)` | 100 factorisations, with ten fates of their files | each solve was refused, or right for the matrix that was factored |
| 750 stored jobs | a power cut, deletions, and three wipes of three workers in turn | nothing lost; `list` took 1 to 4 s, and each repair 84 to 175 s. During repair `cluster` counts up to 2.7 times the blocks that there are |
| short memory | four and five jobs at once, with `memory_mb = 420` | all took one attempt; a process reached 435 MB |
| an id after eviction | 10 ways to send, each repeated with a whole A in up to four | no false conflict |
| a proxy | refusals, cut and mute tunnels, caps, a power cut | **after the power cut the upload stood still** |

**The stall.** A worker may refuse a large body before it is sent, as while the voters start. The client then closes the connection, and opens it again for the next request.
Its old TLS session lasted until the next handshake, which did no harm without a proxy. With one, CONNECT came before that handshake, and so went encrypted, and to the old descriptor's number, which could be another connection's by then.
The proxy waited for a request, the worker answered its health checks, and the client allows such a worker five minutes. Now a closed connection keeps nothing.

**Left as they are.**

- A proxy that keeps a tunnel open and carries nothing gets those five minutes too.
- A matrix that several senders coded cannot always be sent again once it is evicted. Its order comes from a sample of the first sender's rows, and nothing records which those were, so no short search finds it again.
