# A storm that failed by chance

**Problem.** The suite's storm demanded that half of its solved jobs had crossed sites, so that the faults had something to hit. On two cores it kept every promise and
failed, with 7 of 17. Another run had 29 of 50, and a long storm 245 of about 420.

**Cause.** The test, not the service. One job in five names no panel width, tiny ones cannot be dealt to several sites, and reused factors cross no link. That leaves about 58%, and
which jobs a storm reaches depends on timing. In the records that we had, all 628 jobs with a width, a matrix of their own and n of 32 or more had crossed, and 95 of 96 with n from 8 to 31.

**Options.**
- *Give more jobs a width, or lengthen the storm.* Either changes what the test does in order to pass it.
- **Split the claim.** Of the jobs that asked for all sites, nine in ten must get them (or all but one), and they must be a quarter of those solved. A test without a cluster pins the share
  that names a width. The draws are the same.

**The price.** An independent check found this stricter on the service, and weaker in the coverage that one storm guarantees: about 22% of its jobs, not 50%.
