# Every decision and measurement

[The twenty that matter most](README.md) are among them. [Bug reports](bugs.md) are listed apart.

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
- 0460 [The low-rank LU runs on two rings of twins](0460-a-team-of-twins.md) (replaced in part by 4040)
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
- 0431 [Rough factors use the same refinement, with a probe whose error is refined](0431-refining-with-rough-factors.md)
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
- 0214 [Faults that come faster than recoveries](0214-faults-faster-than-recoveries.md)
- 0301 [Why a replay took six minutes](0301-the-slow-replay.md)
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
- 0342 [Who repairs, who collects, and the wardens' connections](0342-wardens-and-collectors.md)
- 0340 [Factors go with their matrix](0340-factors-go-with-their-matrix.md)
- 0060 [What binds an id to its data](0060-submission.md)
- 0130 [Uploads claim their disk space whole, and in order](0130-claims.md)
- 0421 [Load cases claim their room, and a verified x waits for the disks](0421-load-cases-claim-room.md)
- 0131 [What an upload costs](0131-upload-cost.md)
- 0345 [Uploads that hold room and send nothing](0345-empty-uploads.md)
- 0213 [Six uploads at once](0213-six-uploads-at-once.md)
- 0190 [Uploading while every worker pauses](0190-when-everyone-pauses.md)
- 0440 [Pieces of a part wait on two disks, and its home assembles it](0440-pieces-wait-on-two-disks.md)

## Voters and membership

- 0050 [Heartbeats are writes, and silence is counted by whoever watches](0050-heartbeats-without-leases.md)
- 0200 [Heartbeats leave etcd](0200-a-ring-of-hails.md)
- 0051 [A write that may be applied twice](0051-a-write-applied-twice.md)
- 0052 [Voters vouch for each other's disks](0052-old-and-empty-voters.md)
- 0061 [When a job's record goes into the store](0061-records.md)
- 0152 [Recovery hears every worker](0152-recovery-hears-everyone.md)
- 0062 [Telling a slow worker from a silent one, and showing `paused`](0062-failover-and-paused.md)
- 0132 [Refusing sooner without a quorum](0132-prompt-refusal.md)
- 0141 [One clock for the jobs' records](0141-clock-skew.md)

## The network

- 0010 [Plain TCP between nodes, not gRPC](0010-tcp-against-grpc.md)
- 0011 [Bursts and cuts on long links](0011-tcp-on-long-links.md)
- 0182 [Where a byte's time goes: fresh pages and new connections](0182-pages-and-windows.md)

## The queue and its estimates

- 0110 [Several jobs at once](0110-several-jobs.md)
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
- 0534 [Three jobs of each method on a worker](0534-three-of-each-method.md) (replaced in part by 4320)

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

## Clients and operations

- 0260 [The Python client](0260-the-python-client.md)
- 0271 [Reading other people's files](0271-file-formats.md)
- 0272 [What the doctor measures, and whom it blames](0272-doctor.md)
- 0280 [The dashboard](0280-the-dashboard.md)
- 0451 [A job's story is kept as the audit log is, and the coordinator reads memory and links](0451-a-jobs-story.md)
- 0452 [The progress bar shows time, and an upload is idle if it stores nothing](0452-progress-in-time.md)
- 0281 [Metrics and logs](0281-metrics-and-logs.md)
- 0292 [Versions of what nodes keep](0292-data-formats.md) (replaced in part by 3430)
- 0293 [When the next node may go](0293-when-the-next-node-may-go.md)
- 0423 [Voters publish when their certificates expire](0423-renewing-keys.md)
- 0072 [The bundle](0072-bundle.md)
- 0346 [A Debian package, and one unit for both kinds of node](0346-the-package.md)
- 0315 [A first hour with the product](0315-a-first-hour.md)
- 0441 [The C library is the client's own code, and pdgesv talks through the BLACS](0441-libraries-for-other-languages.md)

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
- 0330 [An audit with several users and large jobs](0330-an-audit-with-an-office.md)
- 0070 [The links between local sites](0070-local-links.md)
- 0071 [One keeper process for a local cluster](0071-local-keeper.md)
- 0290 [Fuzzing what nodes say to each other](0290-fuzzing-messages.md)
- 0291 [The sanitizers, fibers and gRPC](0291-sanitizers-and-fibers.md)
- 0294 [Fuzzing inside blocks, and ten true minutes](0294-fuzzing-inside-blocks.md)
- 0335 [A piece that contradicts the log halts the engine, not the worker](0335-a-contradiction-halts-the-engine.md)
- 0357 [A clean machine, an ordinary user, and two cores](0357-a-clean-machine-and-two-cores.md)
- 0572 [The suite's stages run side by side](0572-the-stages-side-by-side.md)
- 0261 [Documents that run](0261-documents-that-run.md)

## Generations, matrices, uploads and the verdict

- 1000 [Generations: the workers agree on one history](1000-generations.md)
- 1010 [etcd makes its own room](1010-etcd-makes-its-own-room.md)
- 1011 [A member lives as long as its process](1011-a-member-lives-as-long-as-its-process.md)
- 1012 [The seed of a new cluster](1012-the-seed-of-a-new-cluster.md)
- 1020 [One record for each matrix](1020-one-record-for-each-matrix.md)
- 1021 [A ledger of disk room](1021-a-ledger-of-disk-room.md)
- 1030 [Each run has an upload of its own](1030-each-run-has-an-upload-of-its-own.md)
- 1040 [Two questions for the verdict](1040-two-questions-for-the-verdict.md) (replaced in part by 3100 and 3102)
- 1050 [Python on the C library](1050-python-on-the-c-library.md)
- 1060 [A name is given once](1060-a-name-is-given-once.md)
- 1061 [Marks in place of the factors](1061-marks-in-place-of-factors.md)
- 1062 [METIS without signals](1062-metis-without-signals.md)
- 1063 [Files are read as they are meant, or refused](1063-files-are-read-as-meant-or-refused.md)
- 1080 [Hold points, and a quicker suite](1080-hold-points-and-a-quicker-suite.md)
- 1090 [Real power cuts](1090-real-power-cuts.md)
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
- 1240 [The solve starts on one copy](1240-the-solve-starts-on-one-copy.md) (replaced in part by 3810)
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
- 1340 [Two exact passes, with an iteration on the fine copy before each](1340-iterating-on-the-fine-copy.md) (replaced in part by 4000)
- 1341 [What an exact pass costs](1341-what-an-exact-pass-costs.md)
- 1342 [Many load cases: who carries b and x, and when the workers read](1342-many-load-cases.md)
- 1360 [Text and packed integers are judged by the digits that they have](1360-the-rounding-of-text.md) (replaced in part by 3100)
- 1361 [The scales are found as parts arrive, and the neighbours are not](1361-scales-as-parts-arrive.md)
- 1362 [The new upload and solve on 256 machines](1362-the-new-solve-on-256-machines.md)
- 1390 [The new upload and solve on one machine](1390-the-aims-on-one-machine.md)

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
- 1491 [Helpers go in step, and avoid slow workers](1491-helpers-in-step.md)
- 1492 [A lighter middle pass](1492-the-middle-pass.md)
- 1505 [The main job again, on separate machines](1505-the-main-job-again-on-separate-machines.md)
- 1506 [Warm rows, scales in slices, and slow readers](1506-warm-rows-and-slow-readers.md)
- 1507 [Lost parts come back within the epoch](1507-lost-parts-come-back-within-the-epoch.md)
- 1508 [Saving before the panels](1508-saving-before-the-panels.md)
- 1530 [Keeping the ten minutes, or refusing the job](1530-keeping-the-ten-minutes-or-refusing.md)
- 1532 [Short waves take fewer digits](1532-short-waves-take-fewer-digits.md)
- 1540 [The sweep day on one machine](1540-the-sweep-day-on-one-machine.md)
- 1541 [Predicting the sweep day from a quarter of an hour](1541-predicting-the-sweep-day.md)
- 1553 [The aims on one machine, again](1553-the-aims-on-one-machine-again.md)
- 1554 [Details of the dense method's timings](1554-details-of-the-dense-timings.md)
- 1561 [A model's fine copy, and a sweep's shares of the cluster](1561-a-models-fine-copy-and-a-sweeps-shares.md)
- 1564 [Short waves, patches and the sweep day on 256 machines](1564-the-full-size-again.md)
- 1565 [The sweep day waits for disk](1565-the-sweep-day-waits-for-disk.md)

## Held factors, the day, and the last figures

- 1600 [A solve on held factors is one request](1600-solves-on-held-factors.md) (replaced in part by 4062)
- 1601 [The life of a held matrix](1601-the-life-of-a-held-matrix.md)
- 1615 [When a program is done with its factors](1615-when-a-program-is-done-with-its-factors.md)
- 1616 [From which order the stand-ins use the cluster](1616-from-which-order.md)
- 1617 [A bundle for glibc 2.34](1617-a-bundle-for-glibc-2-34.md)
- 1618 [Tokens that expire, and workers under Slurm](1618-expiry-and-batch-systems.md)
- 1619 [Files and groups, tried as a user](1619-files-and-groups-as-a-user.md)
- 1630 [Room to run, by the banker's algorithm](1630-room-to-run-by-the-bankers-algorithm.md)
- 1631 [Turns of uploads, and packing a sweep](1631-turns-of-uploads-and-packing-a-sweep.md)
- 1632 [A lost matrix is sent again by its own job](1632-a-lost-matrix-is-sent-again-by-its-own-job.md)
- 1633 [Estimates under load, and the day predicted again](1633-estimates-under-load-and-the-day-predicted-again.md)
- 1660 [Where refinement's time goes](1660-where-refinement-s-time-goes.md)
- 1661 [Passes among slow and paused machines](1661-passes-among-slow-and-paused-machines.md)
- 1662 [b and x, column after column](1662-b-and-x-column-after-column.md)
- 1663 [Shorter steps](1663-shorter-steps.md)
- 1675 [A model of 250,000 on one machine did not hang: its spare hosts were busy](1675-spare-hosts-ran-every-task.md)
- 1676 [Accepting a model, and one that spins](1676-accepting-a-model-and-one-that-spins.md)
- 1677 [Wider groups for short waves](1677-wider-groups-for-short-waves.md)
- 1678 [Rounding, not rough factors, lost the attempts of soft models](1678-rounding-hid-the-soft-motions.md)
- 1690 [One digest in sixteen legs, and what else a byte costs](1690-one-digest-in-sixteen-legs.md)
- 1691 [The rounds between a job's steps](1691-the-rounds-between-a-job-s-steps.md)
- 1705 [What had never been run on separate machines](1705-what-had-never-been-run.md)
- 1706 [A thousand workers again](1706-a-thousand-workers-again.md) (replaced in part by 3790)
- 1707 [The new refinement and ledger on 256 machines](1707-the-merged-changes-on-256-machines.md)
- 1708 [The final figures on 256 machines](1708-the-final-figures.md)
- 1725 [A manual a third as long](1725-a-manual-a-third-as-long.md)
- 1726 [Past runs on 64 machines](1726-past-runs-on-64-machines.md)
- 1727 [Past runs at the full size](1727-past-runs-at-the-full-size.md)
- 1728 [Past runs from 16 to 1,000 workers, and past predictions](1728-past-runs-from-16-to-1000-workers.md)
- 1729 [The gallery of hard matrices at 1e1ba22](1729-the-gallery.md)
- 1730 [Past runs on one machine](1730-past-runs-on-one-machine.md)
- 1731 [The ten minutes at n = 250,000, by calculation](1731-the-ten-minutes-by-calculation.md)
- 1732 [A broken connection ended a dense epoch](1732-a-broken-connection-ended-a-dense-epoch.md)
- 1733 [Small tiles are restored many at a time](1733-small-tiles-are-restored-many-at-a-time.md)
- 1734 [More tests at once gained little](1734-more-tests-at-once.md) (replaced in part by 3400)
- 1755 [The last figures on one machine](1755-the-last-figures-on-one-machine.md)

## Since e786603f

- 3100 [What every entry shows counts as its error, and the statistics go](3100-what-every-entry-shows-counts.md) (replaced in part by 3110)
- 3101 [How many digits the entries need](3101-how-many-digits-the-entries-need.md)
- 3102 [An error of a tenth is a refusal, whatever the scales](3102-an-error-of-a-tenth-in-any-scales.md)
- 3200 [A majority proves nothing without the voters](3200-a-majority-proves-nothing-without-the-voters.md)
- 3201 [A forced recovery needs the key, and no import gives access](3201-no-import-gives-access.md)
- 3250 [Without room, a later `?getrs` missed the gate with INFO = 0](3250-the-stand-ins-second-solver-is-gone.md)
- 3300 [One grammar and three rules for tables](3300-one-grammar-and-three-rules-for-tables.md)
- 3351 [A body that is cut goes on from where it was](3351-a-cut-body-goes-on.md)
- 3352 [The client measures its line](3352-the-client-measures-its-line.md)
- 3400 [Cores for each test, and what a failure leaves](3400-cores-for-each-test.md)
- 3430 [An upgrade can be undone until it is finished](3430-an-upgrade-can-be-undone-until-it-is-finished.md)
- 3503 [Flushed rows go only when they expire, or by their owner's word](3503-flushed-rows-wait-for-nobody-and-go-for-nobody.md)
- 3505 [One table of a job's stages](3505-one-table-of-a-jobs-stages.md)
- 3600 [A tile is factors and a residual](3600-a-tile-is-factors-and-a-residual.md)
- 3601 [A residual that vectors can read](3601-a-residual-that-vectors-can-read.md)
- 3110 [The guesses that were not needless](3110-the-guesses-that-were-not-needless.md)
- 3640 [A solve in one process](3640-a-solve-in-one-process.md)
- 3670 [The order for coding comes from 384 rows and 384 columns](3670-an-order-from-sampled-rows-and-columns.md)
- 3671 [A matrix's identity is a keyed sum of its entries and their places](3671-a-matrix-is-a-keyed-sum.md)
- 3150 [A block's name says what it holds](3150-a-blocks-name-says-what-it-holds.md)
- 3700 [Where the time goes at the full size](3700-where-the-time-goes-at-the-full-size.md)
- 3710 [One reading of each row makes the slabs](3710-one-reading-makes-the-slabs.md)
- 3711 [The backlog chooses the effort](3711-the-backlog-chooses-the-effort.md)
- 3730 [The service takes slabs beside raw parts](3730-the-service-takes-slabs.md)
- 3770 [The sender's strips are not the solver's blocks](3770-the-senders-strips-are-not-the-solvers-blocks.md)
- 3810 [Classes of traffic](3810-classes-of-traffic.md)
- 3860 [Repair waits for a planned stop, until any other fault](3860-repair-waits-for-a-planned-stop.md)
- 3771 [One decoding a round](3771-one-decoding-a-round.md) (replaced in part by 4021 and 4000)
- 3890 [A function of blocks is a source of rows in any order](3890-blocks-are-rows-in-any-order.md)
- 3750 [A strip is read only by tiles, in the stored order](3750-a-strip-is-read-only-by-tiles.md)
- 3790 [A matrix lies on a team of pairs](3790-a-team-of-pairs.md)
- 3791 [An epoch begins in haste](3791-an-epoch-in-haste.md)
- 3792 [What the triangular solves wait for](3792-what-the-triangular-solves-wait-for.md)
- 3830 [Penalties between unmatched meshes stay compressed, in FP64](3830-penalties-between-unmatched-meshes-stay-compressed.md)
- 3831 [Soft motions get a copy that shows them](3831-soft-motions-get-a-copy-that-shows-them.md)
- 4000 [One exact pass](4000-one-exact-pass.md)
- 4001 [Twins share a strip](4001-twins-share-a-strip.md)
- 4020 [A strip is surveyed wherever it lies](4020-a-strip-is-surveyed-wherever-it-lies.md)
- 4021 [Compressing from the coded factors](4021-compressing-from-the-coded-factors.md)
- 4040 [The root's steps overlap](4040-the-roots-steps-overlap.md)
- 4041 [What the rounds and the solves wait for](4041-what-the-rounds-and-the-solves-wait-for.md)
- 4060 [A hundred load cases decode A once](4060-a-hundred-load-cases-decode-once.md)
- 4061 [What a load case waits for before it starts](4061-what-a-load-case-waits-for-before-it-starts.md)
- 4062 [A resident has FP64 factors, where it has the room](4062-a-resident-in-fp64.md)
- 4063 [A wait for frozen workers is no lost work](4063-waiting-is-no-lost-work.md)
- 4080 [The line is measured while the order is sought](4080-the-line-is-measured-beside-the-order.md)
- 4081 [Rows that come in order keep that order](4081-rows-that-come-in-order-keep-it.md)
- 4082 [The workers code the strips that senders share](4082-the-workers-code-what-senders-share.md)
- 4083 [What AVX2 ran one number at a time](4083-what-avx2-ran-one-at-a-time.md)
- 4100 [Uploads take turns on a line](4100-uploads-take-turns-on-a-line.md)
- 4101 [A ceiling from losses](4101-a-ceiling-from-losses.md)
- 4102 [Parity during the upload](4102-parity-during-the-upload.md)
- 4103 [The office day](4103-the-office-day.md)
- 4140 [A product is a held request](4140-a-product-is-a-held-request.md)
- 4141 [From an office](4141-from-an-office.md)
- 4142 [Factors that stay here, and the hint](4142-factors-that-stay-here.md)
- 4160 [A restore adds one job at a time to a cluster that serves](4160-a-restore-adds-one-job-at-a-time-to-a-cluster-that-serves.md)
- 4161 [The report ranks the time, and workers serve the runbook](4161-the-report-ranks-the-time-and-workers-serve-the-runbook.md)
- 4200 [History costs what has changed](4200-history-costs-what-has-changed.md)
- 4210 [Where the time goes from coded tiles](4210-where-the-time-goes-from-coded-tiles.md)
- 4211 [The peak at the full size: no answer in twenty minutes](4211-the-peak-at-the-full-size.md)
- 4340 [Half the bytes for a block](4340-half-the-bytes-for-a-block.md)
- 4341 [A coded matrix keeps its fine copy, on fewer holders](4341-a-coded-matrix-keeps-its-fine-copy.md)
- 4380 [Crosses come in bundles](4380-crosses-come-in-bundles.md)
- 4381 [What the sender's cores wait for](4381-what-the-senders-cores-wait-for.md)
- 4382 [Polished factors are orthogonal](4382-orthogonal-factors.md)
- 4440 [The benchmark of `--here` missed more than the solver did](4440-the-benchmark-missed-more-than-the-solver.md)
- 4441 [An upload that goes on the next day](4441-an-upload-that-goes-on-the-next-day.md)
- 4442 [The command in the wheel, and Julia](4442-the-command-in-the-wheel-and-julia.md)
- 4460 [The peak again](4460-the-peak-again.md)
- 4360 [A transposed model was badly balanced](4360-a-transposed-model-was-badly-balanced.md)
- 4361 [Why a load took a second exact pass](4361-why-a-load-took-a-second-exact-pass.md)
- 4362 [Products wait for no one holder](4362-products-wait-for-no-one-holder.md)
- 4401 [Where hard models lost their passes](4401-a-stall-at-the-rounding-is-no-stall.md)
- 4320 [Few large jobs at once, each on its team](4320-few-large-jobs-at-once-each-on-its-team.md)
- 4461 [Where the time goes at the end of the round](4461-where-the-time-goes-at-the-end-of-the-round.md)
- 4371 [A few columns stay together](4371-a-few-columns-stay-together.md)
- 4430 [A second look at the last changes found one weakened refusal](4430-a-second-look-at-the-last-changes.md)

## Since 186af844

- 4800 [One ledger of memory](4800-one-ledger-of-memory.md)
- 4820 [The job that is due first goes first](4820-the-job-that-is-due-first-goes-first.md)
- 4823 [New teams go to the emptiest pairs](4823-new-teams-go-to-the-emptiest-pairs.md)
- 4824 [What grows with a thousand workers](4824-what-grows-with-a-thousand-workers.md)
- 4840 [A failure has a type](4840-a-failure-has-a-type.md)
- 4844 [When rough factors give way](4844-when-rough-factors-give-way.md)
- 4860 [One way to wait](4860-one-way-to-wait.md)
- 4862 [A hundred load cases, in halves](4862-a-hundred-load-cases-in-halves.md)
- 4880 [The path of a load case](4880-the-path-of-a-load-case.md)
- 4881 [A load case starts before its commit ends](4881-a-load-case-starts-before-its-commit-ends.md)
- 4884 [Packed rows, and two ways at once](4884-packed-rows-and-two-ways-at-once.md)
- 4885 [Four ε was inside the noise](4885-four-epsilon-was-inside-the-noise.md)
- 4900 [From the last byte to the factors](4900-from-the-last-byte-to-the-factors.md)
- 4901 [Sketches in bundles](4901-sketches-in-bundles.md)
- 4902 [Fresh pages, and twins that have not read](4902-fresh-pages-and-cold-twins.md)
- 4903 [The fine copy moves while the last strips are compressed](4903-the-fine-copy-moves-in-the-tail.md)
- 4921 [The gate measures the norm](4921-the-gate-measures-the-norm.md)
- 4940 [Format 6, and the upgrade from the real release](4940-format-6.md)
- 4947 [A cache without room for parity, again](4947-a-cache-without-room-for-parity-again.md)
- 4948 [Newcomers cannot count at once](4948-newcomers-cannot-count-at-once.md)
- 4960 [Where the time goes with the proof of products](4960-where-the-time-goes-with-the-proof.md)
- 4961 [Pushing until it breaks](4961-pushing-until-it-breaks.md)
- 4963 [The peak, with a ledger and an order between jobs](4963-the-peak-with-a-ledger-and-an-order.md)
- 4962 [Where the time goes after the changes](4962-where-the-time-goes-after-the-changes.md)
