# An independent check of the fixes for losses, wrong answers and leaks

Each rule was tried with other inputs than those that had shown its bug. Files and verdicts were compared with e786603f. All ran on local clusters, but for models and the seventeenth `unshare`, which ran in the simulated world.

| area | tried | found |
|---|---|---|
| flushed rows | 1,900 rows of 2,400, a restart of every worker, then a larger run and another job on short disks | nothing; both waited, and the first run was solved |
| weak caches | one matrix on disks of 42 MB, and three replaced | nothing; the count fell to one. No cache became weak, so that figure was not tried |
| founding | one and three voters that died with workers which were then removed; a second power cut | **one stale voter vouched, and an id gave a second result:** [3203](3203-one-stale-voter-vouched.md). Fixed |
| forced recovery | six orders of a revoked admin, a user with the key, an import, and the loss of all voters after it | nothing |
| stand-ins | s, d, c and z beyond a quota: `?getrs` on copies and transposed, `?gecon`, `?getri` | no x without the gate. numpy's `solve` raises `SystemError` there |
| scales | 32 jobs with overstated sizes | all are refused; 24 used to get an x |
| rounding | 221 systems, and 34 in five forms each | see below |
| tables | 75 files | see below |
| models, `unshare` | six histories of processors; 24 `unshare`s over three jobs on full disks | nothing |

**Rounding.** At the first fix, the systems whose x was over a tenth off fell from 46 to 21, and those without a warning from 38 to 4.
- Beams in three digits had been refused, and were now wrong in silence. They warn.
- Pascal's matrix of order 10 was refused as a print. The remedy that this check proposed, to ask for two last zeros, let a beam in four digits through, 228% off and in silence. It warns.
- A short patch as CSV was no longer refused. It is again.
- Left: loads in two digits count as typed, and gave an x 19 times off in silence at a condition of 3·10⁴, as before. Random arrays with four digits are refused from n = 50 or 300, as their text was, though rounding moved x by under 1%.

**Tables.** Node numbers in a later column were still solved as loads. Six or more whole numbers that all differ, beside a column with fractions, are now refused in the first sixteen columns.
Still read in silence: node numbers that repeat in blocks or irregularly, or stand on the last line; a named index of fractions; and a file's only vector as b, even if it is named `x`.
A line whose label begins with `% ` or `# ` is dropped as a comment. Two lines whose labels are a bare `"` are one record, as RFC 4180 has it, and used to be refused.
Both are now refused. A doubled mark is a sure comment.

**Tests that became weaker.** Floating bodies in three decimals, with half their rows or less rounded, or cut before a change of units, had to be refused and now need only a warning. One cut boundary-element body is an expected failure.
