# Nearly dependent rows and columns are mixed before they are compressed

**Problem.** A penalty of 1e6 makes two rows equal to six digits, and tiles keep three. Stiff springs between two bodies do that to columns, which no mixing of rows can cure.

**Decision.** The pass for each row's 20 largest entries brings them with all their digits. Rows that are parallel in those, or share spikes, form small sets, and Gram and Schmidt's process gives each set's weights. Columns are
treated alike, from the transposed lists. That needs no further pass, and a row's record has 240 bytes instead of 160.

| n = 5,000 to 8,000 | before | with ties | with a fine copy too |
|---|---|---|---|
| `slit`, passes | 8 to 22 | 5 to 7 | 2 |
| `contact-springs` | half fail | 15 to 19 | 2 to 3 |
| `penalty-ties` | all fail | 17 to 49 | 3 to 11 |

**Sound factors were not enough.** With ties, three steps of GCR on the tiled matrix gave eight digits for `penalty-ties`, and refinement still stalled. It minimised the residual of A, in which a
rough solve's error is magnified by the penalty. So the iteration now mixes its residuals as the rows were mixed. Without a fine copy it runs on the stored matrix, which also
gives soft regions the patience that they need. The part of the condition that the weights explain no longer counts towards the 1e11 from which FP64 must decide, up to 1e14.

**Wrong turns.** Nearly all came from lists that end.
- Rows first, then columns: the springs' rows are tied too, in one direction of three, and took the columns' place. Over half still failed.
- Columns first, in any three rows: a roller's columns then looked tied, and `penalty-ties` failed. Spikes are now left to the rows.
- Counting a missing entry as zero missed over a third of the columns' pairs once the entries had phases. Comparing only common entries joined everything into sets that were too large.
  An entry now counts as missing only if both lists could have shown it.
- In a Gaussian kernel, 20 entries say nothing of a row's norm, and the weights made the pivots 17 times worse. Flat rows are left alone.
- Columns whose mean is over a sixteenth of their largest counted as dense, and were hidden. In small models that hid the springs. It is an eighth now.

**What remains.** Penalties that tie meshes whose nodes do not match form chains, not small sets. All four of our trials failed.
