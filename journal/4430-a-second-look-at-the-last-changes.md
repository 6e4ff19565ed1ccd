# A second look at the last changes found one weakened refusal

It covered 186af844 to c208dcea, on four cores of an overloaded machine, so it says nothing of speed. Each x was checked with numpy.

**By reading.** Every changed test and auditor is as strict as it was, and the reworded promises say the same. A coarse product only shapes a correction: the reply cache, shared scans and joint calls all keep it apart from an exact one.
One path lost its test: the pause of a job that is crowded out for the fifth time, or while it runs alone.

**The refusal.** The new test for smooth row sums needed about a third of the neighbours to be alike, where the old one needed three quarters. Symmetric noise in a stiff spring is in the sums of both its ends, so we built floating networks of stiff pairs, with noise off the diagonal only.

| floating bodies that got an x | 186af844 | 8aabc21b | c208dcea |
|---|---|---|---|
| 12 with stiff pairs and that noise | 5 | 10 | 1 |
| 12 uniform grids in float32, then in other units | 12 | 12 | 12 |
| 432 others | 0 | 0 | 0 |

b6d60ed3 mended it. The rest is the first [known issue](../docs/known-issues.md).

**By use.**

| area | build | tried | found |
|---|---|---|---|
| contact springs | both | nine models of 1,000 to 4,500 unknowns, each in four orders | all 36 solved; 186af844 refused 18 |
| tables with coordinates | 8aabc21b | 24 | 19 refused. With one unknown a node, the headings `x (µm)`, `x [inch]`, `x/L`, `r,theta,phi` and `lon,lat,alt` pass as loads |
| ordinary tables | 8aabc21b | 35 | 7 refused, 5 of them newly: one load is equal over runs of 2 to 4 lines, as a mass in all directions is, and another is not. The message names `columns=` |
| `resume=True` | 8aabc21b | 12 senders killed, n = 4,200, on eight workers | every x right, and a new run took no old row. With two or three workers wiped, down or cut off, all rows were computed again, six times of six. We did not trace why |
| transposes, and files by columns | 8aabc21b | 68 coded jobs of 2,400 to 3,600 unknowns and 1 to 8 loads, 66 with kills or a cut site | every x right. Six ended on the dense method: five that did not compress, and a `tunnel` after three low-rank attempts |
| few loads in one batch | c208dcea | transposed `dam` 20,000: seven loads with a cut site, and eight with a killed coordinator | both right, in one attempt |

**The audit** ran once at c208dcea, with lowered thresholds and seven sends in eight coded: 17 faults in ten minutes, 4,008 calls, 225 acknowledged jobs and 243 answers.
Nothing was lost or wrong. `lost_work_s` was at most 7.8, with a budget of 15.
Its two alarms were one known issue: an id repeated with `--matrix-of` another job is exit 4, once one of the coded matrices is no longer stored. One of those ids had been sent with its own matrix.

**A wrong guess.** On `tunnel` with b = A times a random vector, the low-rank method estimated an error of 10⁻¹², where the dense one says 5·10⁻⁶ and warns. One unit in the last place of A moves that x by 2·10⁻⁷.
We expected it then to return an undetermined x. It does not: with `--entry-error 1e-8` both refuse, with the same figure. The estimate was as low at 186af844, and with the model's own load the two agree.
