# The tournament on compressed tiles has one round, inside one node

**The dense method's tree** exists because a panel's rows lie on many machines: each proposes d rows, and proposals merge in pairs, within a site and then across
sites ([0355](0355-the-tournament.md)). A compressed block column is a few megabytes and lies whole on one worker. So three things differ.

- **A tile of rank r proposes r rows.** If the tile is X·Y, the rows that partial pivoting picks from X span all the others with modest weights. Its
  other d − r proposals would be rounding noise. A dense tile proposes all of its rows.
- **One round.** The diagonal tile and all proposals are a few thousand rows in one memory, and there is no message to save by merging in pairs. One partial
  pivoting over all of them has the better bound on growth, too: `tournament-trap`, which needs slices that each discard rows, is not sprung. As in the brief,
  the proposals are original rows, and every live row competes.
- **Displaced rows wait in one dense tile.** A diagonal row that loses changes places with a winner. In that winner's tiles it would add one to every rank
  of the strip, so it is kept apart until it wins, or until its new block's turn comes.

**Is it needed?** After the matching, `dam` and `bridge` take no winner from outside the diagonal tile. At n = 8,000, `thin-walled` takes 3, two joined zones 16, a
wire grid 200, and 100 constraints 243. With the winners fixed to the diagonal tile's rows, five tests fail: four of the tournament's own, and
the one with thin walls. All assert on the unrefined factors: max|P·S·Q − L·U|, max|L| and max|U|.

The multipliers are A21·A11⁻¹ ([0021](0021-block-lu-stability.md)), which pivoting does not bound by 1, and for a low-rank tile we report max|X|·max|Y|. That figure is about 1 for
smooth kernels, and was 122 for resonant wires.
