# A first hour with the product

We went through the README and the guides without reading the source, as an engineer and then as an operator, on real local clusters: the demo,
pip and about 40 calls beside `scipy.linalg.solve`, files from gfortran, h5py, hdf5storage and SciPy, a complex system, the dashboard in Chromium,
users, `init` on five loopback hosts, the package's contents, a rolling restart of six nodes under a job, Prometheus, the doctor, and every
command of the interface, in a folder whose path had over 190 characters and a space. We met no wrong answer. What went wrong lay between features.

| found | why no test saw it | now |
|---|---|---|
| After `sudo farsolve local up`, the caller could not read `client.toml`, which had become secret when it gained a token | tests run as root, and blocks that need root are not run | it belongs to `$SUDO_UID` |
| One NaN, from a user with `--max-jobs 1`, refused their next job as over the quota. The dead upload would have stayed for an hour | bad input and quotas were tested apart | see below |
| `user add bob -o ann.toml` replaced Ann's only token. With `client.toml` it would have been the admin's | | refused |
| `solve A.npy b.npy -o A.npy` replaced the matrix | only HDF5 files were guarded | refused |
| Adding a host with `init` undid edits to a worker's file, such as its `threads` | | each node keeps its own settings |
| No page listed the settings | | [settings.md](../docs/settings.md), tested against what `init` writes |
| `estimate 0` printed a number of 309 digits; a mistyped command was "A subcommand is required"; there was no `--version` | | mended |
| `help(farsolve.solve)` began with a screen of numpy's type aliases | the reference leaves types out | annotations are lazy |

## The dead upload

| option | against it |
|---|---|
| read all of A before the upload | a second pass over hundreds of GB, and an iterator has only one |
| do not count uploads in a quota | they hold the disk that the quota is for |
| keep it, and print how to delete it | a script gets a new id at each run, and nobody reads what it prints |
| delete it always | a deleted id is taken for good, so the corrected file could not use the id that its owner chose |
| **delete it if the client made the id up** | the parts that were sent are sent again. Long uploads should have an id anyway |

Outages, timeouts and Ctrl-C still keep the upload, and say how to go on.

## Left as it is

- `farsolve.solve` takes none of SciPy's keywords. With `assume_a="sym"` SciPy reads one triangle, so ignoring it could solve another system.
- A b of n × 1 and a b of n are different jobs, since x has b's shape. MATLAB and Matrix Market have only the first.
- The inventory has no settings by host. For unlike machines, one edits their files.
