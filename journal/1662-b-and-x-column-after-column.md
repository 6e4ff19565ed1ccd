# b and x, column after column

**Problem.** After the helpers of a hundred load cases had ended, the coordinator alone was busy for 11.6 s. With five hundred it wrote 5.7 GB to its disk, read 3.4, and had taken in two of 52 solved batches when we stopped the job.

**Causes.** It kept b row after row, as the store does, in memory that is paged to disk. So each batch of two columns changed every page of the gigabyte.
And once a minute's work was unsaved, it saved the batches with their parity through its own link, seconds before the workers stored all of x.

| option | |
|---|---|
| gather several batches before placing them | Every wave still writes every page |
| leave x with the helpers | The digest of x is sequential, and a lost helper would lose its batch |
| **keep the columns whole, and turn a block when the store needs it** | chosen. Each page is written once for b and once for x. Saved batches keep their format |

When no batch is left to deal, saving is put off by one more of its intervals, which is a twentieth of `max_lost_work_s`.

A load case that has a certificate is also no longer charged memory for the probe, so eight of them search at once at the full size, where two did.
