# A living program lost its matrix to an outage or its quota of jobs

**Found by** an independent check of held factors; the quota was known from 1740. With `keep = 12s`, 20 s without the voters, or an open upload under `--max-jobs 1`, made every later solve fail.

**Cause.** A pin ended by the clock, its end erased the matrix, and a renewal was a load case.

**Fix.** Three rules.

- A renewal is `POST /v1/jobs/{id}/pin`, which changes `Job.pin` and makes no job. It goes on record with the shares, so it outlives the voters.
- The pin of a program is `held`. When it lapses, `tenure_of` makes the matrix a cache with no end. The next renewal first holds it, within the quota, and then restores its parity.
- The coordinator writes `served-at` every 1.7 s. `tenure_of` counts no time more than 5 s past that, and after a longer gap `note_service` adds the gap to every pin before it writes again. A leap of the clock looks like an outage, and so ends no pin either.

A timed `--keep` that no program holds still leaves the disks at its end, as its user asked.

**Tests.** `test_pins.py`, and in `matrices_test.cpp` `AnOutageRunsNoPinDown` and `AProgramsLapsedPinIsACacheThatGetsItsParityBackWithTheNext`.

**Cost.** One small write to the voters every 1.7 s, and one request with a record for each factorisation. A crashed program's matrix stays until the room is needed.
If every voter's disk is lost, so is `served-at`, and that one outage counts against the pins that no program holds.
