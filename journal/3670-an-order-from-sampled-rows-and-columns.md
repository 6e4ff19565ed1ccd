# The order for coding comes from 384 rows and 384 columns

**The problem.** A tile is a thin product only if its rows are neighbours and its columns are neighbours. In a mesher's numbering they are not, and the sender knows no coordinates. Our Python prototype made a point for each column from the signed square roots of 384 sampled rows, and cut the points by two means. The product needs that without BLAS, for any scales, and in a few seconds.

**The method.** All figures here are bits for a real number, at n = 100,000, with the prototype's tile coder. They are means over the tiles that hold the same 200 random entries under every order, or 100 where stated. Another order puts other neighbours into those tiles, so one matrix's figure moves by about 0.7 bits for no reason, and only the mean of the eight counts.

| order | dam | bridge | hollow-section | shell-roof | cracks | pile | layers | valley | mean |
|---|---|---|---|---|---|---|---|---|---|
| the prototype's | 16.6 | 26.0 | 24.4 | 22.5 | 22.1 | 12.0 | 9.9 | 19.5 | 19.1 |
| ours, with square roots, zeros as small entries | 18.0 | 25.3 | 24.4 | 22.0 | 24.2 | 12.2 | 10.7 | 20.3 | 19.6 |
| zeros set apart | 16.5 | 24.2 | 24.0 | 21.8 | 23.0 | 11.5 | 10.3 | 19.5 | 18.8 |
| and the power 0.15, with outliers bounded | 15.4 | 24.7 | 20.5 | 18.5 | 18.0 | 10.7 | 9.7 | 18.8 | 17.0 |
| and one step of Lloyd's | 15.3 | 21.5 | 19.6 | 18.8 | 18.1 | 10.8 | 9.4 | 18.6 | 16.5 |
| or four steps | 15.0 | 21.5 | 21.0 | 17.9 | 17.1 | 10.3 | 9.5 | 18.6 | 16.4 |

We take two steps, which I did not measure in this series. [The codec's page](../docs/codec.md#whole-matrices) has the result at full size.

- **The power mattered most,** and I had taken the square root as given. On 100 tiles the powers 0.8, 0.5, 0.25, 0.15, 0.08 and 0.03 gave 24.2, 19.4, 17.3, 17.4, 17.7 and 18.0. With a large power a few near samples decide a point, though a tile's rank comes from the far field. Without the signs, 0.15 gave 18.0.
- **Exact zeros** were meant for regions, and the prototype used them only if a quarter of the entries were zero. They also help the dam, which has one region: the kernel is exactly zero within a plane, and so they tell its faces apart.
- **Scales go in the logarithm,** as a mean for each sample and a mean for each point. So factors of 2⁴⁵⁰ on rows and columns change nothing. A test with penalties of 10²⁰ on the diagonal then failed: one entry shrank all the other coordinates of its point. Now no entry counts as more than 2⁶ times the usual. The bound 2¹⁴ gave the same bits.

**What gained nothing,** on 100 tiles, against 17.4: 96 runs of columns for 32 (17.4), and cuts as uneven as one in ten (17.3). Half the samples gave 17.5 in 60% of the time; I kept them all, since the seconds are nothing beside an upload. With square roots, a third of the samples cost 1.1 bits. Prefetching the points saved no time. Aligning them, in huge pages, saved a quarter.

**Columns are dear in a file by rows.** 384 scattered columns touch most of its pages. So they lie in 32 runs of 512, twelve in each: 7% of a row at n = 250,000. The runs are chosen along the columns' order, so that every large region has some. A region with under 3% of the columns may get none. Its rows then stay in the user's order, but its block is a thousandth of A.

**Programs that compute whole rows** have no cheap columns at all. Giving the rows the columns' order costs about a bit where both are numbered alike (dam: 15.7 for 14.8), and is ruinous where they are not (pile: 27.9 for 12.9). So it is done only if the diagonal stands out in most sampled rows. Our elastic examples can now compute any block instead.

**A pipe** orders within the rows that it holds, from an eighth of them and at least 64. That still costs about as much as the coding. In a good numbering it gains 3 to 5 bits over the user's order, so a sender that is short of cores may do without it.

**Left.** For `antennas`, whose entries repeat along diagonals, the user's own order is better: 0.8 bits against 1.9. Nothing compares the two orders yet.
