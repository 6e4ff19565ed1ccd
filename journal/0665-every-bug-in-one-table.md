# Every bug in one table

Each row has one test and the first of the costs; its entry has the rest. [The known issues](../README.md#known-issues) say what is left of those that are open or fixed in part,
and [0664](0664-what-the-fixes-cost.md) what the fixes cost together.

| bug | entry | state | test | cost |
|---|---|---|---|---|
| 1 | [Repair missed wiped disks](0601-repair-missed-wiped-disks.md) | fixed | `ShownProtection.NeverCountsADiskThatWasLostBeforeTheQuestion` | One or two writes to etcd for each start. |
| 2 | [A dead disk vouched for its pieces](0602-a-dead-disk-vouched-for-its-pieces.md) | fixed | `DeadDisk.*` | One fsync every 10 s, and 4 KiB of disk. |
| 3 | [Old voter disks outvoted the truth](0603-old-disks-outvote-the-truth.md) | fixed | `RewoundVoters` | An acknowledgement, an ending or a deletion waits for one more write to etcd and one more round to the workers, each of which writes a small file. |
| 4 | [A flipped bit in one voter's database](0604-a-flipped-bit-at-a-voter.md) | fixed | `cross_check_test.cpp` | With eight voters, a commit or a peek takes three more reads and one more round trip between sites, and a worker must reach four voters itself. |
| 5 | [A job was acknowledged at one site](0605-acknowledged-at-one-site.md) | fixed | `Put.IsRefusedInAClusterOfOneSiteAndSaysWhy` | A cluster of one site or one worker takes no jobs. |
| 6 | [Stray parts are erased only after the acknowledgement](0606-erasing-only-after-the-acknowledgement.md) | fixed | `StraysOfAProvisionalJob` | Strays keep their disk space until the acknowledgement, and until the matrix is dropped if that worker stops first. |
| 7 | [A file is judged by what it holds, and again when x replaces it](0607-output-replaced-other-data.md) | fixed | `OutputFiles.*` | `-o b.npy` is refused, and so is an x.h5 to which attributes were added, or that is damaged. |
| 8 | [Empty workers founded a second cluster](0608-empty-workers-founded-a-second-cluster.md) | fixed | `WithoutFoundingWorkersNobodyTakesTheClusterForNew` | A new cluster whose files are written by hand must have the setting. |
| 9 | [Past 256 workers, a minority lost the job](0609-a-minority-of-a-thousand.md) | fixed | `Plan.OutlivesAnyMinorityOfOver256Workers` |  |
| 10 | [A site or a minority, not both](0610-a-site-or-a-minority.md) | no fix is possible |  |  |
| 11 | [The Fortran module indexes from the lower bound](0611-fortran-temporaries.md) | fixed | `tests/cluster/callers/module.f90` | `farsolve_put_cyclic` now takes any rank, like the others, and shares their trouble: gfortran 12 crashes on compiling `z%im` as such an argument. |
| 12 | [A commit says which numbers it means](0612-a-commit-says-which-numbers-it-means.md) | fixed, but for what no protocol can tell | `declarations_test.cpp` | One small block for each sender, for each assembled part, and for each plain HTTP request; the commit reads them all. |
| 13 | [Bug 13: an abandoned upload's rows filled a commit's gaps](0613-an-abandoned-uploads-rows-filled-the-gaps.md) | fixed | `declarations_test.cpp` |  |
| 14 | [Bug 14: an id that came free forgot that its senders stayed](0614-a-freed-id-forgot-its-senders.md) | fixed | `declarations_test.cpp` |  |
| 15 | [Bug 15: a stale part hid a lost piece](0615-a-stale-part-hid-a-lost-piece.md) | fixed | `pieces_test.cpp` |  |
| 16 | [The transpose was judged in the wrong scales](0616-the-transpose-was-judged-in-the-wrong-scales.md) | fixed | `TransposedSystem.IsJudgedLikeTheSameMatrixStoredAsItStandsInAnyUnits` | The two passes replace the two that measured norms, but run one after the other. |
| 17 | [Input that changes while it is read is refused](0617-input-that-changes.md) | fixed | `InputFiles.*` | A is read twice, with `--only-missing` too, and the upload begins only after the first pass. |
| 18 | [Bug 18: the protocol and the data format still said 1](0618-the-versions-said-1.md) | fixed | `SolvedJob.IsServedFromAnEarlierFormatButNothingIsWrittenWhileAnEarlierWorkerRuns` | This upgrade [stops the whole cluster once](../docs/runbook.md#restart-or-upgrade-nodes), and only a copy of the disks leads back. |
| 19 | [Python's `transpose` is True or False](0619-transpose-is-true-or-false.md) | fixed | `test_a_transposition_that_is_not_true_or_false_is_refused` |  |
| 20 | [What cannot be read stands in the way of a guess](0620-no-guess-past-an-unreadable-matrix.md) | fixed | `test_neither_client_passes_over_a_matrix_that_it_cannot_read` | Such files need the dataset's name. |
| 21 | [A pickled Job means the same job to everybody](0621-a-pickle-names-one-job.md) | fixed | `test_a_pickled_job_is_never_taken_for_another_with_its_id` | One more request, if the first call is not for the status. |
| 22 | [A closed standard stream is never given to a file](0622-closed-standard-streams.md) | fixed | `test_a_stream_that_cannot_be_written_damages_nothing_and_is_no_success` |  |
| 23 | [Every job had the same probe](0623-every-job-had-the-same-probe.md) | fixed | `test_a_singular_matrix_cannot_be_made_to_fit_the_probe` | The condition estimate, and near a threshold the rung that succeeds, may differ between two jobs with the same data. |
| 24 | [Our own checks accepted nonsense](0624-our-own-checks-accepted-nonsense.md) | fixed | `test_residual_check.py` | The checks look at each row twice more. |
| 25 | [A residual of over 1%](0625-a-residual-of-over-one-percent.md) | fixed | `ComplexAnswer.NoScaleHidesAResidualOfOverOnePercent` | A few more systems with a condition near 10¹⁴ are refused. |
| 26 | [Masked slices, other spellings of a dataset, and `-o` on a link](0626-masks-slashes-and-links.md) | fixed | `test_masked_entries_are_refused_wherever_they_hide` | Opening a dataset lists the file's links. |
| 27 | [Bug 27: a stranger's endless head killed any worker](0627-a-strangers-endless-head.md) | fixed | `test_a_hello_that_says_it_is_large_gets_no_room` | A client without a good token that takes over 10 s to send its body may see the connection break in place of the 401. |
| 28 | [Bug 28: a revoked token came back as the first admin's](0628-a-revoked-token-came-back.md) | fixed | `test_no_file_of_a_node_revives_a_token_or_makes_it_the_first_admins` | 8 bytes in the accounts for each revocation, for ever, so a cluster issues no more tokens after 65,536 revocations. |
| 29 | [Wide panels exceeded a worker's memory](0629-wide-panels-exceed-memory.md) | fixed | `EngineWindow.ThePanelsThatAreFetchedFitTheMemoryThatTheJobWasAdmittedFor` | Only where memory is short: narrower panels than were named, or less look-ahead after a loss, whose time was not measured. |
| 30 | [Parsed documents were in no pool](0630-parsed-documents-are-in-no-pool.md) | fixed | `test_padded_documents_in_a_crowd_fit_a_small_worker` | A commit at n = 250,000 counts as 7 MB, so a worker serves four at a time, and two more of other users. |
| 31 | [One user stopped everybody's uploads](0631-one-user-stops-all-uploads.md) | fixed | `StagedPieces.OneUsersTinyPiecesLeaveRoomForAnotherUsers` | Slow documents can hold 48 MiB more of a worker. |
| 32 | [Three ways round a storage quota](0632-three-ways-round-a-quota.md) | fixed | `PiecesCountAgainstTheQuota` | Two new messages, `AskStaged` and `Staged`. |
| 33 | [Standard streams that cannot be written](0633-streams-that-cannot-be-written.md) | fixed | `test_a_stream_that_cannot_be_written_damages_nothing_and_is_no_success` |  |
| 34 | [Nothing kept the room that a job was promised](0634-nothing-keeps-a-jobs-room.md) | fixed | `TightCluster` | On tight disks, repair, and so draining, waits for jobs to end, and snapshots stop earlier. |
| 35 | [Uploads deadlocked on disk room](0635-uploads-deadlock-on-disk-room.md) | fixed | `SharedDisks.AnAbandonedUploadsPartsMakeWay…` | An upload that starts afresh or gives way may have to send all its parts again, after some 40 s. |
| 36 | [A half-cut site stopped the whole cluster](0636-a-half-cut-site-stops-everybody.md) | fixed | `HalfCutSite.OfTheCoordinatorLeavesTheOtherThreeTheirQuorum` | Workers refuse for a second or two, until their own probe is back. |
| 37 | [One dead disk stopped a job](0637-one-dead-disk-stopped-a-job.md) | fixed | `DeadDisk.CostsTheCoordinatorItsRole` |  |
| 38 | [A harmless job was paused for good](0638-a-harmless-job-is-paused-for-good.md) | fixed in part | `Life.AHarmlessJobEndsAlthoughFiveOfItsCoordinatorsStayDown` | Where nothing restarts the workers, a deadly job that nobody cancels goes on taking one every hour or so, up to half of them. |
| 39 | [A relay that never answered](0639-a-relay-that-never-answered.md) | fixed | `Relay.ThatCouldNotGetAChunkTellsItsChild` | None was measured: a chunk that is merely slow is still waited for. |
| 40 | [The largest site is cut off](0640-the-largest-site-is-cut-off.md) | fixed | `ALargeSite.*` | A cluster that is uneven already takes no new job after the upgrade until it is evened out. |
| 41 | [Every worker that was asked wrote a job's record](0641-every-worker-writes-the-record.md) | its likely cause is fixed | `ManyClients` | A client that asks in the moment after an ending waits one more round trip, or two seconds more if the coordinator has just fallen silent. |
| 42 | [A drain slowed `farsolve cluster`](0642-a-drain-slows-farsolve-cluster.md) | fixed | `ManyJobs.TheClusterIsShownPromptlyAfterADrain` | After any change of members, a drained worker shows as `draining` until the scanners have been through their buckets again. |
| 43 | [Years of old jobs](0643-years-of-old-jobs.md) | fixed | `ManyJobs.AWorkerMayStopAlthoughTheJobTableTakesLongToRead` | A worker's first `cluster` or `may-stop` takes as long as that reading, a round trip between sites for every 500 jobs. |
| 44 | [`delete` freed nothing on full disks](0644-delete-frees-nothing-on-full-disks.md) | fixed | `TightCluster.DeletingAResultFreesDisksThatAreWhollyFull` | 68 KiB of each disk, one more unsynced write for each bookmark, and a field in `StoreWrite`. |
| 45 | [A transposed job that never ended](0645-a-transposed-job-that-never-ended.md) | fixed | `TransposedSystem.MayHoldTheLargestAndTheSmallestNumber` | None. |
| 46 | [A supported model was called free to move](0646-a-supported-model-is-called-free.md) | fixed | `test_a_supported_model_is_solved_with_the_sums_of_its_reactions` | A job that is refused reads A some fifteen times more, and up to seventy if A is a long sparse chain. |
| 47 | [Refinement with low-rank factors stalled on a penalty's row](0647-a-stall-on-a-penalty-row.md) | fixed | `RoughFactors.SolveEveryLoadCaseOfASmallModelThatPenaltiesHold` | Some five more passes in an attempt that stalls like this and still fails. |
| 47 | [Rounding to zeros wiped true unknowns](0647-rounding-to-zeros-wiped-true-unknowns.md) | fixed | `RegularSystem.KeepsSettledUnknownsWhileItRoundsAnotherToZero` | Up to three more passes in an attempt that would have failed or fallen short. |
| 48 | [Growth was called singularity](0648-growth-was-called-singularity.md) | fixed | `Ladder.RetriesAZeroPivotThatGrowthMayHaveCaused` | A large, full, exactly singular matrix may be factored twice more before it is refused. |
| 49 | [A job failed for good over a passing shortage](0649-failure-over-a-passing-shortage.md) | fixed | `Schedule.AJobWaitsForTheMemoryThatARunningOneHasTakenSinceAFault` | A new field, `PollReply.crowded`. |
| 50 | [Solved right-hand sides started again](0650-solved-right-hand-sides-start-again.md) | fixed | `RightHandSides.BatchesThatWereSolvedLongAgoStaySolvedWhenTheCoordinatorCrashes` | A job that refines for over 30 s stores most of x twice, and waits for that. |
| 51 | [A job that was set aside dropped all its tiles](0651-a-job-set-aside-drops-all-tiles.md) | fixed | `SetAside` | The memory stays taken while nobody needs it. |
| 52 | [Other rounding started a job again](0652-other-rounding-starts-a-job-again.md) | fixed in part | `test_a_job_resumes_when_most_workers_of_its_rounding_crash` | A long job can be left with a few of its workers until it ends. |
| 53 | [A zero pivot may interrupt a pass](0653-a-zero-pivot-may-interrupt-a-pass.md) | refuted: the check was wrong | `CompletenessAuditorDeathTest.LetsOnlyAZeroPivotThatAWorkerFoundInterruptAPass` |  |
| 54 | [A flipped bit in one audit log](0654-a-flipped-bit-in-the-audit-log.md) | fixed | `AuditLog.ShowsNoLineAlteredWhicheverBitFlips` | 31 bytes a line, so a ring holds about a tenth fewer entries. |
| 55 | [A refused load case stayed open](0655-a-refused-load-case-stays-open.md) | fixed | `ALoadCaseWhoseMatrixIsGone.IsRefusedAndDoesNotCountAgainstTheQuota` | A few calls to etcd for each such refusal. |
| 55 | [Octave's cache with a space in its path, and Python after the main thread](0655-octaves-cache-and-late-threads.md) | fixed | `test_octave_compiles_its_gateway_into_a_folder_of_any_name` | A thread is started for each part. |
| 55 | [Two workers with one name](0655-two-workers-with-one-name.md) | fixed | `TwoWorkersWithOneName.*` | A worker that has moved waits up to 4 s for its old address to answer. |
| 56 | [Bug 56: mpiexec crashed when many clusters were up](0656-mpiexec-and-many-addresses.md) | fixed | `test_mpi_programs_start_on_a_machine_with_many_addresses` | None. |
| 57 | [The watchdog's socket held up the loop](0657-the-watchdogs-socket-held-up-the-loop.md) | mended in part | `Watchdog.ASocketThatNobodyReadsDoesNotHoldUpTheLoop` | A sign of life is dropped while the socket is full. |
| 58 | [Draining lowered the protection](0658-draining-lowered-the-protection.md) | fixed | `Plan.KeepsThePromiseWhoeverDrainsWhileAMinorityIsDown` | About 37% of the workers can drain at once, and never all but one site. |
| 59 | [Growth outran repair](0659-growth-outran-repair.md) | fixed | `Minority.NewcomersCountOnlyOnceOldResultsOutliveTheLargerMinority` | A new field in `WorkerRecord`; a record without it has joined. |
| 60 | [One failed sync kept a voter out](0660-one-failed-sync-kept-a-voter-out.md) | fixed | `Witnesses.AVoterWhoseSyncsFailedForAWhileSavesItsTickAgain` | None. |
| 61 | [A certificate expired under a running node](0661-a-certificate-expired-under-a-running-node.md) | fixed | `test_nodes_stop_when_their_certificates_expire_and_the_others_carry_on` | If all certificates expire together, running jobs stop then, and not at the first lost connection. |
| 62 | [Two replaced voters evicted each other beside a frozen one](0662-two-learners-beside-a-frozen-voter.md) | fixed | `test_two_wiped_voters_are_replaced_beside_a_frozen_one` | A learner that hangs under a live supervisor holds the next one up for two minutes, not 20 s. |
| 63 | [A jump of the coordinator's clock evicted the cache](0663-a-clock-jump-evicts-the-cache.md) | fixed | `RetentionPolicy.KeepsACachedMatrixAlthoughTheCoordinatorsClockJumpsAhead` | A clock that is set right is followed some seconds later, and not while most others are still wrong. |
| 670 | [A passing read error deleted pieces](0670-a-passing-read-error-deleted-pieces.md) | fixed | `LocalStore.KeepsItsPiecesWhileNoReadOfTheDiskWorks` | Two writes of a page for each piece that cannot be read. |
| 685 | [Parity was granted before the last worker had evicted](0685-parity-before-the-last-eviction.md) | fixed | `DeferredBurst.JobsThatAllTurnOutDense...` | One more question to every worker for each deferred parity, and up to 20 s on short disks. |
| 700 | [OpenBLAS reads past a complex vector](0700-openblas-reads-past-a-complex-vector.md) | fixed | `Blas.ReadsNothingPastTheEndOfAColumn` | One copy of a column for each product with it. |
| 711 | [A sender that stays exits with 5 after the voters are rebuilt](0711-a-sender-after-rebuilt-voters.md) | fixed | `test_senders_that_stay_are_told_to_repeat_an_upload_that_the_rebuilt_voters_have_lost` |  |
| 725 | [The tail of a fading solution was cut](0725-the-tail-of-a-fading-solution-was-cut.md) | fixed | `TransposedSystem.KeepsTheTailOfASolutionThatFades` | A pass or a few in an FP64 attempt that would have failed. |
| 735 | [A borrowed matrix was erased before the borrower's ending was on record](0735-a-borrowed-matrix-was-erased-too-early.md) | fixed | `KeepsABorrowedMatrixUntilTheBorrowersEndingIsOnRecord` | One more key in etcd for a moment, and one more range for the collector to read. |
| 736 | [Old voters denied a job if the cluster outgrew its plan before its first](0736-an-empty-cluster-outgrows-its-plan.md) | fixed | `AreNotBelievedByTheFewWhoWereThereBeforeAnEmptyClusterOutgrewItsPlan` | Nothing for a cluster that starts as planned. |
| 737 | [The simulation stopped repeating itself](0737-the-simulation-stopped-repeating-itself.md) | fixed | `RepeatsItselfFromTheSameSeed` |  |
| 740 | [One disk counted as two](0740-one-disk-counted-as-two.md) | fixed | `Members.AWorkerIsDownOnceAnotherHasItsAddress` | None. |
| 750 | [A job that was too large was read through before it was refused](0750-a-job-too-large-was-read-first.md) | fixed | `test_a_job_too_large_is_refused_before_the_upload` | One more request after a long pass, and an upload holds its room during the pass. |
| 751 | [A fork while parts were being sent](0751-a-fork-while-parts-were-being-sent.md) | fixed | `test_children_that_are_forked_while_parts_are_being_sent_find_nothing_locked` | In the C library, a shared lock for each read, write, digest and large buffer, and a fork waits for as long as a part's digest takes. |
| 752 | [A block needed repair that nobody could take](0752-repair-with-nobody-to-take-it.md) | fixed | `Plan.ReachesFullProtectionFromWhateverEarlierClustersLeft` | None. |
| 753 | [Three tests that missed their moment](0753-three-tests-that-missed-their-moment.md) | tests replaced | `test_a_job_survives_a_kill_in_any_other_phase` |  |
| 754 | [Shares by home overlapped, and b was added twice](0754-shares-by-home-overlapped.md) | fixed | `test_shares_by_home_are_refused_once_the_homes_have_moved` | One field in the record, and one write for such an upload. |
| 755 | [A sender that stayed was not told of other numbers](0755-a-sender-was-not-told-of-other-numbers.md) | fixed | `test_a_sender_that_stays_is_told_whether_its_pieces_were_acknowledged` | One request for each sender, and the reading of up to two parts. |
| 756 | [Octave declared the rows of a call that broke off](0756-octave-declared-what-it-broke-off.md) | fixed | `test_the_rows_of_a_call_that_broke_off_in_octave_fill_no_gap` | None. |
| 757 | [A commit that comes before all its senders](0757-a-commit-before-its-senders.md) | narrowed; no full fix is possible |  |  |
| 758 | [A handle that had put its blocks got a rival's x](0758-a-handle-got-a-rivals-x.md) | fixed | `test_a_handle_gets_x_only_if_the_job_has_the_blocks_that_it_has_put` | A request for each 8,192 parts or pieces of the handle, for which a worker reads the manifest and up to two parts. |
| 759 | [A caller could not begin again after its upload had expired](0759-beginning-again-after-an-expiry.md) | fixed | `test_a_caller_can_begin_again_after_its_upload_has_expired` | One `status` before a commit from C. |
| 760 | [An emptied disk did not get its control files back](0760-control-files-were-not-written-again.md) | fixed | `DeadDisk.ThatIsOnlyEmptiedOrDamagedGetsItsControlFilesBack` | Four small reads in 10 s on each worker. |
| 761 | [With two workers, `may-stop` let the only copy go](0761-may-stop-with-two-workers.md) | fixed | `test_of_two_workers_the_second_may_stop_only_once_the_first_has_its_copies_again` | Such a restart waits for repair. |
| 762 | [Python could not repeat a commit once the matrix had left the cache](0762-a-repeated-commit-from-python.md) | fixed | `test_a_sender_of_pieces_can_repeat_the_commit_after_the_cache_has_dropped_the_matrix` | None. |
| 763 | [Zero bytes in a Matrix Market file were read as spaces](0763-zero-bytes-in-matrix-market.md) | fixed | `MatrixMarket.AFileWhoseTailACrashHasZeroedIsRefused` | None. |
| 764 | [A cached matrix was neither moved nor repaired](0764-a-cached-matrix-is-not-moved.md) | fixed | `ACachedMatrix.OutlivesDisksThatAreReplacedOneByOne` | Drains and the replacement of disks take longer by the copying of caches, and the loss of workers causes some traffic for them. |
| 765 | [A matrix was shared before its job was on record](0765-a-lender-that-was-not-on-record.md) | fixed | `ALoadCase.IsOpenedOnlyOnceTheJobWhoseMatrixItSharesIsOnRecord` | None, unless the record is still to be written. |
| 766 | [`local up` returned before the cluster was founded](0766-up-returned-before-the-founding.md) | fixed | `test_a_cluster_with_long_links_takes_work_as_soon_as_it_is_up` | Up to two seconds of the start. |
| 767 | [Voters without a leader were asked too often](0767-calls-to-voters-without-a-leader.md) | fixed | `Members.VotersWithoutALeaderAreNotStormed` | Up to a tenth of a second more to notice the end of an outage that has lasted two seconds. |
| 768 | [Pieces that nobody had compared were confirmed](0768-pieces-that-nobody-compared.md) | fixed | `UncomparedPieces` | One field, and one more write to the record of each job that several senders have put together. |
| 769 | [The dashboard did not repeat a dropped request for the timeline](0769-a-dropped-request-for-the-timeline.md) | fixed | `test_each_workers_memory_and_the_links_between_sites_are_shown_as_they_are` | None. |
| 770 | [`recover` succeeded without most of the workers](0770-recover-without-most-workers.md) | fixed | `LostVotersAfterGrowth.*` | A cluster that has shrunk, even by one worker, and has lost many disks too, needs `--force` unless `founding_workers` was lowered. |
| 771 | [Tombstones were not counted](0771-tombstones-were-not-counted.md) | fixed | `SpentIds.*` | `cluster` counts a block for each deleted job. |
| 772 | [A file that could not be examined was taken for empty](0772-a-file-that-could-not-be-examined.md) | fixed | `RealDisk.DoesNotListAFileAsEmptyBecauseItCannotBeExamined` | None. |
| 773 | [A worker crashed after its clean stop](0773-a-crash-after-a-clean-stop.md) | fixed | `test_all_keys_are_renewed_while_jobs_run_and_then_the_authority_is_replaced` | None. |
| 774 | [The audit took a jump of the clock for a delay](0774-the-audit-took-a-clock-jump-for-a-delay.md) | test replaced | `test_jumps_of_the_machines_clock_change_no_duration` | None. |
| 775 | [Small jobs waited behind a load case that waited for its matrix](0775-small-jobs-behind-a-waiting-load-case.md) | left as it is |  |  |
| 776 | [An upload gave way in a job's place](0776-an-upload-gave-way-in-a-jobs-place.md) | fixed | `AnUploadGivesWayInAJobsPlaceOnlyIfItsCommitFoundNoRoom` |  |
| 777 | [The suite overloaded a slow host](0777-the-suite-overloaded-a-slow-host.md) | mended in part | `test_every_promise_holds_under_load_and_random_faults` | The suite takes longer on a quick machine. |
| 778 | [Tiles that were set aside were blamed on a running job](0778-tiles-set-aside-were-blamed-on-a-running-job.md) | fixed | `FullProcess.HasTheTilesOfAJobThatIsSetAsideEvictedBeforeItBlamesARunningJob` | The low-rank job is paused, on many workers perhaps several times, or an `auto` job goes dense. |
| 779 | [A cancellation on full disks stopped the list](0779-a-cancellation-on-full-disks-stopped-the-list.md) | fixed | `TightCluster.JobsAreListedAndDeletedOnFullDisksAfterManyCancellations` | Cancelling a job that has no result asks every worker for its room. |
| 780 | [A whole matrix in pieces could not take an abandoned id](0780-a-whole-matrix-in-pieces-takes-an-id.md) | fixed | `test_a_handle_with_the_whole_matrix_takes_over_an_abandoned_id` | None without a conflict. |
| 781 | [A refused file spoiled the upload under its id](0781-a-refused-file-spoiled-an-upload.md) | fixed | `test_a_file_that_is_refused_for_a_nan_spoils_no_upload_under_its_id` | One more look at each number, and one more request where there is such an upload. |
| 782 | [A pipe whose upload had expired was exit 5](0782-a-pipe-whose-upload-expired.md) | fixed | `test_a_pipe_that_is_repeated_outlasts_the_expiry_of_its_upload` | None. |
| 783 | [A whole matrix from a pipe was refused, and `upload` exited 0](0783-a-refused-pipe-exited-0.md) | fixed | `test_a_whole_matrix_from_a_pipe_is_refused_under_a_taken_id` | Repeating such an upload after its commit is exit 4 too. |
| 790 | [Two limits of "free to move" that no solver can lift](0790-two-limits-that-no-solver-can-lift.md) | open | `Units.AFloatingBodyWithInexactEntriesIsRefusedOrHasAWarning` |  |
| 791 | [Rounding noise was taken for units, and a floating beam got an x](0791-noise-taken-for-units.md) | fixed | `Units.AreNotBlamedForRoundingNoiseInPlaceOfZeros` | A sparse, supported model that fails in its ordinary scales, and whose unknowns look alike, is refused as it was before 0646. |
| 792 | [Noise beside a full matrix passed for a support (open if both sides have mixed units)](0792-noise-beside-a-full-matrix.md) | fixed in part | `Units.AreNotBlamedForRoundingNoiseBesideAFullMatrix` | One more pass for a refused matrix that has a sparse part, and 56 bytes for each column in those passes, not 40. |
| 803 | [The exceptions to the ten minutes (two open)](0803-the-exceptions-to-the-ten-minutes.md) | open | `LostWork.LetsAJobGetOnBetweenFaultsThatAreOverABudgetApart` |  |
| 804 | [A load case took the protection from tiles that were set aside](0804-a-load-case-unprotects-tiles-set-aside.md) | fixed | `SetAside.AJobKeepsItsWorkAlthoughALoadCaseHasUsedItsTiles` | As in 0651, also after a load case. |
| 805 | [Saved right-hand sides did not count as progress](0805-saved-batches-were-no-progress.md) | fixed | `Blame.NewlySavedRightHandSidesAreACheckpoint` | A job that kills its coordinators, but saves a batch under each, is not set aside. |
| 820 | [A recovery forgot that an id was contested](0820-a-recovery-forgot-that-an-id-was-contested.md) | fixed | `LostVoters.ARefusedSendersCommitIsStillRefusedAfterTheRecovery` | One more record for a contested job. |
| 821 | [A worker took pieces that it could not read](0821-a-worker-took-pieces-that-it-could-not-read.md) | fixed | `LocalStore.TakesNoPieceThatItCouldNotReadAgain` | A read of 16 bytes for each new segment. |
| 822 | [A load case exited with 5 across rebuilt voters](0822-a-load-case-across-rebuilt-voters.md) | fixed | `test_a_load_case_begins_again_if_rebuilt_voters_have_lost_its_upload` | None. |
| 823 | [A deleted job's timeline was served](0823-a-deleted-jobs-timeline.md) | fixed | `test_a_deleted_job_has_no_timeline` | A read of the job table for each timeline. |
| 824 | [A result was "not in the store" for six seconds](0824-a-result-that-was-not-in-the-store.md) | not reproduced | `AResultOnNoLiveWorker.IsUnavailableAndNeverMissing` |  |
| 825 | [X6 and X7 take nothing back](0825-acknowledging-by-the-outcome.md) | refuted | `test_only_an_answer_takes_the_place_of_parity` |  |
| 830 | [Fortran misread pointers to components](0830-fortran-misread-pointers-to-components.md) | fixed | `try_pointers` | `transpose(p)`, which 0611 solved, is now refused, since it looks like `transpose(p(2:, :))`, whose address is wrong. |
| 831 | [Python read an overwritten HDF5 file from a cache](0831-python-read-an-overwritten-hdf5-file-from-a-cache.md) | fixed | `test_an_hdf5_file_that_is_overwritten_after_an_error_is_read_anew` | A file that the program has open for writing is read twice more, and refused if it is not flushed, or is reached through a link. |
| 832 | [HDF5 entries that were not there were read as numbers](0832-hdf5-entries-that-were-not-there-were-read-as-numbers.md) | fixed | `test_an_hdf5_file_cannot_make_the_client_read_another_file` | Python no longer reads virtual datasets that are whole. |
| 833 | [A handle without a commit got another system's x](0833-a-handle-without-a-commit-got-another-systems-x.md) | fixed | `test_nor_if_it_means_another_matrix_or_transpose_and_has_not_committed` | After a commit in doubt, the commit must be repeated even if it did arrive. |
| 834 | [Python deleted an acknowledged job on an alarm](0834-python-deleted-an-acknowledged-job-on-an-alarm.md) | fixed | `test_an_alarm_after_the_commit_does_not_delete_the_job` | If the caller's function fails when it is asked for lost rows, the upload stays until it expires. |
| 835 | [A handle that was opened on a provisional job sent nothing](0835-a-handle-opened-on-a-provisional-job-sent-nothing.md) | fixed | `test_a_handle_that_was_opened_on_a_provisional_job_sends_what_is_lost` |  |
| 840 | [gRPC's timers slept by the wall clock](0840-grpc-slept-by-the-wall-clock.md) | fixed | `test_workers_reach_a_restarted_voter_while_the_clock_is_set_back` | One more wake-up a second in each node, and about five attempts a second to reach a dead voter in place of two. |
| 841 | [A frozen leader led old disks, and late voters stopped etcd](0841-a-frozen-leader-led-old-disks.md) | fixed in part | `NoStartGivesALeaderBackItsMajority` | A voter that restarts while just four others are up waits for their leader to step down, up to 6 s, and for an election. |
| 842 | [A queued job was shown as not acknowledged](0842-a-queued-job-was-not-acknowledged.md) | fixed | `AbsentVoters.LeaveAJobInTheQueueAcknowledged` | One more read of a queued job by each worker, repeated at each refresh while the job is not on record. |
| 850 | [Low-rank factors exceeded a worker's memory](0850-low-rank-factors-exceeded-a-workers-memory.md) | fixed | `TightCluster.LowRankFactorsThatFillTheProcessWhileAMinorityIsDownWaitForIt` | A job that is too large even for all workers waits, and does not fail, until those that are down are back or removed. |
| 851 | [A token in the audit log, and entries lost at a clean stop](0851-a-token-in-the-audit-log.md) | fixed | `test_the_audit_log_outlasts_a_clean_stop_and_keeps_no_token` | A stop takes up to a second longer if the keeper of the copies is silent. |
| 852 | [More than 256 open uploads](0852-more-than-256-open-uploads.md) | fixed | `Uploads.ThatAreOpenedAtTheSameMomentKeepTheBound` | One more confirmed read for each new upload of a user who is no admin and has no `--max-jobs`. |
| 853 | [A coordinator that started with its clock ahead evicted the cache](0853-a-coordinator-that-started-with-a-wrong-clock.md) | fixed | `RetentionPolicy.KeepsACachedMatrixAlthoughTheCoordinatorStartedWithItsClockAhead` | A machine whose clock is behind keeps its share of a cache that much longer, unless an upload needs the room. |
| 854 | [A dense attempt ran beside its parity](0854-a-dense-attempt-ran-beside-its-parity.md) | fixed | `Provisional.OnTightWorkersAJobThatGoesDenseLaterWaitsForItsParity` | On tight workers such a job starts its dense attempt later, and waits for room on the disks like one that is dense from the start. |
| 855 | [Freed buffers counted as used, and panels under way did not](0855-freed-buffers-counted-as-used.md) | fixed | `Buffer.IdlePagesCanBeGivenBackWhileLiveOnesStay` | Factors with large panels are given up a little sooner. |
| 856 | [Cached factors were blamed on a running job](0856-cached-factors-were-blamed-on-a-running-job.md) | fixed | `FullProcess.*` | A load case may have to factor its matrix again. |
| 860 | [A handle that had committed kept its first x](0860-a-committed-handle-kept-its-first-x.md) | fixed | `test_nor_if_it_has_asked_for_another_system_since_its_commit` | After an invalid commit, the good one must be repeated. |
| 861 | [Python refused a flushed HDF5 file of the 1.10 format](0861-a-flushed-hdf5-file-was-refused.md) | fixed | `test_what_the_caller_has_not_flushed_is_not_missed[latest]` | None. |
| 862 | [A second recovery gave back rights that had been taken away](0862-a-second-recovery-gave-rights-back.md) | fixed | `test_a_recovered_cluster_notes_what_is_taken_from_users_that_it_does_not_know` | Those commands need a quorum to say that there is no such user. |
| 863 | [`init` refused the survivors of a cluster](0863-init-refused-the-survivors.md) | fixed | `test_the_survivors_of_a_cluster_are_planned_although_they_are_uneven` | Uneven survivors at three sites or more take no new job until they are evened out. |
| 864 | [`doctor` and `cluster` hid the refusals of uneven sites](0864-uneven-sites-were-not-reported.md) | fixed | `ASiteThatIsTooLargeForNewJobsIsAProblem` | None. |
| 866 | [Repair and eviction undid each other on one half-full disk](0866-repair-and-eviction-undid-each-other.md) | fixed | `RestsHoweverFarOneWorkerHasEvictedItsSpares` | Caches get their second copies back only on slightly emptier disks. |
| 867 | [Empty disks of an earlier build counted as full](0867-empty-disks-of-an-earlier-build-counted-as-full.md) | fixed | `AWorkerThatCountsNoPagesHasThoseOfItsFreeBytes` | None. |
| 868 | [Python swallowed an alarm's `TimeoutError`](0868-python-swallowed-an-alarm.md) | fixed | `test_an_alarms_timeout_error_is_not_taken_for_a_silent_worker` | None. |
| 870 | [An election could empty a worker's list of workers](0870-an-election-emptied-the-list-of-workers.md) | fixed | `AForgottenRegistry` | One more call to the voters for each that an election overtakes. |
| 871 | [A slow second `recover` ended shares that were given after the first](0871-a-slow-recovery-ended-new-shares.md) | fixed | `RewoundVoters.KeepAShareThatIsGivenWhileASecondRecoveryIsHeldUp` | None. |
| 872 | [A late voter's wait could be skipped](0872-a-late-voters-wait-was-skipped.md) | fixed | `ADiskFromALaterTermWaitsAfreshOnceTheOthersHaveBeenAway` | Such a start can take 10 s more after each interruption. |
| 873 | [A second recovery dropped the token of an admin whom it demoted](0873-a-demoted-admin-lost-a-token.md) | fixed | `AnAdminWhoIsFoundToBeDemotedKeepsTheOverlookedTokens` | None. |
| 874 | [Racing creates at the limit of 256 were told that there is no such job](0874-racing-creates-were-told-of-no-such-job.md) | fixed | `Uploads.OfOneIdThatRaceForTheLastPlaceAreNeverToldThatThereIsNoSuchJob` | None. |
| 875 | [A half-cut worker that had lost its name stayed out for good](0875-a-half-cut-worker-stayed-out.md) | fixed | `TwoWorkersWithOneName.OneThatLostItWhileHalfCutRejoinsWhenItsLinksReturn` | None. |
| 876 | [Three suspicions that changed nothing](0876-three-suspicions-that-changed-nothing.md) | no change | `Provisional.AJobThatWasAcknowledgedAfterItsEndKeepsItsIdAndItsResult…` |  |
| 880 | [The simulation denied a transposed job its second attempt](0880-a-transpose-may-need-a-second-attempt.md) | test replaced | `KeepsEveryPromiseForTransposedJobs` | None to the service. |
| 881 | [A job that was paused for repeated failure dropped its tiles](0881-a-job-that-kept-failing-dropped-its-tiles.md) | fixed | `Stall.AJobThatIsPausedForRepeatedFailureKeepsItsWork` | As in 0651. |
| 882 | [Rewound voters were given an attempt without its log](0882-an-attempt-without-its-log.md) | fixed | `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` | None. |
| 883 | [The simulation took a restored record for an acknowledgement](0883-a-restored-record-is-no-acknowledgement.md) | test replaced | `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` |  |
| 890 | [Tiles were set aside only by a hint](0890-tiles-were-set-aside-only-by-a-hint.md) | fixed | `SetAside.AJobKeepsItsWorkAlthoughTheNewsOfItsPauseIsLost` | Only such a worker reads from its nearest voter, for three seconds at most. |
| 891 | [A token in another spelling reached the audit log](0891-a-token-in-another-spelling.md) | fixed | `AuditLog.KeepsNoTokenInAnotherSpelling` | None. |
| 892 | [Python took an alarm for an unreadable file](0892-an-alarm-was-taken-for-an-unreadable-file.md) | fixed | `test_an_alarm_is_not_taken_for_an_unreadable_file` | None. |
| 900 | [A frozen worker carried out an abandoned request](0900-a-frozen-worker-carried-out-an-abandoned-request.md) | fixed | `LateRequests` | One more request for each cancel and delete. |
| 910 | [Retired workers took the audit log along](0910-retired-workers-take-the-audit-log-along.md) | fixed | `AuditHandover` | `may-stop` for a worker sends its rings twice over the links, and can take 8 s longer. |
| 911 | [`init` gave the survivors new names](0911-init-gave-the-survivors-new-names.md) | fixed | `test_the_survivors_of_a_cluster_keep_their_names_and_so_their_data` | Where some hosts are listed, one that has changed its address needs its name put back by hand. |
| 912 | [A cancellation made a handle forget its blocks](0912-a-cancellation-made-a-handle-forget-its-blocks.md) | fixed | `test_cancelling_a_solved_job_does_not_make_a_caller_forget_its_blocks` | None. |
| 913 | [A renewal overwrote the authority's key](0913-a-renewal-overwrote-the-authoritys-key.md) | fixed | `test_renewal_does_not_overwrite_the_authority_s_key_if_its_certificate_is_missing` | None. |
| 914 | [A nearly diagonal matrix in two units was called free to move (open if both sides have mixed units)](0914-a-nearly-diagonal-matrix-in-two-units.md) | fixed in part | `Units.DoNotChangeTheVerdictOnANearlyDiagonalMatrix` | Three more passes over a refused matrix whose sweeps do not settle. |
| 920 | [A change of a share, a user or a worker names its version](0920-a-change-names-its-version.md) | fixed | `LateRequests.AWorkerThatNeverHearsOfTheHangUpUndoesNothing` | One more request and two more rounds among the voters for each such change, and a write where nothing changes. |
| 921 | [A list withholds only the job that is not on record](0921-a-list-withholds-what-is-not-on-record.md) | fixed | `TightCluster.AResultCanBeDeletedOnFullDisksAfterAllWorkersHaveEndedEmptyUploadsAtOnce` | Each list tries those records again, 16 at a time, which took 4 s with one of them on eight workers. |
| 922 | [A request that had been refused was carried out later](0922-a-refused-request-was-carried-out-later.md) | fixed | `LateRequests.AShareThatWasRefusedStaysSoOnceTheJobOrTheUserExists` | Two more rounds among the voters for such a refusal, and a small key for each unknown name that an admin gives. |
| 925 | [Voters compare their logs](0925-voters-compare-their-logs.md) | fixed in part | `CommittedLogs` | A supervisor reads up to 128 MB of log once, and then what is added, and keeps 1.6 MB. |
| 935 | [`init` still lost the names of survivors](0935-init-forgot-names.md) | fixed | `test_a_damaged_client_file_is_refused_and_kept` | `client.toml` has one more table, which clients ignore. |
| 936 | [A token in place of a name reached the voters' disks](0936-a-token-as-a-name-reached-the-voters.md) | fixed | `test_a_token_in_place_of_a_name_is_refused_and_reaches_no_voter` | One or two hashes for each run of 64 hex digits or more, in the first 512 characters of a name. |
| 937 | [`tempfile` swallowed an alarm](0937-tempfile-swallowed-an-alarm.md) | fixed | `test_an_alarm_is_not_lost_while_a_temporary_file_is_made` | The file has a name for a moment, so an interruption just then leaves an empty file. |
| 938 | [Uploads beside a dense job exceeded a worker's memory](0938-uploads-beside-a-dense-job-exceed-the-memory.md) | fixed | `ShortMemory.*` | Uploads to such workers are slower: the last row's took 21 s in place of 15. |
| 939 | [One slow part blocked its user's uploads](0939-one-slow-part-blocked-its-user.md) | fixed | `NarrowedPool.*` | Each slow request can delay those behind it by a second. |
| 945 | [Refinement stopped too early once it had found its zeros](0945-refinement-stopped-after-its-zeros.md) | fixed | `RegularSystem.WithAZeroIsRefinedBeyondAStepWithoutGain` | Up to three more passes in an FP64 attempt on such a system. |
| 946 | [A late record replaced an acknowledged job](0946-a-late-record-replaced-a-job.md) | fixed in part | `ALateRecord.DoesNotReplaceTheJobThatHasTakenItsId` | One more field in records that are written after a recovery, and 8 bytes a job in the store for each recovery. |
| 940 | [A masked entry in nested lists was taken for 0](0940-a-masked-entry-in-nested-lists.md) | fixed | `test_a_masked_entry_is_refused_in_nested_lists` | One more pass over nested lists. |
| 941 | [Octave's text was taken for numbers](0941-octaves-text-was-taken-for-numbers.md) | fixed | `test_octaves_text_is_not_taken_for_numbers` | None. |
| 942 | [A forgotten order chose another dataset](0942-a-forgotten-order-chose-another-dataset.md) | fixed | `test_no_rows_are_guessed_beside_those_that_another_order_would_give` | To upload K from a plain HDF5 file that also has n × k loads, give its name or its order. |
| 944 | [Octave rounded long integers](0944-octave-rounded-long-integers.md) | fixed | `test_octave_refuses_integers_that_a_double_cannot_hold` | Whoever wants them rounded calls `double` first. |
| 943 | [A commit took a rival's shape](0943-a-commit-took-a-rivals-shape.md) | fixed | `test_a_commit_keeps_its_shape_when_a_rival_has_opened_the_id_with_another` | A handle that only commits must be opened with A's type, or attached. |
| 948 | [`may-stop` lets a worker that is down go with the last copy of a cached matrix](0948-a-down-worker-may-go-with-a-cache.md) | open | `AWorkerThatIsDown.IsNotLetGoWithTheLastCopyOfACachedMatrix` |  |
| 949 | [`may-stop` left too few workers for the largest parts](0949-may-stop-left-too-few-for-large-parts.md) | fixed | `ManyWorkersThatAreToStop.LeaveEnoughToStoreTheLargestParts` | At most 124 of 256 workers may stop together, not 127. |
| 947 | [A handle that had put two contents in the same rows got an x](0947-a-handle-with-two-contents-got-an-x.md) | fixed | `test_a_handle_that_has_put_two_contents_in_the_same_rows_gets_no_x` | None. |
| 950 | [Three things that were not explained](0950-three-things-that-were-not-explained.md) | one explained, one likely, one not | `ShownProtection.Ignores*` |  |
| 951 | [The simulation replayed a negated matrix without its sign](0951-a-negated-rival-was-replayed-unnegated.md) | test replaced | `Simulation.KeepsEveryPromiseOnSeedsThatOnceFailed` |  |
| 952 | [A test took its baseline after the panels were written](0952-a-test-took-its-baseline-late.md) | test replaced | `test_bits_flipped_in_the_panels_in_memory_never_give_a_wrong_answer` |  |
| 953 | [Three jobs ahead of a light user, once](0953-three-jobs-ahead-of-a-light-user.md) | not explained |  |  |
| 957 | [An HDF5 draft outlived a timeout or Ctrl-C](0957-an-hdf5-draft-came-back.md) | fixed | `test_no_draft_stays_when_a_command_ends_before_its_hdf5_writer` | None. |
| 954 | [A dead sender's pieces blocked their own id](0954-a-dead-senders-pieces-blocked-their-id.md) | fixed in part | `AbandonedPieces.MakeWayForTheSameMatrixInWholeParts` | On such disks the later sender's pieces go too, and must be sent again. |
| 957 | [An HDF5 draft outlived a timeout or Ctrl-C](0957-an-hdf5-draft-came-back.md) | fixed | `test_no_draft_stays_when_a_command_ends_before_its_hdf5_writer` | A reader that loops on a damaged file outlives Ctrl-C by up to 20 s of processor time. |
| 960 | [Two histories were spliced at a cold start](0960-two-histories-were-spliced.md) | fixed in part | `Witnesses` | Where two histories meet and neither has five voters up, no voter starts. |
| 961 | [A damaged audit ring held up a drain](0961-a-damaged-audit-ring-held-up-a-drain.md) | fixed | `AuditHandover.OfARingThatWasCutShortHoldsUpNoDrain` | When a worker leaves with an unreadable file, the entries in it keep only their other copy. |
| 962 | [Voters vouched that should not have](0962-voters-vouched-that-should-not-have.md) | fixed | `Witnesses.ADiskThatKnowsItIsRolledBackVouchesForNobody` | A start that needs such a voter waits. |
| 963 | [Voters that ran on with a lost history were elected](0963-two-histories-are-kept-apart.md) | fixed in part | `test_voters_that_ran_on_with_a_lost_history_do_not_reach_the_others` | A new connection between two voters' etcd waits for one call between their supervisors. |
| 964 | [A lagging voter carried a lost history to the others](0964-a-lagging-voter-carried-a-lost-history.md) | fixed in part | `AVoterThatLaggedIsPartedFromOnceItTakesALostHistory` | Each supervisor makes 14 more small calls a second. |
| 965 | [A client ran out of files](0965-a-client-ran-out-of-files.md) | fixed | `Scarcity` | Threads that waited for one discovery all turn to the worker that it found. |
| 966 | [A commit failed unnoted](0966-a-commit-failed-unnoted.md) | fixed | `test_a_commit_without_memory_fails_and_leaves_no_x_of_another_b` | None. |
| 967 | [The caller's rounding mode](0967-the-callers-rounding-mode.md) | fixed | `test_the_callers_rounding_mode_changes_no_jobs_name_and_stays_the_callers` | A call saves and restores the environment. |
| 968 | [An upload read its replies in the caller's rounding mode](0968-an-upload-read-its-replies-in-the-callers-rounding-mode.md) | fixed | `test_a_sender_in_python_knows_its_upload_under_any_rounding_mode` | None to speak of. |
| 969 | [A client ran out of address space](0969-a-client-ran-out-of-address-space.md) | fixed in part | `test_a_program_with_little_address_space_gets_its_x_or_a_code` | Under a limit on memory, a client has fewer threads or none. |
| 970 | [Three gaps in a client that is short of memory](0970-three-gaps-in-a-client-without-memory.md) | fixed | `test_one_failed_allocation_in_a_flush_does_not_end_the_program` | Without threads, each call waits for the block before it. |
| 971 | [`may-stop` let the last holder of a result go if it was down](0971-may-stop-let-a-last-holder-go.md) | fixed | `ALastHolderThatIsDown.MayStopOnlyOnceItHasReturnedAndXIsCopied` | Naming a worker that is down waits for the store's count. |
| 972 | [Disks that were replaced in turn lost a matrix that was in use](0972-a-matrix-in-use-was-guarded-less.md) | fixed | `ACacheOfTwoCopies.OutlivesDisksThatAreReplacedInTurnWhileALoadCaseIsOpen` | `may-stop` waits for the second copies of such a matrix. |
| 973 | [`may-stop` counted on workers that were still joining](0973-may-stop-counted-on-newcomers.md) | fixed | `WorkersThatAreToStop.AreAMinorityAlsoWithoutNewcomersThatAreStillJoining` | The largest groups must wait until the newcomers have joined. |
| 974 | [Opening an upload with a larger size could cost its whole parts](0974-a-larger-shape-cost-whole-parts.md) | fixed | `Pieces.AndSoDoTheirPartsOnDisksThatKeepNoCaches` | One more field in a claim. The parts of a sender that dies at that moment stay a minute longer. |
| 975 | [Replacing two disks at once could lose a cached matrix](0975-two-disks-at-once-lose-a-cache.md) | fixed | `ACacheOfTwoCopies.OutlivesDisksThatAreReplacedInPairsAsSoonAsThatIsAllowed` | `may-stop` for several workers waits until the blocks that only they hold are copied. |
| 976 | [A new user inherited an admin's rights](0976-a-new-user-inherited-an-admins-rights.md) | fixed | `test_a_new_user_does_not_inherit_the_rights_of_an_admin_without_tokens` | `user add` for an admin without tokens needs `--admin` or `--no-admin`. |
| 977 | [An epoch that is given out again](0977-an-epoch-that-is-given-out-again.md) | fixed | `AnEpochThatIsGivenAgain.IsNotServedByTheSessionOfTheJobThatHadItBefore` | None while epochs are unique. |
| 978 | [`init` still replaced the admin's token](0978-init-replaced-the-admins-token.md) | fixed | `test_a_damaged_client_file_is_refused_and_kept` | A damaged `client.toml` must be mended first. Another token in it needs its digest in a node's file. |
| 979 | [A token without its prefix reached the audit log](0979-a-token-without-its-prefix-was-audited.md) | fixed | `test_a_token_without_its_prefix_is_not_in_the_audit_log`, `test_a_token_that_the_worker_does_not_know_is_not_in_the_audit_log` | Up to four more hashes for each run of 64 hex digits. |
| 980 | [A lineage's id came back, and jobs were lost](0980-a-lineages-id-came-back.md) | fixed | `SwappedVoters.AreFoundOutOnDisksThatOnceRecoveredTheJobsOfTheOthers` | `recover` takes about a second longer, and an election in that second may have it repeated. |
| 981 | [Two halves of the workers saw two recoveries, and a job was lost](0981-two-halves-saw-two-recoveries.md) | fixed | `SwappedVoters.AlsoIfEachRecoveryWasSeenByAnotherHalfOfTheWorkers` | A worker that joins just as a recovery ends may have it repeated. |
| 982 | [Removed workers were not heard, and a job was lost](0982-removed-workers-were-not-heard.md) | fixed | `SwappedVoters.AreFoundOutByRemovedWorkersThatWentOnWithTheOthers` | One more `recover` when such a worker returns with its disk and is let in. |
| 983 | [A removed worker that was kept out was never heard, and a job was lost](0983-a-worker-that-was-kept-out-was-never-heard.md) | fixed | `ALargeSiteWithoutTwoWhoKnowAJob.HearsThemWhenTheyAreLetIn` | Workers that are let in at different times need a `recover` each. |
| 984 | [`pdgesv` blamed an argument for a job that is too large](0984-pdgesv-blamed-b-for-its-size.md) | fixed | `test_the_stand_in_blames_no_argument_for_a_job_that_is_too_large` | One more pass over A or B, after a refusal. |
| 985 | [Another dataset was taken for A or b](0985-another-dataset-was-guessed.md) | fixed | `test_no_dataset_is_guessed_beside_another_that_may_hold_the_numbers` | More files need their datasets named, such as b beside two square matrices, or either beside a cell. |
| 986 | [A Matrix Market file was cut inside its last number](0986-a-last-number-was-cut.md) | fixed | `test_a_matrix_market_file_that_is_cut_inside_its_last_number_is_refused` | A whole file without its last newline is refused, and told to add one. |
| 987 | [A pause in a pipe was taken for its end](0987-a-pause-was-taken-for-the-end.md) | fixed | `test_a_pause_in_a_pipe_that_does_not_block_is_not_its_end` | None. |
| 988 | [Threads spoiled the program's warning filters](0988-threads-spoiled-the-warning-filters.md) | fixed | `test_a_call_leaves_the_warning_filters_of_other_threads_alone` | Python holds the words of 4 MiB of text at a time. |
| 989 | [A full temporary disk killed a Python program](0989-a-full-temporary-disk-killed-python.md) | fixed | `test_a_full_temporary_disk_is_an_error_and_no_signal` | None. |
| 990 | [Opening an upload with a larger size could cost its pieces](0990-a-larger-shape-cost-the-pieces.md) | fixed | `Pieces.TheyOutliveOtherShapesOnDisksThatAreMoreThanHalfFull` | The pieces of a sender that dies at that moment take their room for a minute longer. |
| 991 | [An old lineage solved another system's job](0991-an-old-lineage-solved-another-job.md) | fixed | `JobTable.TwoRecoveriesFromTheSameRecordsShareNoEpoch` | After a recovery, epochs have 16 digits. |
| 992 | [`may-stop` let a majority of the workers go](0992-may-stop-let-a-majority-go.md) | fixed | `WorkersThatAreToStop.AreAtMostAMinority` | Larger groups must restart in several turns. |
| 993 | [A share was taken from another dataset](0993-a-share-was-taken-from-another-dataset.md) | fixed | `test_both_clients_upload_the_only_dataset_with_n_columns_or_none` | Rows beside another dataset with n columns need their name. |
| 994 | [The transpose of a polymorphic array's component was misread](0994-a-polymorphic-transpose-was-misread.md) | fixed | `test_the_fortran_module_takes_sections_and_callbacks_and_stops_without_info` | The transpose of a record's only component is refused too, like that of any other: its descriptor is the same. |
| 995 | [A timeout struck after x was written](0995-a-timeout-struck-after-x-was-written.md) | fixed | `test_a_timeout_leaves_no_draft_and_fails_no_command_that_wrote_x` | A command may outlast its timeout by the time that renaming takes. |
| 996 | [Waiting pieces stood in the way of uploads](0996-waiting-pieces-stood-in-the-way.md) | fixed | `WaitingPieces.DoNotStandInTheWayOfTheirOwnUpload` | Pieces that no claim counts are dropped when their room is needed, and must be sent again. |
| 997 | [`may-stop` took a failed look for a yes](0997-may-stop-took-a-failed-look-for-a-yes.md) | fixed | `WorkersThatAreToStop.AreHeldUpIfTheyDoNotSayWhatTheyCache` | A group with a hung worker waits until that one is listed as down. |
| 998 | [A large matrix by columns could not be repeated](0998-a-repeat-by-columns-was-a-conflict.md) | fixed while A is stored | `test_a_large_matrix_by_columns_can_be_repeated_only_with_the_same_numbers` | Such a repeat has one worker read A. |
| 999 | [A decimal point of two bytes ended the calling program](0999-a-decimal-point-of-two-bytes.md) | fixed | `test_the_callers_decimal_point_changes_no_reply_and_stays_the_callers` | None. |
