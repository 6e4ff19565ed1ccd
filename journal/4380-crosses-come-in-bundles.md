# Crosses come in bundles

**The problem.** With no cap, the sender's eight cores bound the main job ([4210](4210-where-the-time-goes-from-coded-tiles.md)). The cross approximation was 18% of `sender_bench dam`, and more for complex tiles.
Each term computed one column and up to three rows, and each of those read all the vectors so far: 49 MB for a tile of 2 MB (calculated), at about the speed of the second cache.

| option | outcome |
|---|---|
| no rook's move | tried before: 0.1 to 1.0 bits more ([3600](3600-a-tile-is-factors-and-a-residual.md)) |
| keep the row that lost, as the next candidate | not built. It saves a third of the passes |
| **four terms at once** | three passes for four terms, and each load serves four multiply-adds |

A bundle computes the sample's four worst rows, and eliminates among them to find four columns. It computes those, and eliminates with complete pivoting to find four rows, and then computes those.
A pivot under a tenth of the bundle's first is left to a later bundle. While the residual is over 16 bits, the sample is judged only after whole bundles.

Bits a number, on 32 to 48 random tiles each:

| | `dam` | `bridge` | `layers` | `pile` | `helmholtz` | `tunnel` | `valley-top` |
|---|---|---|---|---|---|---|---|
| one at a time | 11.46 | 13.14 | 6.79 | 5.66 | 15.80 | 10.24 | 17.76 |
| one candidate where the last term was large, and pivots down to a hundredth | 11.54 | 13.20 | 6.94 | 5.74 | 15.80 | 10.39 | 17.25 |
| two such, and a tenth | 11.48 | 13.18 | 6.94 | 5.74 | 15.81 | 10.35 | 17.24 |
| **all from the sample, and a tenth** | 11.47 | 13.16 | 6.78 | 5.71 | 15.80 | 10.30 | 17.21 |

By itself this took 9 to 20% from encoding, measured against the same run's decoding, which had not changed. The passes fell from 1.4 times the prediction's kernel to 0.7.
**My wrong guess** was that bundles would need the old heuristic for their candidates. The simplest choice was the best.

What is left of it is the gathering of columns, a cache line for each number. At rank 64 that is as many lines as the tile has.
