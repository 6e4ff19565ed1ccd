# A joint call spun on the loop

**Found** by the simulation's crowd of load cases, whose seed 18 never ended.

**Cause.** A search that is cancelled leaves its expired request in the list of a joint call. The next caller counted it, so its wait for the others returned at once, while its loop went on because one search was still missing. It never yielded. A real coordinator would have stood still for as long as the last call took, and the simulation's clock never moves then.

**Fix.** Expired requests are removed before each wait.

**Test.** `Simulation.KeepsEveryPromiseInACrowdOfSmallJobsAndLoadCases` met it at that seed. No test forces it.
