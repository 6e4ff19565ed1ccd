# Rows that come in order keep that order

**The problem.** A pipe, an iterator, a callback or one of several senders has only some rows, and the cut fixes every strip before the first slab. All of them travelled raw.

## What an order within a window gains

Bits a number at n = 250,000, from 160 random tiles each, so ± 1. The columns' order came from the first 512 rows. The rows were sorted by it within each window, and cut into strips of 512.

| rows held | `dam` | shuffled | `bridge` | `pile` |
|---|---|---|---|---|
| nothing is ordered | 18.5 | | 24.7 | 20.1 |
| **512: the rows stay as they are** | 16.2 | 24.2 | 19.8 | 22.1 |
| 1,536 | 14.6 | 24.1 | 20.8 | 20.4 |
| 3,072 | 13.7 | 24.3 | 20.3 | 20.6 |
| 512, with the columns' order from all rows | 15.1 | | 17.2 | 12.0 |
| any order, as from a file | 10.9 | 11.4 | 13.9 | 6.4 |

I had guessed that the window would matter most, since it parts x, y and z. Three times the memory gains a tenth on `dam` and nothing on the others, and triples what two senders share. So a strip is about 512 consecutive rows, and whole raw parts.

I had also expected each strip to need its own order of columns, and so a new format. That gave 16 bits, or 25 shuffled ([3670](3670-an-order-from-sampled-rows-and-columns.md)), which one order for all matches, without 1.2 CPU-s for each GB. **The format did not change.**

What matters is where the sampled rows lie. The top of `pile` sees one of its regions, and the other columns are zeros there. A sender with a file samples its whole share. One that has an eighth gains little by it: 16.2 against 16.9 for `dam`.

## The sender

It reads a strip while the last is coded, so it holds three: 3 GB at the full size. The first is read before the form is chosen, and an iterator's is kept for the raw parts if that is the choice.

`Blocks` can give any rows, and so goes as a file does. It is asked only for whole rows, as its documents had promised. A C callback could be too, but it must run inside the call that names it, long before b is known. So it goes as a pipe, at 17 bits and not 11.

**Measured** once, on four cores of a machine with a load of 120. Two pipes sent halves of `dam` 12,000 through one line of 300 Mbit/s, in 23.4 s with their probes, for 8.7 CPU-s. Its raw bytes need 30.7 s, and the 728 MB that were stored 19.4. So small a matrix gains little. The commit took 2.8 s, with one strip to code.
