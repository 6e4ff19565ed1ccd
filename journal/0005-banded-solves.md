# Triangular solves in a few bands

[Journal 0170](0170-slabs.md) has since made the bands fewer.

**Problem.** Solving step by step costs n/d wide-area hops for each triangle: by calculation 5 s a solve at n = 32,000,
and refinement with the condition estimate needs five to ten solves.

**Options.**
- Gather L and U in one site. No hops, but three quarters of the matrix crosses the WAN again, into a quarter of the memory.
- Let the coordinator drive each band: two round trips a band.
- Have every worker call the band's owner with its partial sums, and get the band's unknowns as the reply: one round trip.

**Choice.** The last; the others were not built. With 2√W bands, an owner's diagonal block is a quarter of its share.
The same sweep serves both triangles and their adjoints, and the factors stay where they lie. The condition estimate runs beside
refinement, since both mostly wait.

| measured, seconds | bands | gathering | one solve |
|---|---|---|---|
| one machine, 16 workers, n = 32,000 | 8 | 0.5–0.7 | 0.6–1.3 |
| 16 machines, n = 32,000 | 8 | 1.3–2.1 | 0.6–1.1 |
| 64 machines, n = 64,000 | 16 | 0.6–1.1 | 1.3–3.2 |

Gathering adds 9% of the matrix to the WAN's bytes on 16 workers. It could overlap the factorisation.

**New load cases.** Once FP32 made the first solve short, a new right-hand side on `random` at n = 32,000 took 11.5 s of the first
solve's 34.9, where a quarter is allowed. It needs eight passes either way, so each had to get cheaper. It now inherits the earlier job's
condition estimate and proof of regularity, and FP32 uses half as many bands, up to 8,192 rows each. A solve fell to 0.45 s, gathering
rose to 1.2 s, and the job took 9.9 and 10.1 s after a first solve of 39.4 (a loaded machine). Keeping the gathered blocks and the scaling
between jobs would save another 1.5 s.
