# The gate measures the norm

**Found by** reading, for the list of [what stayed unproved](4552-every-product-proves-what-it-has-used.md).

**How it showed.** With a remembered ‖A‖∞ that was 2⁴⁰ too large, a load case reported a backward error that much too small. Worse, a row whose scale was 2⁶⁰ too small passed for rounding noise: for A = I and b = (1, 1), the gate gave x = (1, 2) a componentwise error under ε.

**Cause.** The scales and norms come from surveys, some of which workers made as the slabs arrived. The proof showed only that all readers used the same ones.

**Fix.** The gate's first exact pass has a column of ones. R·|A|·1 gives ‖A‖∞, and a lower bound on each row of S, by which the guard for noise is now weighed. With stated or mended scales that bound is too weak, so a second column brings |S|·1.
The gate uses what it has measured, and compares nothing. So a false survey needs no remedy of its own, and no sound one can be refused.

| option | |
|---|---|
| Surveys state their content, as products do | Most are made on arrival and kept, so the asker would still trust a memory |
| Divide by ‖\|A\|\|x\|‖∞, which every pass gives | Free and safe, but the reported error would no longer be the promised one. It is kept as a floor under the divisor, so that sums which underflow refuse nothing |
| An extra pass, only where the guard decides | The reported error would stay unproved |
| Keep the measured norm in the certificate | That is a memory again |
| **A column of ones** | Chosen |

**Cost.** A job's first pass had that column already, for the look at the digits, and the two now share it. A load case with a certificate has one more column in one pass.
The kernel took 0.037 and 0.051 CPU-s a GB for one column, and 0.041 and 0.053 for two, on a tile in the cache. Decoding takes about 1.7. Four loads become five columns, at 0.13 and 0.15 in place of 0.10 and 0.13. At n = 250,000 the pass also sends 2 MB more to each reader, and gets 4 MB back in all.

**Tests.** `FalseSurvey.*`, and `Proofs.MeasureTheNormOfAWhateverTheWorkersRemember`. Two tests that counted a load case's columns now expect the ones.

**Left.** ‖S‖₁ enters the condition estimate, and would need an adjoint pass. The rule of 1% is still measured in the survey's scales of the rows, since a row's sum bounds its largest entry only within a factor of n.
