# A session kept a view of its plan

**Found by** reading, while adding a hold point.

**Cause.** A low-rank session's log held a view of the job's id in the request that had prepared it. That request was long freed when the session logged why its epoch could not go on.

**Fix.** The session owns the id. It costs nothing.

**Test.** None of its own. The kills inside a pass ([2256](2256-three-tests-of-jobs-had-been-weakened.md)) find their hold by that id.
