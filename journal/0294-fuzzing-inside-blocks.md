# Fuzzing inside blocks, and ten true minutes

**Problem.** A block's digest keeps every other target from reaching a job's record or a snapshot's trailer, and nothing fuzzed the audit log's
files. The ten-minute runs had had 3.4 to 7 minutes of processor each.

**Options.** Calling the two decoders directly would be fast, but they are a `memcpy` and a protobuf parse: the danger is in what uses the
numbers afterwards. A fifth story would renumber the seeds of two targets. Chosen: `stored_blocks` forks from one busy cluster, puts forged blocks under
their true digests, and causes the fault that reads them. It makes about two runs a processor second. The audit log became a branch of `disk_files`, which costs no further program.

**Wrong guess.** The story of a recovery from snapshots restarted a worker at step 3. The new target asserts that it has something to forge, and there was no snapshot
in the store at that moment. The story now waits for four. Probes then showed tiles restored in 66 runs of a trial, and jobs recovered from records in 185.

**Findings** are in [the document](../docs/contributing.md#fuzzing-and-races). One needs no liar: nlohmann's parser takes a zero byte for the end of its input, and the log passed on the whole line. So
zeros after an entry, which a crash can leave, spoiled the reply to every query that selected that entry.

A record of an impossible shape is restored as a failed job. Treating it as unreadable was less code, but would have kept all other jobs from being recovered.

**Processor time.** At loads of 40 to 100, ten minutes of processor took 14 to 17 on the clock. `http_server` used only a fifth of a core, so it ran four times side by side.

**Not converged.** Seed 1 of `etcd_records` and `node_messages` found nothing in some minutes. Seed 2 of the first failed at run 31, and seed 3 of the second at run 20, and after that fix
at run 257. Their story had changed in between. At one run a second, ten minutes are a sample; these two deserve hours.
