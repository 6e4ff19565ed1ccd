# First come, first served, with two places a user

**Problem.** The compressed day on 64 machines verified all 30 jobs in 2,458 s, but a light user's job waited behind up to four of a busy user's, where two are
allowed, and the slowest job took 2,253 s. [docs/queue.md](../docs/queue.md#whose-turn-it-is) has the rules that replaced turns between users.
