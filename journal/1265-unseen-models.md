# Ten families that nothing was tuned on

**Question.** Do nineteen in twenty unseen models stay compressed?

**Method.** Four seeds of each family at n of about 10,000, with default options on four local workers. Both versions got the same files, and numpy checked every x: no componentwise error was over 2e-15.
Four families are examples. Six were written in numpy, with triangles and exact integrals, by the author of the cures.

| family | 24f04b1d | now |
|---|---|---|
| `pipe-bend`, `inclusions` | 4, 4 | 4, 4 |
| `coating` | 2. Two sound models were **refused as singular** | 4 |
| `tunnel` | 3 | 4 |
| nested shells of a head; fins with Robin conditions; a comb of floating electrodes | 4, 4, 4 | 4, 4, 4 |
| acoustic inclusions; finite and boundary elements | 4, 4 | 4, 4 |
| a cable with two dielectrics | 2 | **2** |
| | 35 of 40 | **38 of 40** |

The set was easier than we meant: it has no penalties, and the old version failed only five.

**The cable.** Both the tractions and the displacements of its interface were [crowded](1261-scales-from-a-matching.md), and one pass showed only the tractions. A second look now follows, and five
cables of that kind were then solved at n = 5,000. That came after the count above, which stands.
