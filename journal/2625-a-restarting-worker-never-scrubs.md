# A worker that keeps restarting never scrubs

**Found by** reading. `scrub()` rests for 300 s before each pass, the first too, so a worker that never runs for so long finds no rot in pieces that nobody reads.

**Open, and not tried.** A start could mark a pass as due, and the next start then skip the rest. The expected failure is in `trim_test.cpp`.
