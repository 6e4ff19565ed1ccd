# An audit that knows only the promises

**The problem.** Tests written with the code share its blind spots. The audit was written from the promises, the
command line and the API alone, and judges a record of what clients saw.

**Rules, not a linearizability search.** A job's life is a short one-way path: acknowledged, ended, deleted. So each
promise is a rule about pairs of calls ("started after that one ended"), which is quick and names the two calls at
fault. A command that timed out counts as one that may take effect at any later time.

**Recipes, not matrices.** The history holds a family, n, a seed and a digest, and the checker generates the matrix
again. A storm of 270 s left 348 kB of history and 474 kB of answers.

**The componentwise error too.** An x of the dam whose smaller half is off by one part in 10,000 is a test of the
checker, since the displacements are ten orders below the tractions and the normwise bound hardly sees them.

## Wrong guesses
- *That a status would show "publishing".* It never did, even at round trips of 300 ms, where x reached the disks
  1.6 s before the job was seen solved. The tests now strike when x's segment appears on a disk.
- *That the users' own polling would catch a job as it ends.* The fault that freezes the coordinator then fired
  0 times in four storms. With the injector polling for itself it fired 11 times in the next three.
- *That a few flipped bits would be felt.* With 1 or 500 flips in a worker's memory the dam was solved at the first
  attempt, so the test showed nothing. It now flips a bit in every page of entries of a random matrix, and fails
  unless the job needed another attempt or a recovery.
- *That a wipe right after the acknowledgement would expose a missing second copy.* Parity can hide that from any
  client, so one test kills all workers at the acknowledgement and looks for the rows in each site's files.
- *That freezing a client is harmless.* When the shell that had started the tests ended, the kernel sent SIGHUP to the
  frozen client. Each command now has a session of its own.
- *That `farsolve cluster` could choose the workers to read through.* It still called a killed worker live after 5 s,
  and the final phase blamed the service for that worker's silence. It now reads through all but those left down.

## What it found
Eight uploads at once, on disks with room for about three, all waited for space for four minutes and none was
acknowledged, though each alone was solved in seconds.
