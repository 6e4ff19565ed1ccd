# Files and groups, tried as a user

On four workers of a busy machine, once each.

| tried | outcome |
|---|---|
| one system as .npy, MAT v7, .npz, and Fortran records with CSV | the same job |
| 45 variants of a CSV of loads | 29 gave the same x, and 13 were refused with their cause. Three were read as other loads: two have other columns, and in one the last column has a heading and no numbers, and is left out without a word |
| a sparse b | only Matrix Market was read. Now SciPy's .npz, MAT-files before v7.3 and Python's sparse arrays are too. v7.3 is still refused, with advice |
| x in each form that is read | .npz and Fortran's records were missing, and are added |
| `wait`, `result`, `cancel` and `list` with `--group`; `list` by label, date and matrix | as documented |
| `delete --group` of 100 jobs | 2.7 s |
| the dashboard, in Chromium | shows the group, 99 of 100 solved, and the one without a result |
