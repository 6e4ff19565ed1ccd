# `status` called a lost patched matrix stored

**Found by** an independent check of matrices. Load cases were refused while `status` said stored, or even pinned.

**Cause.** A patched matrix counted as kept by any use that listed its last patch, although a later job lets go of the patches that it overwrites. And the coordinator's look for gaps left patches out.

**Fix.** A use counts only if it lists all the patches. The look takes in the patches that are caches, and marks those that the live workers cannot read.

**Tests.** The two `APatchedMatrixIsNotShownAs…` in `matrices_test.cpp`. **Cost.** One inventory for each cached patch, after each change of the workers.
