# Coded matrices with skeleton rounds in the simulation

**Problem.** No campaign sends a matrix in slabs and then runs skeleton rounds on it, or does so on bad links. That is what a real model gets.

**Tried.** Forty seeds of `draw_rounds` and `draw_bad_links`, with most matrices coded. Two failed, and both times the auditor's replay was wrong, and not the service.

| seed | how it showed | cause | state |
|---|---|---|---|
| `antennas` | Every epoch ended with "a link follows on the last". We first took it for a bug of the rounds | The job made its blocks of the strips, and the replay knew no strips. The auditor's own failure was thrown into the sender's call | The replay now gets the cut |
| `hilbert` in FP64 | A panel did not follow from its history | The replay sketches whole rows, and a coded matrix's sketches are rounded otherwise. FP32 had hidden that. The seed passes without sketches, and still fails with slabs that have no factors | Open |

**Choice.** The campaign is not added yet. It needs a replay that sketches by tiles, as the workers do. To excuse such attempts would have weakened the coded campaign that we have.
