# Examples with real meshes, since imitations failed in other ways

**Problem.** Eight of 36 unseen boundary-element models went dense. Remedies that were tuned on algebraic variants of `dam` rescued one of three real failures.

**Decision.** One assembler, `src/examples/models`, in which an element's displacement and traction are linear functions of the unknowns. Supports, interfaces, springs,
rigid footings and finite elements are then a few lines each, and the seed draws the mesh and the numbering.

| option | why not |
|---|---|
| more variants of `dam` | they keep its scales and its diagonal, and those were what failed |
| the families in `catalogue()` | the simulation draws from it, so every seed's scenario would change. They also need 1,000 unknowns |
| three rows at a time, as `dam` makes them | numbering by component parts an element's rows |

**Speed,** CPU time on one core of a loaded machine: `valley-top` at 105,000 takes 6.5 ns an entry, so a 256th of its rows takes 0.3 s. `hollow-section` at 250,000 takes 4.8 ns, and `raft` 2.5.

**What they showed** with the method of that day, by the sequential reference at n = 8,000, four seeds each:

| | converged | passes | cause |
|---|---|---|---|
| `hollow-section`, `cracks` | 4, 4 | 5 to 7 | |
| `raft`, `slit` | 4, 4 | 9 to 13; 8 to 22 | soft motions; nearly equal rows |
| `layers` | 3 | 5 to 6 | [scales](1261-scales-from-a-matching.md) |
| `footings` | 0 | | scales |
| `penalty-ties`, `contact-springs` | 0, 2 | 13 to 14 | [ties](1262-ties.md) |

Our guess was that thin walls on graded meshes would fail. They never did. `pipe-bend`, `coating`, `inclusions` and `tunnel` were [held out](1265-unseen-models.md).

**A bug.** In a corner of the valley, a triangle had all three nodes on the rim. So the bed and the surface shared an element, and the quadrature never ended. Diagonals now point to the corners.
