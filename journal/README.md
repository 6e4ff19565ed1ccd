# The journal

One file for each decision: the problem, the options with what they measured, the choice, and what failed. An entry describes the code of its
day, and its figures are of that day too. [The documents](../docs/README.md) describe the present. Entries before 0580 use [names that have since changed](0580-the-names-that-the-field-uses.md).
The numbers are names, and only roughly an order.

## Read these first

| to learn | read |
|---|---|
| what was planned, and what measurement overturned | [The starting design, and what became of it](0356-the-starting-design.md) |
| why the pivoting takes no shortcuts | [The tournament, and the rules that it must keep](0355-the-tournament.md) |
| why x can be trusted | [Refinement, the probe and the verdict](0022-answer.md) |
| why a checkpoint is so small | [The panel log holds only the winners' ids, and lives in etcd](0003-the-log-is-only-ids.md) |
| why rounding decides whether a recovery works | [A replay must agree to the last bit](0163-replays-to-the-last-bit.md) |
| how data outlives a minority of the workers | [Two copies, and one code across all workers](0040-store-code.md) |
| why all of a node runs on one loop | [One loop of fibers a node, behind seams](0001-architecture.md) |
| what that loop's simulation found | [The whole-cluster simulation](0080-simulation.md) |
| the one wrong answer, and how it was found | [An attack on the seams](0310-an-attack-on-the-seams.md) |
| what bounds the largest job | [The second run of 250,000](0192-the-second-250000.md) |

## The whole

- 0356 [The starting design, and what became of it](0356-the-starting-design.md)
- 0001 [One loop of fibers a node, behind seams](0001-architecture.md)
- 0002 [The baseline](0002-baseline.md)
- 0580 [Things take the names that their fields use](0580-the-names-that-the-field-uses.md)
- 0581 [Folders of about a dozen ideas, in an order that the build enforces](0581-folders-that-the-build-enforces.md)

## The factorisation

- 0355 [The tournament, and the rules that it must keep](0355-the-tournament.md)
- 0021 [The block form M = A21·A11⁻¹ is stable enough, and when to give up](0021-block-lu-stability.md)
- 0004 [Pieces are pulled, and multipliers flow down a chain](0004-pulled-pieces.md)
- 0211 [Rows across sites, against panels inside a site](0211-panels-inside-a-site.md)
- 0160 [Winners are retired ahead of the updates](0160-winners-ahead.md)
- 0161 [Pauses, and the path of a step](0161-pauses-and-the-path.md)
- 0560 [A dense attempt is laid out for pauses, if workers have been pausing](0560-a-layout-for-pauses.md)
- 0162 [Lending tiles to teammates](0162-loans.md)
- 0336 [The engine's parts](0336-the-engines-parts.md)
- 0006 [Moving tiles off slow workers](0006-moving-tiles.md)
- 0032 [A matrix that a smaller d rescues](0032-tournament-trap.md)
- 0142 [A matrix that exhausts the ladder](0142-end-of-the-ladder.md)
- 0460 [The low-rank LU runs on two rings of twins](0460-a-team-of-twins.md)
- 0495 [Twins against single holders, and the team's size](0495-twins-and-the-teams-size.md)

## The low-rank method's numerics

- 0470 [The tolerance, the floor and the tile](0470-tolerance-floor-and-tile.md)
- 0471 [Ordering from the entries alone, and hostile matrices](0471-ordering-and-the-sample.md)
- 0472 [The tournament on compressed tiles has one round, inside one node](0472-the-tournament-on-compressed-tiles.md)
- 0473 [Where the CPU time goes, and a shortcut that cost passes](0473-where-the-low-rank-cpu-time-goes.md)
- 0474 [16 bits against 32, sketches against gathering, and hmat-oss](0474-16-bits-sketches-and-hmat-oss.md)
- 0540 [The sample refuses only what it has evidence against](0540-what-the-sample-can-see.md)
- 0541 [An attempt is given up by its first pivots and by its ranks](0541-giving-up-by-pivots-and-ranks.md)
- 0542 [What `bridge` costs more than `dam`](0542-what-the-bridge-costs.md)

## The answer

- 0022 [Refinement, the probe and the verdict](0022-answer.md)
- 0430 [A floating body is refused by its measured residual and error](0430-measuring-the-residual-and-the-digits.md)
- 0431 [Rough factors use the same refinement, with a probe whose error is refined](0431-refining-with-rough-factors.md)
- 0480 [Rounding to zero only where an equation needs it](0480-zeros-only-where-an-equation-needs-them.md)
- 0485 [What users see of the low-rank method](0485-what-users-see-of-low-rank.md)
- 0005 [Triangular solves in a few bands](0005-banded-solves.md)
- 0170 [Fewer bands, cut into slabs](0170-slabs.md)
- 0171 [Loading, and the passes over the input](0171-loading-and-passes.md)
- 0172 [Leaving single precision early](0172-leaving-fp32-early.md)
- 0303 [A thousand right-hand sides: looked at, not changed](0303-many-right-hand-sides.md)
- 0420 [Right-hand sides are solved in place, in batches that fit the coordinator](0420-batches-that-fit.md)
- 0450 [A transposed system is an adapter, and its sums are fetched](0450-transposed-systems.md)
- 0250 [Complex systems through the same engine](0250-complex-systems.md)
- 0461 [A pass goes to each worker directly, and asks the other copy of a late part](0461-a-pass-asks-the-other-copy.md)
- 0550 [Helpers refine batches side by side, and their products share one read of A](0550-helpers-and-shared-reads.md)

## Kernels

- 0020 [Recursive elimination on GEMM, and one thread](0020-kernels.md)
- 0100 [Which library multiplies FP32 matrices](0100-fp32-library.md) (superseded by 0180)
- 0101 [Trailing updates in split bf16](0101-split-bf16.md)
- 0102 [The shape of FP64 updates, and the speed of loading](0102-chunks-and-loading.md)
- 0180 [Our own AVX-512 products, without Strassen](0180-own-products.md)
- 0181 [Pivoting and multipliers on packed strips](0181-panel-on-strips.md)
- 0183 [One or two bf16 products instead of three](0183-fewer-bf16-products.md)
- 0251 [What a complex flop costs](0251-complex-speed.md)

## Recovery

- 0003 [The panel log holds only the winners' ids, and lives in etcd](0003-the-log-is-only-ids.md)
- 0163 [A replay must agree to the last bit](0163-replays-to-the-last-bit.md)
- 0300 [One rounding for an attempt](0300-one-rounding.md)
- 0082 [A budget for lost work that the store cannot meet](0082-snapshot-spiral.md)
- 0143 [The healthy rate of a job that waits for round trips](0143-the-healthy-rate.md)
- 0081 [When the coordinator reaches everyone, and they do not reach each other](0081-partial-cuts.md)
- 0151 [Six of 100,032 seeds that did not finish in time](0151-six-stalls.md)
- 0201 [A hang, a bystander, and an empty cluster that is not new](0201-three-gaps.md)
- 0214 [Faults that come faster than recoveries](0214-faults-faster-than-recoveries.md)
- 0301 [Why a replay took six minutes](0301-the-slow-replay.md)
- 0325 [A checkpoint that went back](0325-a-checkpoint-that-went-back.md)
- 0410 [A job that cannot go on is paused, and stays queued underneath](0410-a-job-that-cannot-go-on-is-paused.md)
- 0411 [A job is blamed for four coordinators lost in one phase, or seven in all](0411-blaming-a-job-for-its-coordinators.md)
- 0412 [A worker is left out from its second restart, which the roll call notices](0412-a-worker-that-keeps-restarting.md)
- 0462 [A low-rank epoch goes on without a lost worker](0462-going-on-without-a-worker.md)
- 0551 [A deputy keeps the iterates, and a transposed job goes on too](0551-a-deputy-keeps-the-iterates.md)

## Uploads and the store

- 0040 [Two copies, and one code across all workers](0040-store-code.md)
- 0041 [Telling a dead holder from a busy one](0041-store-silence.md)
- 0042 [An inventory without every fragment's digest](0042-store-inventory.md)
- 0400 [Parity is sized for all the workers](0400-parity-for-all-workers.md)
- 0500 [Solving before the acknowledgement](0500-solving-before-the-acknowledgement.md)
- 0501 [Three orders of an upload, and what the simulation found](0501-three-orders-of-an-upload.md)
- 0402 [Protection is derived from the job table](0402-protection-from-the-job-table.md)
- 0328 [A false all-clear from the wardens](0328-a-false-all-clear.md)
- 0342 [Who repairs, who collects, and the wardens' connections](0342-wardens-and-collectors.md)
- 0340 [Factors go with their matrix](0340-factors-go-with-their-matrix.md)
- 0337 [A failed sync stays failed](0337-a-failed-sync-stays-failed.md)
- 0060 [What binds an id to its data](0060-submission.md)
- 0130 [Uploads claim their disk space whole, and in order](0130-claims.md)
- 0421 [Load cases claim their room, and a verified x waits for the disks](0421-load-cases-claim-room.md)
- 0481 [Three holes that the fixes of 0411, 0420 and 0421 had opened](0481-full-disks-clocks-and-spills.md)
- 0131 [What an upload costs](0131-upload-cost.md)
- 0302 [A matrix that was not evicted, and turns for disk space](0302-caches-and-turns.md)
- 0345 [Uploads that hold room and send nothing](0345-empty-uploads.md)
- 0213 [Six uploads at once](0213-six-uploads-at-once.md)
- 0190 [Uploading while every worker pauses](0190-when-everyone-pauses.md)
- 0440 [Pieces of a part wait on two disks, and its home assembles it](0440-pieces-wait-on-two-disks.md)

## Voters and membership

- 0050 [Heartbeats are writes, and silence is counted by whoever watches](0050-heartbeats-without-leases.md)
- 0200 [Heartbeats leave etcd](0200-a-ring-of-hails.md)
- 0051 [A write that may be applied twice](0051-a-write-applied-twice.md)
- 0052 [Voters vouch for each other's disks](0052-old-and-empty-voters.md)
- 0482 [Two more places that counted only those who were there](0482-counting-voters-and-workers.md)
- 0061 [When a job's record goes into the store](0061-records.md)
- 0152 [Recovery hears every worker](0152-recovery-hears-everyone.md)
- 0062 [Telling a slow worker from a silent one, and showing `paused`](0062-failover-and-paused.md)
- 0132 [Refusing sooner without a quorum](0132-prompt-refusal.md)
- 0141 [One clock for the jobs' records](0141-clock-skew.md)

## The network

- 0327 [gRPC's resolver: a worker that spins, and a voter that stays out](0327-the-resolver.md)
- 0010 [Plain TCP between nodes, not gRPC](0010-tcp-against-grpc.md)
- 0011 [Bursts and cuts on long links](0011-tcp-on-long-links.md)
- 0182 [Where a byte's time goes: fresh pages and new connections](0182-pages-and-windows.md)

## The queue and its estimates

- 0110 [Several jobs at once](0110-several-jobs.md)
- 0111 [Two faults that the simulation found once jobs overlapped](0111-found-by-bursts.md)
- 0210 [One model for the workers, the grid, d and the estimates](0210-cost-model.md)
- 0215 [First come, first served, with two places a user](0215-two-places.md)
- 0422 [An overrun counts as work, and a narrow panel is widened](0422-overruns-and-narrow-panels.md)
- 0216 [A gauge under load](0216-a-gauge-under-load.md)
- 0212 [What the first days showed](0212-the-day.md)
- 0270 [An estimate from a rehearsal](0270-estimates.md)
- 0510 [Booked for low rank, and again if it goes dense](0510-booked-for-low-rank.md)
- 0511 [Uploads one after another](0511-uploads-one-after-another.md)
- 0512 [The day, refitted](0512-the-day-refitted.md)
- 0513 [Rows count only while their sender is there](0513-rows-count-while-their-sender-is-there.md)
- 0514 [Large matrices are compressed from sketches](0514-sketches-on-the-cluster.md)
- 0520 [A burst of six, and what the voters paid for it](0520-a-burst-of-six.md)
- 0521 [A lone client that fills its link](0521-a-lone-client.md)
- 0530 [Promises under load](0530-promises-under-load.md)
- 0531 [Room for parity, on demand](0531-room-for-parity-on-demand.md)
- 0532 [The day at 1 Gbit/s, and the refit](0532-the-day-at-one-gigabit.md)
- 0533 [Of a thousand workers, 64](0533-a-thousand-workers-choose-64.md)
- 0534 [Three jobs of each method on a worker](0534-three-of-each-method.md)
- 0590 [When the disks shrink under a deferred burst](0590-giving-up-room.md)

## Large clusters

- 0120 [What the first timings at n = 32,000 showed](0120-first-timings.md)
- 0350 [Earlier timings on one machine](0350-earlier-timings.md)
- 0351 [The timings of the finished system](0351-the-last-timings.md)
- 0191 [The first upload to 256 machines collapsed](0191-the-first-upload-to-256.md)
- 0192 [The second run of 250,000](0192-the-second-250000.md)
- 0202 [A thousand workers](0202-a-thousand-workers.md)
- 0203 [A crowd at the voters](0203-a-crowd-at-the-voters.md)
- 0205 [A thousand workers on 256 machines](0205-a-thousand-workers-on-machines.md)
- 0341 [A cluster that grows into a crowd](0341-growing-into-a-crowd.md)
- 0204 [Why a thousand processes collapsed](0204-why-a-thousand-processes-collapsed.md)

## Security

- 0230 [TLS between nodes](0230-tls-between-nodes.md)
- 0231 [A door before etcd, and a bound on strangers](0231-a-door-before-etcd.md)
- 0232 [What security costs](0232-what-security-costs.md)
- 0233 [A faster cipher, and where the rest of security's cost goes](0233-a-faster-cipher.md)
- 0240 [Tokens that cost no read, and outlive the voters](0240-tokens-without-a-read.md)
- 0241 [Ids with an owner, and quotas without a counter](0241-ids-and-quotas.md)
- 0242 [Floods that displace only themselves](0242-floods-displace-themselves.md)
- 0310 [An attack on the seams](0310-an-attack-on-the-seams.md)

## Clients and operations

- 0260 [The Python client](0260-the-python-client.md)
- 0271 [Reading other people's files](0271-file-formats.md)
- 0272 [What the doctor measures, and whom it blames](0272-doctor.md)
- 0280 [The dashboard](0280-the-dashboard.md)
- 0451 [A job's story is kept as the audit log is, and the coordinator reads memory and links](0451-a-jobs-story.md)
- 0452 [The progress bar shows time, and an upload is idle if it stores nothing](0452-progress-in-time.md)
- 0281 [Metrics and logs](0281-metrics-and-logs.md)
- 0292 [Versions of what nodes keep](0292-data-formats.md)
- 0293 [When the next node may go](0293-when-the-next-node-may-go.md)
- 0423 [Voters publish when their certificates expire](0423-renewing-keys.md)
- 0072 [The bundle](0072-bundle.md)
- 0346 [A Debian package, and one unit for both kinds of node](0346-the-package.md)
- 0315 [A first hour with the product](0315-a-first-hour.md)
- 0441 [The C library is the client's own code, and pdgesv talks through the BLACS](0441-libraries-for-other-languages.md)
- 0442 [The C library's 256 MB did not hold for threads, so it has a heap of its own](0442-the-librarys-256-mb.md)

## Examples

- 0030 [The BEM examples: constant elements laid like brickwork](0030-bem-examples.md)
- 0031 [Examples with the same bits on every machine](0031-same-bits-everywhere.md)
- 0252 [A Helmholtz example whose answer is known](0252-helmholtz-example.md)

## Testing

- 0080 [The whole-cluster simulation](0080-simulation.md)
- 0401 [The simulation wipes those who saw an acknowledgement](0401-wiping-the-witnesses.md)
- 0490 [The low-rank method under faults](0490-low-rank-in-the-simulation.md)
- 0090 [An audit that knows only the promises](0090-audit.md)
- 0140 [Planted bugs on a real cluster](0140-planted-bugs.md)
- 0326 [A storm that failed by chance](0326-a-storm-that-failed-by-chance.md)
- 0330 [An audit with several users and large jobs](0330-an-audit-with-an-office.md)
- 0070 [The links between local sites](0070-local-links.md)
- 0071 [One keeper process for a local cluster](0071-local-keeper.md)
- 0290 [Fuzzing what nodes say to each other](0290-fuzzing-messages.md)
- 0291 [The sanitizers, fibers and gRPC](0291-sanitizers-and-fibers.md)
- 0294 [Fuzzing inside blocks, and ten true minutes](0294-fuzzing-inside-blocks.md)
- 0335 [A piece that contradicts the log halts the engine, not the worker](0335-a-contradiction-halts-the-engine.md)
- 0357 [A clean machine, an ordinary user, and two cores](0357-a-clean-machine-and-two-cores.md)
- 0486 [What the whole suite found after thirty commits](0486-the-suite-after-thirty-commits.md)
- 0570 [A job that was solved as its input was lost, and three seeds](0570-a-job-that-was-solved-as-its-input-was-lost.md)
- 0571 [What fresh seeds and tighter checks found](0571-what-fresh-seeds-and-tighter-checks-found.md)
- 0572 [The suite's stages run side by side](0572-the-stages-side-by-side.md)
- 0261 [Documents that run](0261-documents-that-run.md)
- 0150 [What a second reading of the late changes found](0150-review.md)
- 0220 [A review of the speed work](0220-review-of-the-speed-work.md)
- 0320 [Are the changed tests as strict as before?](0320-are-the-tests-as-strict.md)
- 0483 [A second reading of the fixes 0400 to 0431, and of the tests that they changed](0483-checking-the-fixes.md)

## Generations, matrices, uploads and the verdict

- 1000 [Generations: the workers agree on one history](1000-generations.md)
- 1010 [etcd makes its own room](1010-etcd-makes-its-own-room.md)
- 1011 [A member lives as long as its process](1011-a-member-lives-as-long-as-its-process.md)
- 1012 [The seed of a new cluster](1012-the-seed-of-a-new-cluster.md)
- 1020 [One record for each matrix](1020-one-record-for-each-matrix.md)
- 1021 [A ledger of disk room](1021-a-ledger-of-disk-room.md)
- 1030 [Each run has an upload of its own](1030-each-run-has-an-upload-of-its-own.md)
- 1040 [Two questions for the verdict](1040-two-questions-for-the-verdict.md)
- 1050 [Python on the C library](1050-python-on-the-c-library.md)
- 1060 [A name is given once](1060-a-name-is-given-once.md)
- 1061 [Marks in place of the factors](1061-marks-in-place-of-factors.md)
- 1062 [METIS without signals](1062-metis-without-signals.md)
- 1063 [Files are read as they are meant, or refused](1063-files-are-read-as-meant-or-refused.md)
- 1070 [Bulk traffic cost the cluster its quorum](1070-bulk-traffic-cost-the-quorum.md)
- 1071 [etcd waited for its core](1071-etcd-waited-for-its-core.md)
- 1080 [Hold points, and a quicker suite](1080-hold-points-and-a-quicker-suite.md)
- 1090 [Real power cuts](1090-real-power-cuts.md)
- 1091 [Three gaps in the generations](1091-three-gaps-in-the-generations.md)
- 1100 [An independent check of uploads and matrices](1100-a-check-of-uploads-and-matrices.md)
- 1110 [Are the replaced tests as strict?](1110-are-the-replaced-tests-as-strict.md)
- 1120 [The log of past audits](1120-the-log-of-past-audits.md)
- 1121 [Auditing generations and matrices](1121-auditing-generations-and-matrices.md)
- 1130 [An independent check of the verdict and the readers](1130-a-check-of-the-verdict-and-the-readers.md)
- 1140 [Cases that were not timed again](1140-cases-that-were-not-timed-again.md)
- 1141 [Past runs of the simulation and the fuzzers](1141-past-seeds-and-fuzzing.md)
- 1142 [Past runs on separate machines, and past estimates](1142-past-runs-on-machines.md)

## The upload and the solve at full speed

- 1200 [SHA-256 of several parts side by side](1200-digests-side-by-side.md)
- 1201 [One client at the speed of its link](1201-one-client-at-the-links-speed.md)
- 1202 [Input that changes is found by a reading beside the upload](1202-a-second-reading-beside-the-upload.md)
- 1203 [Zeros and float32 entries travel at their own size](1203-zeros-and-singles-on-the-wire.md)
- 1204 [A C or Fortran program that keeps its matrix](1204-callers-that-stay.md)
- 1220 [A byte's way through a worker](1220-a-bytes-way-through-a-worker.md)
- 1221 [The page cache's cliff](1221-the-page-caches-cliff.md)
- 1222 [A queue or a distance](1222-a-queue-or-a-distance.md)
- 1240 [The solve starts on one copy](1240-the-solve-starts-on-one-copy.md)
- 1241 [Rows stay near their sender if the links are slow](1241-rows-stay-near-a-slow-link.md)
- 1242 [What spoils an upload is on the disks](1242-what-spoils-an-upload-is-on-the-disks.md)
- 1260 [Examples with real meshes, since imitations failed in other ways](1260-real-meshes.md)
- 1261 [Where an equilibration hides columns, a matching finds the scales](1261-scales-from-a-matching.md)
- 1262 [Nearly dependent rows and columns are mixed before they are compressed](1262-ties.md)
- 1263 [Noise loosens the tolerance, and stray entries end the attempt early](1263-noise-and-strays.md)
- 1264 [The ordering at n = 250,000](1264-ordering-at-the-full-size.md)
- 1265 [Ten families that nothing was tuned on](1265-unseen-models.md)
- 1280 [One compressor for the rough tiles and the fine copy](1280-one-compressor-for-rough-and-fine-tiles.md)
- 1281 [A strip's compressor pulls its rows](1281-strips-pull-their-rows.md)
- 1282 [The fine copy lies on a grid of patches](1282-the-fine-copy-lies-on-a-grid.md)
- 1300 [Skeleton rounds from the tiles alone](1300-skeleton-rounds-from-tiles.md)
- 1301 [The halo, the colours and the levels](1301-the-halo-the-colours-and-the-levels.md)
- 1302 [Rounds on ill-conditioned models](1302-rounds-on-ill-conditioned-models.md)
- 1320 [Skeleton rounds on the workers: tasks that run when they are asked for](1320-skeleton-rounds-on-the-workers.md)
- 1321 [A ping tells a paused worker from a busy one](1321-a-ping-tells-paused-from-busy.md)
- 1322 [Triangular solves through the rounds: a star within one site](1322-triangular-solves-as-a-star.md)
- 1340 [Two exact passes, with an iteration on the fine copy before each](1340-iterating-on-the-fine-copy.md)
- 1341 [What an exact pass costs](1341-what-an-exact-pass-costs.md)
- 1342 [Many load cases: who carries b and x, and when the workers read](1342-many-load-cases.md)
- 1360 [Text and packed integers are judged by the digits that they have](1360-the-rounding-of-text.md)
- 1361 [The scales are found as parts arrive, and the neighbours are not](1361-scales-as-parts-arrive.md)
- 1362 [The new upload and solve on 256 machines](1362-the-new-solve-on-256-machines.md)
- 1380 [An independent check of the upload](1380-an-independent-check-of-the-upload.md)
- 1385 [An independent check of the low-rank solve](1385-an-independent-check-of-the-low-rank-solve.md)
- 1390 [The new upload and solve on one machine](1390-the-aims-on-one-machine.md)
- 1395 [An independent check of the new solve: its tests, its phases and an audit](1395-an-independent-check-of-the-new-solve.md)

## Models, patches, many jobs and bad links

- 1400 [The sandbox of a model](1400-the-sandbox.md)
- 1401 [The example models](1401-example-models.md)
- 1402 [Groups and sweeps](1402-groups-and-sweeps.md)
- 1415 [A model is kept like a matrix](1415-a-model-is-kept-like-a-matrix.md)
- 1416 [One matrix from many evaluations](1416-one-matrix-from-many-evaluations.md)
- 1417 [The cost of a computed pass](1417-the-cost-of-a-computed-pass.md)
- 1430 [Compressing a model from a part of its entries](1430-cross-approximation-of-models.md)
- 1445 [Where a patch lies](1445-where-a-patch-lies.md)
- 1446 [Old factors for a patched matrix](1446-old-factors-for-a-patched-matrix.md)
- 1460 [A small job's round trips](1460-a-small-job-s-round-trips.md)
- 1461 [Many jobs at once](1461-many-jobs-at-once.md)
- 1475 [Routing round a bad link, a slow disk and a flapping site](1475-routing-round-a-bad-link.md)
- 1476 [The connections of a small job, and of a large cluster](1476-connections-of-a-small-job.md)
- 1490 [A hundred load cases got slower: the wide kernel on AVX2](1490-the-wide-kernel-on-avx2.md)
- 1491 [Helpers go in step, and avoid slow workers](1491-helpers-in-step.md)
- 1492 [A lighter middle pass](1492-the-middle-pass.md)
- 1505 [The main job again, on separate machines](1505-the-main-job-again-on-separate-machines.md)
- 1506 [Warm rows, scales in slices, and slow readers](1506-warm-rows-and-slow-readers.md)
- 1507 [Lost parts come back within the epoch](1507-lost-parts-come-back-within-the-epoch.md)
- 1508 [Saving before the panels](1508-saving-before-the-panels.md)
- 1530 [Keeping the ten minutes, or refusing the job](1530-keeping-the-ten-minutes-or-refusing.md)
- 1531 [A half-closed connection got no reply](1531-a-half-closed-connection-got-no-reply.md)
- 1532 [Short waves take fewer digits](1532-short-waves-take-fewer-digits.md)
- 1533 [Overrun links were called dead](1533-overrun-links-were-called-dead.md)
- 1540 [The sweep day on one machine](1540-the-sweep-day-on-one-machine.md)
- 1541 [Predicting the sweep day from a quarter of an hour](1541-predicting-the-sweep-day.md)
- 1550 [An independent check of models and patches](1550-an-independent-check-of-models-and-patches.md)
- 1553 [The aims on one machine, again](1553-the-aims-on-one-machine-again.md)
- 1554 [Details of the dense method's timings](1554-details-of-the-dense-timings.md)
- 1555 [An independent check of the new paths under faults](1555-an-independent-check-under-faults.md)
- 1558 [An independent check of many jobs, relays and recovery](1558-an-independent-check-of-many-jobs-and-relays.md)
- 1561 [A model's fine copy, and a sweep's shares of the cluster](1561-a-models-fine-copy-and-a-sweeps-shares.md)
- 1562 [Requests that made each other late](1562-requests-that-made-each-other-late.md)
- 1564 [Short waves, patches and the sweep day on 256 machines](1564-the-full-size-again.md)
- 1565 [The sweep day waits for disk](1565-the-sweep-day-waits-for-disk.md)

## The review of 0cc5034, bug by bug

Up to 0663, an entry's last two digits are the bug's number. The later entries are about what was found on the way.

- 0601 [Repair missed wiped disks](0601-repair-missed-wiped-disks.md)
- 0602 [A dead disk vouched for its pieces](0602-a-dead-disk-vouched-for-its-pieces.md)
- 0603 [Old voter disks outvoted the truth](0603-old-disks-outvote-the-truth.md)
- 0604 [A flipped bit in one voter's database](0604-a-flipped-bit-at-a-voter.md)
- 0605 [A job was acknowledged at one site](0605-acknowledged-at-one-site.md)
- 0606 [Stray parts are erased only after the acknowledgement](0606-erasing-only-after-the-acknowledgement.md)
- 0607 [A file is judged by what it holds, and again when x replaces it](0607-output-replaced-other-data.md)
- 0608 [Empty workers founded a second cluster](0608-empty-workers-founded-a-second-cluster.md)
- 0609 [Past 256 workers, a minority lost the job](0609-a-minority-of-a-thousand.md)
- 0610 [A site or a minority, not both](0610-a-site-or-a-minority.md)
- 0611 [The Fortran module indexes from the lower bound](0611-fortran-temporaries.md)
- 0612 [A commit says which numbers it means](0612-a-commit-says-which-numbers-it-means.md)
- 0613 [Bug 13: an abandoned upload's rows filled a commit's gaps](0613-an-abandoned-uploads-rows-filled-the-gaps.md)
- 0614 [Bug 14: an id that came free forgot that its senders stayed](0614-a-freed-id-forgot-its-senders.md)
- 0615 [Bug 15: a stale part hid a lost piece](0615-a-stale-part-hid-a-lost-piece.md)
- 0616 [The transpose was judged in the wrong scales](0616-the-transpose-was-judged-in-the-wrong-scales.md)
- 0617 [Input that changes while it is read is refused](0617-input-that-changes.md)
- 0618 [Bug 18: the protocol and the data format still said 1](0618-the-versions-said-1.md)
- 0619 [Python's `transpose` is True or False](0619-transpose-is-true-or-false.md)
- 0620 [What cannot be read stands in the way of a guess](0620-no-guess-past-an-unreadable-matrix.md)
- 0621 [A pickled Job means the same job to everybody](0621-a-pickle-names-one-job.md)
- 0622 [A closed standard stream is never given to a file](0622-closed-standard-streams.md)
- 0623 [Every job had the same probe](0623-every-job-had-the-same-probe.md)
- 0624 [Our own checks accepted nonsense](0624-our-own-checks-accepted-nonsense.md)
- 0625 [A residual of over 1%](0625-a-residual-of-over-one-percent.md)
- 0626 [Masked slices, other spellings of a dataset, and `-o` on a link](0626-masks-slashes-and-links.md)
- 0627 [Bug 27: a stranger's endless head killed any worker](0627-a-strangers-endless-head.md)
- 0628 [Bug 28: a revoked token came back as the first admin's](0628-a-revoked-token-came-back.md)
- 0629 [Wide panels exceeded a worker's memory](0629-wide-panels-exceed-memory.md)
- 0630 [Parsed documents were in no pool](0630-parsed-documents-are-in-no-pool.md)
- 0631 [One user stopped everybody's uploads](0631-one-user-stops-all-uploads.md)
- 0632 [Three ways round a storage quota](0632-three-ways-round-a-quota.md)
- 0633 [Standard streams that cannot be written](0633-streams-that-cannot-be-written.md)
- 0634 [Nothing kept the room that a job was promised](0634-nothing-keeps-a-jobs-room.md)
- 0635 [Uploads deadlocked on disk room](0635-uploads-deadlock-on-disk-room.md)
- 0636 [A half-cut site stopped the whole cluster](0636-a-half-cut-site-stops-everybody.md)
- 0637 [One dead disk stopped a job](0637-one-dead-disk-stopped-a-job.md)
- 0638 [A harmless job was paused for good](0638-a-harmless-job-is-paused-for-good.md)
- 0639 [A relay that never answered](0639-a-relay-that-never-answered.md)
- 0640 [The largest site is cut off](0640-the-largest-site-is-cut-off.md)
- 0641 [Every worker that was asked wrote a job's record](0641-every-worker-writes-the-record.md)
- 0642 [A drain slowed `farsolve cluster`](0642-a-drain-slows-farsolve-cluster.md)
- 0643 [Years of old jobs](0643-years-of-old-jobs.md)
- 0644 [`delete` freed nothing on full disks](0644-delete-frees-nothing-on-full-disks.md)
- 0645 [A transposed job that never ended](0645-a-transposed-job-that-never-ended.md)
- 0646 [A supported model was called free to move](0646-a-supported-model-is-called-free.md)
- 0647 [Refinement with low-rank factors stalled on a penalty's row](0647-a-stall-on-a-penalty-row.md)
- 0647 [Rounding to zeros wiped true unknowns](0647-rounding-to-zeros-wiped-true-unknowns.md)
- 0648 [Growth was called singularity](0648-growth-was-called-singularity.md)
- 0649 [A job failed for good over a passing shortage](0649-failure-over-a-passing-shortage.md)
- 0650 [Solved right-hand sides started again](0650-solved-right-hand-sides-start-again.md)
- 0651 [A job that was set aside dropped all its tiles](0651-a-job-set-aside-drops-all-tiles.md)
- 0652 [Other rounding started a job again (partly open)](0652-other-rounding-starts-a-job-again.md)
- 0653 [A zero pivot may interrupt a pass](0653-a-zero-pivot-may-interrupt-a-pass.md)
- 0654 [A flipped bit in one audit log](0654-a-flipped-bit-in-the-audit-log.md)
- 0655 [A refused load case stayed open](0655-a-refused-load-case-stays-open.md)
- 0655 [Octave's cache with a space in its path, and Python after the main thread](0655-octaves-cache-and-late-threads.md)
- 0655 [Two workers with one name](0655-two-workers-with-one-name.md)
- 0656 [Bug 56: mpiexec crashed when many clusters were up](0656-mpiexec-and-many-addresses.md)
- 0657 [The watchdog's socket held up the loop](0657-the-watchdogs-socket-held-up-the-loop.md)
- 0658 [Draining lowered the protection](0658-draining-lowered-the-protection.md)
- 0659 [Growth outran repair](0659-growth-outran-repair.md)
- 0660 [One failed sync kept a voter out](0660-one-failed-sync-kept-a-voter-out.md)
- 0661 [A certificate expired under a running node](0661-a-certificate-expired-under-a-running-node.md)
- 0662 [Two replaced voters evicted each other beside a frozen one](0662-two-learners-beside-a-frozen-voter.md)
- 0663 [A jump of the coordinator's clock evicted the cache](0663-a-clock-jump-evicts-the-cache.md)
- 0664 [What the fixes cost](0664-what-the-fixes-cost.md)
- 0665 [Every bug in one table](0665-every-bug-in-one-table.md)
- 0670 [A passing read error deleted pieces](0670-a-passing-read-error-deleted-pieces.md)
- 0685 [Parity was granted before the last worker had evicted](0685-parity-before-the-last-eviction.md)
- 0700 [OpenBLAS reads past a complex vector](0700-openblas-reads-past-a-complex-vector.md)
- 0710 [An audit that has the faults behind the known bugs](0710-the-soak.md)
- 0711 [A sender that stays exits with 5 after the voters are rebuilt](0711-a-sender-after-rebuilt-voters.md)
- 0725 [The tail of a fading solution was cut](0725-the-tail-of-a-fading-solution-was-cut.md)
- 0735 [A borrowed matrix was erased before the borrower's ending was on record](0735-a-borrowed-matrix-was-erased-too-early.md)
- 0736 [Old voters denied a job if the cluster outgrew its plan before its first](0736-an-empty-cluster-outgrows-its-plan.md)
- 0737 [The simulation stopped repeating itself](0737-the-simulation-stopped-repeating-itself.md)
- 0740 [One disk counted as two](0740-one-disk-counted-as-two.md)
- 0750 [A job that was too large was read through before it was refused](0750-a-job-too-large-was-read-first.md)
- 0751 [A fork while parts were being sent](0751-a-fork-while-parts-were-being-sent.md)
- 0752 [A block needed repair that nobody could take](0752-repair-with-nobody-to-take-it.md)
- 0753 [Three tests that missed their moment](0753-three-tests-that-missed-their-moment.md)
- 0754 [Shares by home overlapped, and b was added twice](0754-shares-by-home-overlapped.md)
- 0755 [A sender that stayed was not told of other numbers](0755-a-sender-was-not-told-of-other-numbers.md)
- 0756 [Octave declared the rows of a call that broke off](0756-octave-declared-what-it-broke-off.md)
- 0757 [A commit that comes before all its senders](0757-a-commit-before-its-senders.md)
- 0758 [A handle that had put its blocks got a rival's x](0758-a-handle-got-a-rivals-x.md)
- 0759 [A caller could not begin again after its upload had expired](0759-beginning-again-after-an-expiry.md)
- 0760 [An emptied disk did not get its control files back](0760-control-files-were-not-written-again.md)
- 0761 [With two workers, `may-stop` let the only copy go](0761-may-stop-with-two-workers.md)
- 0762 [Python could not repeat a commit once the matrix had left the cache](0762-a-repeated-commit-from-python.md)
- 0763 [Zero bytes in a Matrix Market file were read as spaces](0763-zero-bytes-in-matrix-market.md)
- 0764 [A cached matrix was neither moved nor repaired](0764-a-cached-matrix-is-not-moved.md)
- 0765 [A matrix was shared before its job was on record](0765-a-lender-that-was-not-on-record.md)
- 0766 [`local up` returned before the cluster was founded](0766-up-returned-before-the-founding.md)
- 0767 [Voters without a leader were asked too often](0767-calls-to-voters-without-a-leader.md)
- 0768 [Pieces that nobody had compared were confirmed](0768-pieces-that-nobody-compared.md)
- 0769 [The dashboard did not repeat a dropped request for the timeline](0769-a-dropped-request-for-the-timeline.md)
- 0770 [`recover` succeeded without most of the workers](0770-recover-without-most-workers.md)
- 0771 [Tombstones were not counted](0771-tombstones-were-not-counted.md)
- 0772 [A file that could not be examined was taken for empty](0772-a-file-that-could-not-be-examined.md)
- 0773 [A worker crashed after its clean stop](0773-a-crash-after-a-clean-stop.md)
- 0774 [The audit took a jump of the clock for a delay](0774-the-audit-took-a-clock-jump-for-a-delay.md)
- 0775 [Small jobs waited behind a load case that waited for its matrix](0775-small-jobs-behind-a-waiting-load-case.md)
- 0776 [An upload gave way in a job's place](0776-an-upload-gave-way-in-a-jobs-place.md)
- 0777 [The suite overloaded a slow host](0777-the-suite-overloaded-a-slow-host.md)
- 0778 [Tiles that were set aside were blamed on a running job](0778-tiles-set-aside-were-blamed-on-a-running-job.md)
- 0779 [A cancellation on full disks stopped the list](0779-a-cancellation-on-full-disks-stopped-the-list.md)
- 0780 [A whole matrix in pieces could not take an abandoned id](0780-a-whole-matrix-in-pieces-takes-an-id.md)
- 0781 [A refused file spoiled the upload under its id](0781-a-refused-file-spoiled-an-upload.md)
- 0782 [A pipe whose upload had expired was exit 5](0782-a-pipe-whose-upload-expired.md)
- 0783 [A whole matrix from a pipe was refused, and `upload` exited 0](0783-a-refused-pipe-exited-0.md)
- 0790 [Two limits of "free to move" that no solver can lift](0790-two-limits-that-no-solver-can-lift.md)
- 0791 [Rounding noise was taken for units, and a floating beam got an x](0791-noise-taken-for-units.md)
- 0792 [Noise beside a full matrix passed for a support (open if both sides have mixed units)](0792-noise-beside-a-full-matrix.md)
- 0803 [The exceptions to the ten minutes (two open)](0803-the-exceptions-to-the-ten-minutes.md)
- 0804 [A load case took the protection from tiles that were set aside](0804-a-load-case-unprotects-tiles-set-aside.md)
- 0805 [Saved right-hand sides did not count as progress](0805-saved-batches-were-no-progress.md)
- 0820 [A recovery forgot that an id was contested](0820-a-recovery-forgot-that-an-id-was-contested.md)
- 0821 [A worker took pieces that it could not read](0821-a-worker-took-pieces-that-it-could-not-read.md)
- 0822 [A load case exited with 5 across rebuilt voters](0822-a-load-case-across-rebuilt-voters.md)
- 0823 [A deleted job's timeline was served](0823-a-deleted-jobs-timeline.md)
- 0824 [A result was "not in the store" for six seconds](0824-a-result-that-was-not-in-the-store.md)
- 0825 [X6 and X7 take nothing back](0825-acknowledging-by-the-outcome.md)
- 0830 [Fortran misread pointers to components](0830-fortran-misread-pointers-to-components.md)
- 0831 [Python read an overwritten HDF5 file from a cache](0831-python-read-an-overwritten-hdf5-file-from-a-cache.md)
- 0832 [HDF5 entries that were not there were read as numbers](0832-hdf5-entries-that-were-not-there-were-read-as-numbers.md)
- 0833 [A handle without a commit got another system's x](0833-a-handle-without-a-commit-got-another-systems-x.md)
- 0834 [Python deleted an acknowledged job on an alarm](0834-python-deleted-an-acknowledged-job-on-an-alarm.md)
- 0835 [A handle that was opened on a provisional job sent nothing](0835-a-handle-opened-on-a-provisional-job-sent-nothing.md)
- 0840 [gRPC's timers slept by the wall clock](0840-grpc-slept-by-the-wall-clock.md)
- 0841 [A frozen leader led old disks, and late voters stopped etcd](0841-a-frozen-leader-led-old-disks.md)
- 0842 [A queued job was shown as not acknowledged](0842-a-queued-job-was-not-acknowledged.md)
- 0850 [Low-rank factors exceeded a worker's memory](0850-low-rank-factors-exceeded-a-workers-memory.md)
- 0851 [A token in the audit log, and entries lost at a clean stop](0851-a-token-in-the-audit-log.md)
- 0852 [More than 256 open uploads](0852-more-than-256-open-uploads.md)
- 0853 [A coordinator that started with its clock ahead evicted the cache](0853-a-coordinator-that-started-with-a-wrong-clock.md)
- 0854 [A dense attempt ran beside its parity](0854-a-dense-attempt-ran-beside-its-parity.md)
- 0855 [Freed buffers counted as used, and panels under way did not](0855-freed-buffers-counted-as-used.md)
- 0856 [Cached factors were blamed on a running job](0856-cached-factors-were-blamed-on-a-running-job.md)
- 0860 [A handle that had committed kept its first x](0860-a-committed-handle-kept-its-first-x.md)
- 0861 [Python refused a flushed HDF5 file of the 1.10 format](0861-a-flushed-hdf5-file-was-refused.md)
- 0862 [A second recovery gave back rights that had been taken away](0862-a-second-recovery-gave-rights-back.md)
- 0863 [`init` refused the survivors of a cluster](0863-init-refused-the-survivors.md)
- 0864 [`doctor` and `cluster` hid the refusals of uneven sites](0864-uneven-sites-were-not-reported.md)
- 0866 [Repair and eviction undid each other on one half-full disk](0866-repair-and-eviction-undid-each-other.md)
- 0867 [Empty disks of an earlier build counted as full](0867-empty-disks-of-an-earlier-build-counted-as-full.md)
- 0868 [Python swallowed an alarm's `TimeoutError`](0868-python-swallowed-an-alarm.md)
- 0870 [An election could empty a worker's list of workers](0870-an-election-emptied-the-list-of-workers.md)
- 0871 [A slow second `recover` ended shares that were given after the first](0871-a-slow-recovery-ended-new-shares.md)
- 0872 [A late voter's wait could be skipped](0872-a-late-voters-wait-was-skipped.md)
- 0873 [A second recovery dropped the token of an admin whom it demoted](0873-a-demoted-admin-lost-a-token.md)
- 0874 [Racing creates at the limit of 256 were told that there is no such job](0874-racing-creates-were-told-of-no-such-job.md)
- 0875 [A half-cut worker that had lost its name stayed out for good](0875-a-half-cut-worker-stayed-out.md)
- 0876 [Three suspicions that changed nothing](0876-three-suspicions-that-changed-nothing.md)
- 0880 [The simulation denied a transposed job its second attempt](0880-a-transpose-may-need-a-second-attempt.md)
- 0881 [A job that was paused for repeated failure dropped its tiles](0881-a-job-that-kept-failing-dropped-its-tiles.md)
- 0882 [Rewound voters were given an attempt without its log](0882-an-attempt-without-its-log.md)
- 0883 [The simulation took a restored record for an acknowledgement](0883-a-restored-record-is-no-acknowledgement.md)
- 0890 [Tiles were set aside only by a hint](0890-tiles-were-set-aside-only-by-a-hint.md)
- 0891 [A token in another spelling reached the audit log](0891-a-token-in-another-spelling.md)
- 0892 [Python took an alarm for an unreadable file](0892-an-alarm-was-taken-for-an-unreadable-file.md)
- 0900 [A frozen worker carried out an abandoned request](0900-a-frozen-worker-carried-out-an-abandoned-request.md)
- 0910 [Retired workers took the audit log along](0910-retired-workers-take-the-audit-log-along.md)
- 0911 [`init` gave the survivors new names](0911-init-gave-the-survivors-new-names.md)
- 0912 [A cancellation made a handle forget its blocks](0912-a-cancellation-made-a-handle-forget-its-blocks.md)
- 0913 [A renewal overwrote the authority's key](0913-a-renewal-overwrote-the-authoritys-key.md)
- 0914 [A nearly diagonal matrix in two units was called free to move (open if both sides have mixed units)](0914-a-nearly-diagonal-matrix-in-two-units.md)
- 0920 [A change of a share, a user or a worker names its version](0920-a-change-names-its-version.md)
- 0921 [A list withholds only the job that is not on record](0921-a-list-withholds-what-is-not-on-record.md)
- 0922 [A request that had been refused was carried out later](0922-a-refused-request-was-carried-out-later.md)
- 0925 [Voters compare their logs](0925-voters-compare-their-logs.md)
- 0935 [`init` still lost the names of survivors](0935-init-forgot-names.md)
- 0936 [A token in place of a name reached the voters' disks](0936-a-token-as-a-name-reached-the-voters.md)
- 0937 [`tempfile` swallowed an alarm](0937-tempfile-swallowed-an-alarm.md)
- 0938 [Uploads beside a dense job exceeded a worker's memory](0938-uploads-beside-a-dense-job-exceed-the-memory.md)
- 0939 [One slow part blocked its user's uploads](0939-one-slow-part-blocked-its-user.md)
- 0945 [Refinement stopped too early once it had found its zeros](0945-refinement-stopped-after-its-zeros.md)
- 0946 [A late record replaced an acknowledged job](0946-a-late-record-replaced-a-job.md)
- 0940 [A masked entry in nested lists was taken for 0](0940-a-masked-entry-in-nested-lists.md)
- 0941 [Octave's text was taken for numbers](0941-octaves-text-was-taken-for-numbers.md)
- 0942 [A forgotten order chose another dataset](0942-a-forgotten-order-chose-another-dataset.md)
- 0944 [Octave rounded long integers](0944-octave-rounded-long-integers.md)
- 0943 [A commit took a rival's shape](0943-a-commit-took-a-rivals-shape.md)
- 0948 [`may-stop` lets a worker that is down go with the last copy of a cached matrix](0948-a-down-worker-may-go-with-a-cache.md)
- 0949 [`may-stop` left too few workers for the largest parts](0949-may-stop-left-too-few-for-large-parts.md)
- 0947 [A handle that had put two contents in the same rows got an x](0947-a-handle-with-two-contents-got-an-x.md)
- 0950 [Three things that were not explained](0950-three-things-that-were-not-explained.md)
- 0951 [The simulation replayed a negated matrix without its sign](0951-a-negated-rival-was-replayed-unnegated.md)
- 0952 [A test took its baseline after the panels were written](0952-a-test-took-its-baseline-late.md)
- 0953 [Three jobs ahead of a light user, once](0953-three-jobs-ahead-of-a-light-user.md)
- 0957 [An HDF5 draft outlived a timeout or Ctrl-C](0957-an-hdf5-draft-came-back.md)
- 0954 [A dead sender's pieces blocked their own id](0954-a-dead-senders-pieces-blocked-their-id.md)
- 0960 [Two histories were spliced at a cold start](0960-two-histories-were-spliced.md)
- 0961 [A damaged audit ring held up a drain](0961-a-damaged-audit-ring-held-up-a-drain.md)
- 0962 [Voters vouched that should not have](0962-voters-vouched-that-should-not-have.md)
- 0963 [Two histories are kept apart](0963-two-histories-are-kept-apart.md)
- 0964 [A lagging voter carried a lost history](0964-a-lagging-voter-carried-a-lost-history.md)
- 0965 [A client ran out of files](0965-a-client-ran-out-of-files.md)
- 0966 [A commit failed unnoted](0966-a-commit-failed-unnoted.md)
- 0967 [The caller's rounding mode](0967-the-callers-rounding-mode.md)
- 0968 [An upload read its replies in the caller's rounding mode](0968-an-upload-read-its-replies-in-the-callers-rounding-mode.md)
- 0969 [A client ran out of address space](0969-a-client-ran-out-of-address-space.md)
- 0970 [Three gaps in a client that is short of memory](0970-three-gaps-in-a-client-without-memory.md)
- 0971 [`may-stop` let the last holder of a result go if it was down](0971-may-stop-let-a-last-holder-go.md)
- 0972 [Disks that were replaced in turn lost a matrix that was in use](0972-a-matrix-in-use-was-guarded-less.md)
- 0973 [`may-stop` counted on workers that were still joining](0973-may-stop-counted-on-newcomers.md)
- 0974 [Opening an upload with a larger size could cost its whole parts](0974-a-larger-shape-cost-whole-parts.md)
- 0975 [Replacing two disks at once could lose a cached matrix](0975-two-disks-at-once-lose-a-cache.md)
- 0976 [A new user inherited an admin's rights](0976-a-new-user-inherited-an-admins-rights.md)
- 0977 [An epoch that is given out again](0977-an-epoch-that-is-given-out-again.md)
- 0978 [`init` still replaced the admin's token](0978-init-replaced-the-admins-token.md)
- 0979 [A token without its prefix reached the audit log](0979-a-token-without-its-prefix-was-audited.md)
- 0980 [A lineage's id came back, and jobs were lost](0980-a-lineages-id-came-back.md)
- 0981 [Two halves of the workers saw two recoveries, and a job was lost](0981-two-halves-saw-two-recoveries.md)
- 0982 [Removed workers were not heard, and a job was lost](0982-removed-workers-were-not-heard.md)
- 0983 [A removed worker that was kept out was never heard, and a job was lost](0983-a-worker-that-was-kept-out-was-never-heard.md)
- 0984 [`pdgesv` blamed an argument for a job that is too large](0984-pdgesv-blamed-b-for-its-size.md)
- 0985 [Another dataset was taken for A or b](0985-another-dataset-was-guessed.md)
- 0986 [A Matrix Market file was cut inside its last number](0986-a-last-number-was-cut.md)
- 0987 [A pause in a pipe was taken for its end](0987-a-pause-was-taken-for-the-end.md)
- 0988 [Threads spoiled the program's warning filters](0988-threads-spoiled-the-warning-filters.md)
- 0989 [A full temporary disk killed a Python program](0989-a-full-temporary-disk-killed-python.md)
- 0990 [Opening an upload with a larger size could cost its pieces](0990-a-larger-shape-cost-the-pieces.md)
- 0991 [An old lineage solved another system's job](0991-an-old-lineage-solved-another-job.md)
- 0992 [`may-stop` let a majority of the workers go](0992-may-stop-let-a-majority-go.md)
- 0993 [A share was taken from another dataset](0993-a-share-was-taken-from-another-dataset.md)
- 0994 [The transpose of a polymorphic array's component was misread](0994-a-polymorphic-transpose-was-misread.md)
- 0995 [A timeout struck after x was written](0995-a-timeout-struck-after-x-was-written.md)
- 0996 [Waiting pieces stood in the way of uploads](0996-waiting-pieces-stood-in-the-way.md)
- 0997 [`may-stop` took a failed look for a yes](0997-may-stop-took-a-failed-look-for-a-yes.md)
- 0998 [A large matrix by columns could not be repeated](0998-a-repeat-by-columns-was-a-conflict.md)
- 0999 [A decimal point of two bytes ended the calling program](0999-a-decimal-point-of-two-bytes.md)
