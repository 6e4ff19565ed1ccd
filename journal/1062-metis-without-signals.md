# METIS without signals

METIS reports an error by raising SIGTERM or SIGABRT, and installs handlers that jump back to its entry. We had already replaced `gk_sigtrap` by an empty function, and the program exports ours, so the reported crash
on SIGTERM was one of METIS alone. But without its handlers every error of METIS, such as a failed allocation, ended the coordinator.

A child process would have isolated it, at the price of forking a worker of several GB. Instead `gk_errexit` is ours too, and takes METIS's own jump with no signal. METIS then frees its memory and returns a code,
and the unknowns keep their given order, which may compress less but is as right.

The tests raise SIGTERM at each of METIS's allocations, and fail each of them in turn.
