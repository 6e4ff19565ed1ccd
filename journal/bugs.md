# Bug reports and independent checks

Each report has the symptom, the cause and the fix of its day. [The manual](../docs/known-issues.md) lists what is still open.

## Checks, and what they found

- 0081 [When the coordinator reaches everyone, and they do not reach each other](0081-partial-cuts.md)
- 0111 [Two faults that the simulation found once jobs overlapped](0111-found-by-bursts.md)
- 0150 [What a second reading of the late changes found](0150-review.md)
- 0151 [Six of 100,032 seeds that did not finish in time](0151-six-stalls.md)
- 0201 [A hang, a bystander, and an empty cluster that is not new](0201-three-gaps.md)
- 0220 [A review of the speed work](0220-review-of-the-speed-work.md)
- 0302 [A matrix that was not evicted, and turns for disk space](0302-caches-and-turns.md)
- 0310 [An attack on the seams](0310-an-attack-on-the-seams.md)
- 0320 [Are the changed tests as strict as before?](0320-are-the-tests-as-strict.md)
- 0325 [A checkpoint that went back](0325-a-checkpoint-that-went-back.md)
- 0326 [A storm that failed by chance](0326-a-storm-that-failed-by-chance.md)
- 0327 [gRPC's resolver: a worker that spins, and a voter that stays out](0327-the-resolver.md)
- 0328 [A false all-clear from the wardens](0328-a-false-all-clear.md)
- 0337 [A failed sync stays failed](0337-a-failed-sync-stays-failed.md)
- 0430 [A floating body is refused by its measured residual and error](0430-measuring-the-residual-and-the-digits.md)
- 0442 [The C library's 256 MB did not hold for threads, so it has a heap of its own](0442-the-librarys-256-mb.md)
- 0480 [Rounding to zero only where an equation needs it](0480-zeros-only-where-an-equation-needs-them.md)
- 0481 [Three holes that the fixes of 0411, 0420 and 0421 had opened](0481-full-disks-clocks-and-spills.md)
- 0482 [Two more places that counted only those who were there](0482-counting-voters-and-workers.md)
- 0483 [A second reading of the fixes 0400 to 0431, and of the tests that they changed](0483-checking-the-fixes.md)
- 0486 [What the whole suite found after thirty commits](0486-the-suite-after-thirty-commits.md)
- 0570 [A job that was solved as its input was lost, and three seeds](0570-a-job-that-was-solved-as-its-input-was-lost.md)
- 0571 [What fresh seeds and tighter checks found](0571-what-fresh-seeds-and-tighter-checks-found.md)
- 0590 [When the disks shrink under a deferred burst](0590-giving-up-room.md)
- 1070 [Bulk traffic cost the cluster its quorum](1070-bulk-traffic-cost-the-quorum.md)
- 1071 [etcd waited for its core](1071-etcd-waited-for-its-core.md)
- 1091 [Three gaps in the generations](1091-three-gaps-in-the-generations.md)
- 1100 [An independent check of uploads and matrices](1100-a-check-of-uploads-and-matrices.md)
- 1110 [Are the replaced tests as strict?](1110-are-the-replaced-tests-as-strict.md)
- 1120 [The log of past audits](1120-the-log-of-past-audits.md)
- 1121 [Auditing generations and matrices](1121-auditing-generations-and-matrices.md)
- 1130 [An independent check of the verdict and the readers](1130-a-check-of-the-verdict-and-the-readers.md)
- 1380 [An independent check of the upload](1380-an-independent-check-of-the-upload.md)
- 1385 [An independent check of the low-rank solve](1385-an-independent-check-of-the-low-rank-solve.md)
- 1395 [An independent check of the new solve: its tests, its phases and an audit](1395-an-independent-check-of-the-new-solve.md)
- 1490 [A hundred load cases got slower: the wide kernel on AVX2](1490-the-wide-kernel-on-avx2.md)
- 1531 [A half-closed connection got no reply](1531-a-half-closed-connection-got-no-reply.md)
- 1533 [Overrun links were called dead](1533-overrun-links-were-called-dead.md)
- 1550 [An independent check of models and patches](1550-an-independent-check-of-models-and-patches.md)
- 1555 [An independent check of the new paths under faults](1555-an-independent-check-under-faults.md)
- 1558 [An independent check of many jobs, relays and recovery](1558-an-independent-check-of-many-jobs-and-relays.md)
- 1562 [Requests that made each other late](1562-requests-that-made-each-other-late.md)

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

## Of the last changes

- 1645 [Senders leave notes and receipts](1645-senders-leave-notes.md)
- 1646 [Rounding that only the numbers show](1646-rounding-that-only-the-numbers-show.md)
- 1647 [The least window was a second of a slow link](1647-the-least-window-was-a-second.md)
- 1648 [The smaller known issues, and four seeds](1648-the-smaller-known-issues.md)
- 1740 [An independent check of the stand-ins, held factors and the manual](1740-an-independent-check-of-the-stand-ins-and-held-factors.md)
- 1745 [An independent check of the ledger and the promises](1745-an-independent-check-of-the-ledger-and-the-promises.md)
- 1750 [An independent check of the solve, the upload and the verdict](1750-an-independent-check-of-the-solve-the-upload-and-the-verdict.md)
- 1760 [An independent check after the last fixes](1760-an-independent-check-after-the-last-fixes.md)

## Since 6eb1987f

Entries before 2074 may speak of running beside 6eb1987f, which that one has ended.

- 1800 [A second upgrade went by a disk of the first](1800-a-second-upgrade-went-by-the-first.md)
- 1801 [Removed workers took a record along](1801-removed-workers-took-a-record-along.md)
- 1802 [An import deleted the cluster's own job](1802-an-import-deleted-the-clusters-job.md)
- 1803 [An import erased a pinned matrix](1803-an-import-erased-a-pinned-matrix.md)
- 1804 [One damaged database became every voter's](1804-one-damaged-database-became-everybodys.md)
- 1805 [A failed query for space was taken for a full disk](1805-a-failed-query-was-a-full-disk.md)
- 1806 [Shares that were only in etcd](1806-shares-that-were-only-in-etcd.md)
- 1807 [Access that was ended outlived an import](1807-ended-access-outlived-an-import.md)
- 1808 [A lowered `founding_workers` was ignored](1808-a-lowered-founding-workers-was-ignored.md)
- 1809 [Empty disks voided jobs unasked](1809-empty-disks-voided-jobs-unasked.md)
- 1810 [A dropped site's workers came back](1810-a-dropped-sites-workers-came-back.md)
- 1811 [A corrupt record in etcd stopped a worker](1811-a-corrupt-record-stopped-a-worker.md)
- 1812 [Monitoring was silent when it mattered](1812-monitoring-was-silent-when-it-mattered.md)
- 1850 [A drain left flushed blocks behind](1850-a-drain-left-flushed-blocks-behind.md)
- 1851 [The last copy of a matrix was let go](1851-the-last-copy-of-a-matrix-was-let-go.md)
- 1852 [`remove` proved nothing](1852-remove-proved-nothing.md)
- 1853 [A model's data killed workers](1853-a-models-data-killed-workers.md)
- 1854 [The audit log's copy was made once](1854-the-audit-logs-copy-was-made-once.md)
- 1855 [Hanging models held every place](1855-hanging-models-held-every-place.md)
- 1856 [Drains and removals at once passed the guard](1856-changes-at-once-passed-the-guard.md)
- 1857 [The unit stopped a worker with its model](1857-the-unit-stopped-a-worker-with-its-model.md)
- 1858 [`remove` left one site](1858-remove-left-one-site.md)
- 1859 [A deadly job was retried for ever](1859-a-deadly-job-was-retried-for-ever.md)
- 1860 [A Slurm worker stayed drained](1860-a-slurm-worker-stayed-drained.md)
- 1900 [Rivals for one id crashed workers](1900-rivals-for-one-id-crashed-workers.md)
- 1901 [What belongs to an upload goes with it](1901-what-belongs-to-an-upload-goes-with-it.md)
- 1902 [The service issues the run](1902-the-service-issues-the-run.md)
- 1903 [A repetition left the job out of its group](1903-a-repetition-left-the-job-out-of-its-group.md)
- 1904 [Ended access came back](1904-ended-access-came-back.md)
- 1905 [A reader could pin another user's patch](1905-a-reader-could-pin-another-users-patch.md)
- 1906 [Open load cases kept patches outside the quota](1906-open-load-cases-kept-patches-outside-the-quota.md)
- 1907 [A refused model stayed open](1907-a-refused-model-stayed-open.md)
- 1908 [The audit log left fetched results out](1908-the-audit-log-left-fetched-results-out.md)
- 1909 [A reader's third chained load case was refused](1909-a-readers-third-chained-load-case-was-refused.md)
- 1910 [Without a quorum the list was partial](1910-without-a-quorum-the-list-was-partial.md)
- 1911 [Adding a user was not one change](1911-adding-a-user-was-not-one-change.md)
- 1950 [A verdict served other errors than it had judged](1950-a-verdict-served-other-errors.md)
- 1951 [Loads in text counted as exact](1951-loads-in-text-counted-as-exact.md)
- 1952 [Floating bodies are told by their sums](1952-floating-bodies-are-told-by-their-sums.md)
- 1953 [A zero pivot named no unknown](1953-a-zero-pivot-named-no-unknown.md)
- 1954 [Two gaps in a model's gate, and one in its b](1954-two-gaps-in-a-models-gate.md)
- 1955 [A held solve trusted its copies of b and x](1955-a-held-solve-trusted-its-copies.md)
- 1956 [The error estimate was under the entries' own error](1956-the-estimate-was-under-the-entries-error.md)
- 1957 [Slow disks counted as hangs](1957-slow-disks-counted-as-hangs.md)
- 1958 [A failed order for a strip was never repeated](1958-a-failed-order-for-a-strip-was-never-repeated.md)
- 2000 [The stand-ins deleted the only copy of a matrix](2000-the-stand-ins-deleted-the-only-copy.md)
- 2001 [A living program lost its matrix to an outage or its quota of jobs](2001-a-living-program-lost-its-pin.md)
- 2002 [A repeated factorisation stored nothing, and a load case kept nothing](2002-a-repeated-factorisation-stored-nothing.md)
- 2003 [A failed call of a stand-in destroyed A](2003-a-failed-call-destroyed-a.md)
- 2004 [`p?gesv` overwrote A and kept only a cache](2004-pgesv-kept-only-a-cache.md)
- 2005 [A saved handle or a pickle reached another matrix](2005-a-saved-handle-reached-another-matrix.md)
- 2006 [Determinants of 0, or of the wrong sign, under the stand-in](2006-determinants-under-the-stand-in.md)
- 2007 [A program with 64-bit integers got a 32-bit LAPACK](2007-a-64-bit-program-got-a-32-bit-lapack.md)
- 2008 [LAPACK's drivers dropped the stand-in's INFO](2008-drivers-dropped-our-info.md)
- 2009 [A Python program crashed as it exited](2009-python-crashed-at-its-exit.md)
- 2010 [Three faults of a handle that factors](2010-three-small-faults-of-handles.md)
- 2011 [What held factors deleted too soon, or ignored](2011-what-held-factors-deleted-or-ignored.md)
- 2012 [`status` called a lost patched matrix stored](2012-status-stored-a-lost-patch.md)
- 2013 [In Octave, a single b had a sound matrix refused](2013-a-single-b-counted-for-a-in-octave.md)
- 2014 [glibc ended a program that had used `dlopen` and had no memory](2014-dlopen-without-memory.md)
- 2050 [One wrong clock ended pins](2050-one-wrong-clock-ended-pins.md)
- 2051 [A mended clock expired every token](2051-a-mended-clock-expired-every-token.md)
- 2052 [init parted nodes from their data](2052-init-parted-nodes-from-their-data.md)
- 2053 [init turned guards off when the voters changed](2053-init-turned-guards-off-when-the-voters-changed.md)
- 2054 [init counted a chosen founding_workers again](2054-init-counted-a-chosen-founding-workers-again.md)
- 2055 [x replaced inputs that the command had not been given](2055-x-replaced-inputs-that-the-command-had-not-been-given.md)
- 2056 [A sweep erased results before it had replaced them](2056-a-sweep-erased-results-before-it-had-replaced-them.md)
- 2057 [An Outcome returned a later sweep's x](2057-an-outcome-returned-a-later-sweeps-x.md)
- 2058 [Python solved the namesake of a linked dataset](2058-python-solved-the-namesake-of-a-linked-dataset.md)
- 2059 [Text was read in one way because the true one failed](2059-text-was-read-in-one-way-because-the-true-one-failed.md)
- 2060 [netCDF's missing entries were solved as numbers](2060-netcdfs-missing-entries-were-solved-as-numbers.md)
- 2061 [A write through a memory map was not noticed](2061-a-write-through-a-memory-map-was-not-noticed.md)
- 2062 [Options were taken for something else](2062-options-were-taken-for-something-else.md)
- 2063 [Python refused a sparse b](2063-python-refused-a-sparse-b.md)
- 2064 [An interrupted init renamed every worker](2064-an-interrupted-init-renamed-every-worker.md)
- 2065 [x replaced a file of several Fortran records](2065-x-replaced-a-file-of-several-fortran-records.md)
- 2066 [Lines of missing values vanished](2066-lines-of-missing-values-vanished.md)
- 2067 [More of netCDF's gaps were overlooked](2067-more-of-netcdfs-gaps-were-overlooked.md)
- 2068 [Python lost what an open dataset means](2068-python-lost-what-an-open-dataset-means.md)
- 2069 [A sparse b got other imaginary parts](2069-a-sparse-b-got-other-imaginary-parts.md)
- 2070 [A vector was solved in place of n load cases](2070-a-vector-was-solved-in-place-of-n-load-cases.md)
- 2071 [Python raised TypeError when the voters failed](2071-python-raised-typeerror-when-the-voters-failed.md)
- 2072 [Python could not repeat a load case after its base was deleted](2072-python-could-not-repeat-a-load-case-after-its-base-was-deleted.md)
- 2073 [init wrote a second file for a renamed worker](2073-init-wrote-a-second-file-for-a-renamed-worker.md)
- 2074 [Going back a release erased a renewed pin](2074-going-back-a-release-erased-a-renewed-pin.md)
- 2075 [One fast clock lengthened every pin](2075-one-fast-clock-lengthened-every-pin.md)
- 2076 [A load case that shared passes saved an attempt without a log](2076-a-load-case-that-shared-passes-saved-an-attempt-without-a-log.md)
- 2077 [What the fixes since 6eb1987f cost the main job](2077-what-the-fixes-since-6eb1987f-cost-the-main-job.md)
- 2078 [The dashboard's slow worker was not slow on a busy machine](2078-the-dashboards-slow-worker-was-not-slow-on-a-busy-machine.md)
- 2100 [A forced recovery revived access](2100-a-forced-recovery-revived-access.md)
- 2101 [A starting worker went by its old tokens](2101-a-starting-worker-went-by-its-old-tokens.md)
- 2102 [Old disks joined with void records](2102-old-disks-joined-with-void-records.md)
- 2103 [Added workers outvoted a return to copies](2103-added-workers-outvoted-a-return-to-copies.md)
- 2104 [Lost voters took the length of the outage along](2104-lost-voters-took-the-length-of-the-outage-along.md)
- 2105 [An unshare on full disks ended other shares](2105-an-unshare-on-full-disks-ended-other-shares.md) (replaced in part by 3501)
- 2106 [Imports lost pins and forgot names](2106-imports-lost-pins-and-forgot-names.md)
- 2107 [Values in etcd had no checksum](2107-values-in-etcd-had-no-checksum.md)
- 2108 [Four gaps in the voters' upkeep](2108-four-gaps-in-the-voters-upkeep.md)
- 2109 [A crowd cost the quorum](2109-a-crowd-cost-the-quorum.md)
- 2110 [One upgraded worker shut the others out](2110-one-upgraded-worker-shut-the-others-out.md)
- 2111 [A small job gave up during a founding](2111-a-small-job-gave-up-during-a-founding.md)
- 2112 [Giving up workers skipped the guard on sites](2112-giving-up-workers-skipped-the-guard-on-sites.md)
- 2113 [The soak excused any checkpoint after a rollback](2113-the-soak-excused-any-checkpoint-after-a-rollback.md)
- 2114 [Live workers were given up](2114-live-workers-were-given-up.md)
- 2150 [Two disks at once lost flushed pieces](2150-two-disks-at-once-lost-flushed-pieces.md)
- 2151 [The room that repair took never came back](2151-the-room-that-repair-took-never-came-back.md)
- 2152 [Half of the workers never asked for lost parts](2152-half-of-the-workers-never-asked-for-lost-parts.md)
- 2153 [Narrower tiles were tried where nothing had grown](2153-narrower-tiles-were-tried-where-nothing-had-grown.md)
- 2154 [A later pin took the room for snapshots](2154-a-later-pin-took-the-room-for-snapshots.md)
- 2155 [A bare majority stored nothing](2155-a-bare-majority-stored-nothing.md)
- 2156 [Two uploads were granted the same room](2156-two-uploads-were-granted-the-same-room.md)
- 2157 [Sixteen blocked jobs hid the rest of the queue](2157-sixteen-blocked-jobs-hid-the-rest-of-the-queue.md)
- 2158 [The scrub began again at every start](2158-the-scrub-began-again-at-every-start.md)
- 2159 [A patch stayed evicted after it was sent again](2159-a-patch-stayed-evicted-after-it-was-sent-again.md)
- 2160 [A removal took effect unchecked while half were down](2160-a-removal-took-effect-unchecked-while-half-were-down.md)
- 2161 [What small and mixed clusters still cannot keep](2161-what-small-and-mixed-clusters-still-cannot-keep.md)
- 2170 [The all-clear left out weak stripes](2170-the-all-clear-left-out-weak-stripes.md)
- 2200 [A hanging model kept others waiting for memory](2200-a-hanging-model-kept-others-waiting-for-memory.md)
- 2201 [A model that outgrew its worker was tried for ever](2201-a-model-that-outgrew-its-worker-was-tried-for-ever.md)
- 2202 [The processes of trials were not counted](2202-the-processes-of-trials-were-not-counted.md)
- 2203 [A deletion during an opening crashed the worker](2203-a-deletion-during-an-opening-crashed-the-worker.md)
- 2204 [Requests that name only an id met a later job](2204-requests-that-name-only-an-id-met-a-later-job.md)
- 2205 [A plain upload inherited shares by name and shape](2205-a-plain-upload-inherited-shares-by-name-and-shape.md)
- 2206 [A second version of a part could go unnoted](2206-a-second-version-could-go-unnoted.md)
- 2207 [Status read only the first uses of a model](2207-status-read-only-the-first-uses-of-a-model.md)
- 2208 [Three tests of uploads had been weakened](2208-three-tests-of-uploads-had-been-weakened.md)
- 2209 [Deleting load cases erased their patch](2209-deleting-load-cases-erased-their-patch.md)
- 2210 [Ending a group took a job of another](2210-ending-a-group-took-a-job-of-another.md)
- 2130 [Suspended shares passed to other numbers and other users](2130-suspended-shares-passed-to-others.md)
- 2131 [Members that returned during a founding lost their jobs](2131-members-that-returned-during-a-founding-lost-their-jobs.md)
- 2132 [A guess of the time ended tokens, and lengthened new ones](2132-a-guess-of-the-time-ended-tokens.md)
- 2211 [Two refusals of a patch passed for bad input](2211-two-refusals-of-a-patch-passed-for-bad-input.md)
- 2250 [A fault cost a whole refinement, or a whole ordering](2250-a-fault-cost-a-whole-refinement.md)
- 2251 [Early work outran its saves, and merging had none](2251-early-work-outran-its-saves.md)
- 2252 [A deadly job stopped half of a small cluster](2252-a-deadly-job-stopped-half-of-a-small-cluster.md)
- 2253 [The verdict's wide passes were not counted, and the rounds' bound was not tested](2253-two-uses-of-memory-had-no-check.md)
- 2254 [An x without room held its matrix, and compressing counted as a stall](2254-an-x-without-room-held-its-matrix.md)
- 2255 [A session kept a view of its plan](2255-a-session-kept-a-view-of-its-plan.md)
- 2256 [Three tests of jobs had been weakened](2256-three-tests-of-jobs-had-been-weakened.md)
- 2257 [A power cut cost more than the budget, and repeated faults still held a job up](2257-a-power-cut-cost-more-than-the-budget.md)
- 2300 [The stand-ins' pivots gave an arbitrary sign of the determinant](2300-the-sign-of-the-determinant.md)
- 2301 [Noise in place of zeros was scaled up as a unit](2301-noise-in-place-of-zeros.md)
- 2302 [Loads that were rounded and then saved as float64 counted as exact](2302-rounded-loads-in-float64.md)
- 2303 [Floating bodies left traces that nothing read](2303-more-traces-of-floating-bodies.md)
- 2304 [With scales, the error estimate was in multiples of them](2304-the-error-estimate-was-in-stated-sizes.md)
- 2305 [A program waited in silence for its own pins](2305-a-program-waited-for-its-own-pins.md)
- 2306 [After `dlopen`, glibc could still end a program in the library's own threads](2306-thread-variables-after-dlopen.md)
- 2307 [A request during an outage made it count against a pin](2307-a-request-made-an-outage-count-against-a-pin.md)
- 2308 [An outage erased a pinned model](2308-an-outage-erased-a-pinned-model.md)
- 2309 [A program that joined a thread at its exit never ended](2309-a-thread-could-not-end-at-the-exit.md)
- 2310 [`p?gesv` hung if a variable reached only some processes](2310-ranks-with-other-variables.md)
- 2311 [Leaving a named model's factors deleted its x](2311-leaving-a-named-models-factors-deleted-x.md)
- 2312 [Another library's LAPACK passed for the program's](2312-another-librarys-lapack.md)
- 2313 [A load case's cache passed for a longer pin](2313-a-cache-passed-for-a-longer-pin.md)
- 2350 [A frozen coordinator ran on for a moment](2350-a-frozen-coordinator-ran-on-for-a-moment.md)
- 2351 [Ordinary files were refused](2351-ordinary-files-were-refused.md)
- 2352 [An upgraded cluster kept the earlier defaults](2352-an-upgraded-cluster-kept-the-earlier-defaults.md)
- 2353 [result replaced the job's own b](2353-result-replaced-the-jobs-own-b.md)
- 2354 [A load case took a vector in place of n load cases](2354-a-load-case-took-a-vector-in-place-of-n-load-cases.md)
- 2355 [Raw files and pipes ignored options](2355-raw-files-and-pipes-ignored-options.md)
- 2356 [x replaced a raw matrix that had a header](2356-x-replaced-a-raw-matrix-that-had-a-header.md)
- 2357 [A first parameter of asterisks was taken for a heading](2357-a-first-parameter-of-asterisks-was-taken-for-a-heading.md)
- 2358 [Python failed on an HDF5 name that is not UTF-8](2358-python-failed-on-an-hdf5-name-that-is-not-utf-8.md)
- 2359 [One wrong clock among a bare majority ended new pins and tokens](2359-one-wrong-clock-among-a-bare-majority-ended-new-pins-and-tokens.md)
- 2400 [Tests that could fail though the service was right](2400-tests-that-raced-the-service.md)
- 2450 [One issued run for two matrices](2450-one-issued-run-for-two-matrices.md)
- 2451 [result replaced the scales and their b](2451-result-replaced-the-scales-and-their-b.md)
- 2452 [Sparse loads in MAT-files of version 4 were refused](2452-sparse-loads-in-mat-files-of-version-4-were-refused.md)
- 2453 [x replaced inputs that need options to be read](2453-x-replaced-inputs-that-need-options-to-be-read.md)
- 2454 [Python failed on a dataset whose own path is not UTF-8](2454-python-failed-on-a-dataset-whose-own-path-is-not-utf-8.md)
- 2455 [A first parameter behind an odd character was dropped](2455-a-first-parameter-behind-an-odd-character-was-dropped.md)
- 2456 [The audit log dropped entries on full disks](2456-the-audit-log-dropped-entries-on-full-disks.md)
- 2457 [The libraries could not factor a model that computes no b](2457-the-libraries-could-not-factor-a-model-that-computes-no-b.md)
- 2458 [Octave's sparse logical b was read as its indices](2458-octaves-sparse-logical-b-was-read-as-its-indices.md)
- 2459 [One slow clock ended new pins while half of the workers were down](2459-one-slow-clock-ended-new-pins-while-half-of-the-workers-were-down.md)
- 2460 [b was refused beside a matrix with an unusual name](2460-b-was-refused-beside-a-matrix-with-an-unusual-name.md)
- 2500 [Removed workers founded without the members](2500-removed-workers-founded-without-the-members.md) (replaced in part by 3200)
- 2501 [Keys in etcd had no checksum](2501-keys-in-etcd-had-no-checksum.md)
- 2502 [A revoked admin could order a recovery](2502-a-revoked-admin-could-order-a-recovery.md)
- 2503 [A committed id went to other data, and lost voters forgot late requests](2503-a-committed-id-went-to-other-data.md)
- 2504 [An import made void records count](2504-an-import-made-void-records-count.md)
- 2505 [A cache stayed lost after an import](2505-a-cache-stayed-lost-after-an-import.md)
- 2506 [An import resumed an upload's ended share](2506-an-import-resumed-an-uploads-ended-share.md)
- 2507 [A replacement disk ended the doubt](2507-a-replacement-disk-ended-the-doubt.md) (replaced in part by 3201)
- 2508 [A worker that was kept out admitted its own tokens](2508-a-worker-that-was-kept-out-admitted-its-own-tokens.md)
- 2509 [Giving up workers left one site](2509-giving-up-workers-left-one-site.md)
- 2510 [No user could be removed on full disks](2510-no-user-could-be-removed-on-full-disks.md)
- 2550 [The all-clear left out uploaded rows and the records of shares](2550-the-all-clear-left-out-uploaded-rows-and-the-records-of-shares.md)
- 2551 [The all-clear left out pieces from before the cluster grew](2551-the-all-clear-left-out-pieces-from-before-the-cluster-grew.md)
- 2552 [Senders that had not said that they stay got one copy](2552-senders-that-had-not-said-that-they-stay-got-one-copy.md)
- 2553 [Two disks lost a matrix that was promised for a day](2553-two-disks-lost-a-matrix-that-was-promised-for-a-day.md)
- 2554 [Factoring a model again after its pin was refused](2554-factoring-a-model-again-after-its-pin-was-refused.md)
- 2555 [An expired upload kept all but one of its readers](2555-an-expired-upload-kept-all-but-one-of-its-readers.md)
- 2556 [Status understated the pin of a busy model](2556-status-understated-the-pin-of-a-busy-model.md)
- 2557 [A crowd on narrow links cost a small cluster its quorum](2557-a-crowd-on-narrow-links-cost-a-small-cluster-its-quorum.md)
- 2558 [The readers of a wide pass held more than was counted](2558-the-readers-of-a-wide-pass-held-more-than-was-counted.md)
- 2559 [A job that waits for a delegate waits only for its turn](2559-a-job-that-waits-for-a-delegate-waits-only-for-its-turn.md)
- 2560 [Data must take more room while many workers are down](2560-data-must-take-more-room-while-many-workers-are-down.md)
- 2561 [A forced recovery gave caches up that an import brought back](2561-a-forced-recovery-gave-caches-up-that-an-import-brought-back.md)
- 2562 [A lost pinned patch was shown as stored and could not be sent again](2562-a-lost-pinned-patch-was-shown-as-stored-and-could-not-be-sent-again.md)
- 2650 [OpenBLAS passed for a LAPACK that the linker had dropped](2650-openblas-passed-for-a-dropped-lapack.md)
- 2651 [The matrices of earlier `?gesv` calls gave way on full disks](2651-earlier-matrices-gave-way.md)
- 2652 [Larger noise, and noise in many lines, passed for a unit](2652-noise-is-told-by-its-form.md)
- 2653 [A rounded frame that could turn got an x, and an exact cantilever got none](2653-rounded-frames.md)
- 2654 [In Octave, a stated error lowered that of a single A](2654-octave-lowered-the-error-of-a-single.md)
- 2655 [An attached handle lost its matrix](2655-an-attached-handle-lost-its-matrix.md)
- 2656 [A program that joined a working thread at its exit never ended](2656-a-working-thread-could-not-be-joined.md)
- 2670 [A matrix that had gone through float32 could decide x](2670-a-widened-matrix-decided-x.md)
- 2671 [Rounded loads passed for exact after a change of units](2671-rounded-loads-in-other-units.md)
- 2672 [An x far under its stated sizes can be mostly error](2672-an-x-far-under-its-stated-sizes.md)
- 2673 [Exact smoothers, and a body on very weak springs, were called rounded](2673-two-exact-systems-were-called-rounded.md)
- 2674 [A joined thread tried to connect for ever at the exit](2674-a-thread-tried-to-connect-for-ever-at-the-exit.md)
- 2675 [A floating body that was left to the real library got an x](2675-the-real-library-solved-a-floating-body.md)
- 2676 [An earlier release's Octave call with a single A could not be repeated](2676-an-earlier-octave-call-could-not-be-repeated.md)
- 2677 [Now and then, rounded loads decided x all the same](2677-one-draw-missed-the-weakest-motion.md)
- 2850 [The x of a matrix that was left to the real library got no verdict](2850-the-real-librarys-x-gets-the-verdict.md) (replaced in part by 3250)
- 2851 [A loop of p?gesv on unaligned submatrices unpinned the earlier ones](2851-an-unaligned-loop-unpinned-its-matrices.md)
- 2852 [Numbers that had gone through float32 could still decide x](2852-float32-in-disguise.md)
- 2853 [A beam of equal members, printed with seven digits, was 31% off](2853-the-rounding-of-equal-members-adds-up.md)
- 2854 [Two earlier calls are other jobs after the upgrade](2854-two-earlier-calls-are-other-jobs.md)
- 2856 [Rows in other units passed for exact penalties](2856-rows-in-other-units-passed-for-penalties.md)
- 2870 [An exact beam on a regular mesh passed for float32](2870-an-exact-mesh-passed-for-float32.md)
- 2871 [LAPACK's own probe passed for a rounded load](2871-lapacks-probe-passed-for-a-rounded-load.md)
- 2872 [A harmless first load cleared a rounded matrix](2872-a-harmless-first-load-cleared-a-matrix.md)
- 2873 [Exact entries made the local factors exact](2873-exact-entries-made-the-factors-exact.md)
- 2874 [Exact rows were charged with other rows' float32](2874-exact-rows-were-charged-with-float32.md)
- 2875 [A cantilever's round data passed for a coarse print](2875-round-data-passed-for-a-coarse-print.md)
- 2876 [ScaLAPACK ended the program if the copy just fitted](2876-scalapack-ended-if-the-copy-just-fitted.md)
- 2877 [A later local solve can miss the gate](2877-a-later-local-solve-can-miss-the-gate.md)
- 3050 [The stand-ins' own verdict took hours for many loads](3050-the-local-verdict-took-hours-for-many-loads.md)
- 3051 [The verdict could take the memory of PBLAS, and a shared cgroup was not counted](3051-the-verdict-could-take-the-memory-of-pblas.md)
- 3052 [Factors that equalled a refused matrix were refused](3052-factors-that-equalled-a-refused-matrix.md)
- 2563 [Uploaded rows were evicted after two idle minutes](2563-uploaded-rows-were-evicted-after-two-idle-minutes.md)
- 2700 [The Slurm script awaited a cluster that needed its worker](2700-the-slurm-script-awaited-a-cluster-that-needed-its-worker.md)
- 2701 [Nothing paged when only one site had workers](2701-nothing-paged-when-only-one-site-had-workers.md)
- 2702 [A slow disk was asked for each row](2702-a-slow-disk-was-asked-for-each-row.md)
- 2703 [A removed worker could still be listed](2703-a-removed-worker-could-still-be-listed.md)
- 2704 [What is left of the weakened tests](2704-what-is-left-of-the-weakened-tests.md)
- 2511 [An outage counted against imported pins](2511-an-outage-counted-against-imported-pins.md)
- 2512 [A doubt ended by an old roster](2512-a-doubt-ended-by-an-old-roster.md) (replaced in part by 3201)
- 2520 [Remove trusted an old drain](2520-remove-trusted-an-old-drain.md)
- 2521 [Survivors erased what an import needed](2521-survivors-erased-what-an-import-needed.md)
- 2522 [A lost cache blocked removals](2522-a-lost-cache-blocked-removals.md)
- 2523 [An outage counted against an imported renewal](2523-an-outage-counted-against-an-imported-renewal.md)
- 2524 [A recovery overwrote the list of missed deletes](2524-a-recovery-overwrote-the-list-of-missed-deletes.md)
- 2950 [An import bound an id to other numbers](2950-an-import-rebound-an-id.md)
- 2951 [An automatic import renamed a job in silence](2951-an-automatic-import-renamed-in-silence.md)
- 2952 [A revoked token around an import](2952-a-revoked-token-around-an-import.md)
- 2953 [A checkpoint on voters that start late](2953-a-checkpoint-on-late-voters.md)
- 2954 [`may-stop` named no job whose data was missing](2954-may-stop-named-no-job.md)
- 2955 [A fast clock delays valid tokens while half of the workers are down](2955-a-fast-clock-with-half-down.md)
- 2956 [Importing retired workers ended a doubt](2956-retired-workers-ended-a-doubt.md) (replaced in part by 3201)
- 2957 [Given-up workers imported themselves](2957-given-up-workers-imported-themselves.md)
- 2958 [An automatic import dropped users and tokens](2958-an-automatic-import-dropped-users.md)
- 2959 [An imported job could have no owner](2959-an-imported-job-could-have-no-owner.md)
- 2960 [No token could order a recovery after a rotation](2960-no-token-could-recover-after-a-rotation.md)
- 2970 [A doubt outlasted the import of every member](2970-a-doubt-outlasted-every-import.md) (replaced in part by 3201)
- 2971 [An automatic import revived access](2971-an-automatic-import-revived-access.md)
- 2972 [Two larger shapes waited for each other for good](2972-larger-shapes-waited-for-good.md) (replaced in part by 3503)
- 2973 [A lone taker refused senders that stay](2973-a-lone-taker-refused-senders-that-stay.md)
- 2974 [A doubt ended while half of the workers were unheard](2974-a-doubt-ended-with-half-unheard.md) (replaced in part by 3201)
- 2975 [Evicted caches kept `cluster` counting](2975-evicted-caches-slowed-the-count.md)
- 2600 [A job that crashed its workers, or outgrew their memory, stopped them and never failed](2600-a-job-that-crashed-its-workers-never-failed.md)
- 2601 [A power cut cost more than the budget: the second attempt](2601-snapshots-for-a-power-cut.md)
- 2602 [Helpers and passengers lost their whole refinement](2602-helpers-and-passengers-lost-their-refinement.md)
- 2603 [An outage counted as work, and a later fault lost it](2603-an-outage-counted-as-work.md)
- 2604 [One worker with less memory failed a sound model](2604-a-small-worker-failed-a-sound-model.md)
- 2605 [Eleven passes where three are usual](2605-eleven-passes.md)
- 2606 [A model that differs between processes was solved](2606-an-unsteady-model-was-solved.md)
- 2620 [One slow worker failed a sound model](2620-a-slow-worker-failed-a-sound-model.md)
- 2621 [A dead decoy was not replaced](2621-a-dead-decoy-was-not-replaced.md)
- 2622 [The record of crashes could be torn](2622-the-record-of-crashes-could-be-torn.md)
- 2623 [Witnesses to a model's size were too few, or never enough](2623-who-can-say-that-a-model-is-too-large.md)
- 2624 [Aborts from outside failed a sound job](2624-aborts-from-outside-failed-a-job.md)
- 2625 [A worker that keeps restarting never scrubs](2625-a-restarting-worker-never-scrubs.md)
- 2626 [Another program's lack of memory restarted a worker](2626-another-programs-shortage-restarted-a-worker.md)
- 2900 [The entries of a model were forgotten with a job](2900-the-entries-of-a-model-were-forgotten.md)
- 2901 [One x answered two versions of a model](2901-one-x-answered-two-versions-of-a-model.md)
- 2902 [A worker that crashed between two attempts stayed down](2902-a-crash-between-two-attempts.md)
- 2903 [Weak workers still failed a sound model](2903-weak-workers-still-failed-a-sound-model.md)
- 2904 [Needless recoveries, and two slow tests, on an overloaded machine](2904-needless-recoveries-on-an-overloaded-machine.md)
- 2461 [One holder's exit evicted another's matrix](2461-one-holders-exit-evicted-anothers-matrix.md)
- 2462 [A test of small jobs was a toss of a coin](2462-a-test-of-small-jobs-was-a-toss-of-a-coin.md)
- 2463 [A loop of p?gesv on unaligned submatrices stopped on full disks](2463-a-loop-of-p-gesv-on-unaligned-submatrices-stopped-on-full-disks.md)
- 2570 [An upload that had outgrown its grant kept its room](2570-an-outgrown-upload-kept-its-room.md)
- 2571 [A reset connection spoiled the count of an open upload](2571-a-reset-connection-spoiled-a-count.md)
- 2572 [After a restart on full disks, pieces held the tolerance at 1](2572-a-restart-on-full-disks-owed-stripes.md)
- 2573 [A superseded record of shares blocked may-stop](2573-a-superseded-share-record-blocked-may-stop.md)
- 2574 [Senders of one job waited for each other's round trips](2574-senders-waited-for-each-others-round-trips.md)
- 2575 [A cache that had room got no parity](2575-a-cache-that-had-room-got-no-parity.md)
- 2576 [The all-clear leaves out caches](2576-the-all-clear-leaves-out-caches.md)
- 2464 [A test flipped a pointer beside the panels](2464-a-test-flipped-a-pointer-beside-the-panels.md)
- 2750 [A commit disowned its input once another client had sent it](2750-a-commit-disowned-its-input-once-another-client-had-sent-it.md)
- 2751 [Node numbers out of order became a load case](2751-node-numbers-out-of-order-became-a-load-case.md)
- 3000 [Sound links were shown as silent](3000-sound-links-were-shown-as-silent.md)
- 2752 [A load case wrote x over the scales that it inherits](2752-a-load-case-wrote-x-over-the-scales-that-it-inherits.md)
- 2753 [A model without loads could not be factored with scales](2753-a-model-without-loads-could-not-be-factored-with-scales.md)
- 2754 [A common factor above b was skipped as a heading](2754-a-common-factor-above-b-was-skipped-as-a-heading.md)
- 2755 [A program's own library got a LAPACK of another width](2755-a-programs-own-library-got-a-lapack-of-another-width.md)
- 2756 [A refused parameter stopped every repeat of a sweep](2756-a-refused-parameter-stopped-every-repeat-of-a-sweep.md)
- 3001 [A test blamed small jobs for a slow machine](3001-a-test-blamed-small-jobs-for-a-slow-machine.md)
- 2800 [The all-clear left out caches](2800-the-all-clear-left-out-caches.md)
- 2801 [A larger shape that found no room cost another run's flushed rows](2801-a-larger-shape-cost-another-runs-rows.md)
- 2802 [Full disks passed for a stored key](2802-full-disks-passed-for-a-stored-key.md)
- 2803 [A worker that kept restarting never scrubbed](2803-a-restarting-worker-never-scrubbed.md)
- 2804 [Pieces that went to a lone taker got no parity](2804-a-lone-taker-gave-pieces-no-parity.md)
- 2805 [The all-clear of four workers left out flushed pieces](2805-the-all-clear-of-four-workers-left-out-pieces.md)
- 2806 [Remove trusted a drain's mark when the old copies counted again](2806-remove-trusted-a-mark-when-old-copies-counted-again.md)
- 2807 [A repeat without --stay confirmed pieces that had one copy](2807-a-repeat-confirmed-pieces-with-one-copy.md)
- 2757 [Changed factors went to the real library](2757-changed-factors-went-to-the-real-library.md)
- 2758 [A worker forgot its clock's correction, and two times were confirmed](2758-a-worker-forgot-its-clocks-correction-and-two-times-were-confirmed.md)
- 2759 [The verdict read before an array](2759-the-verdict-read-before-an-array.md)

## Since e786603f

- 3202 [`init` kept a voter on a dropped host](3202-init-kept-a-voter-on-a-dropped-host.md)
- 3203 [One stale voter vouched for removed workers](3203-one-stale-voter-vouched.md)
- 3251 [Under the stand-in, SciPy's `inv`, `det` and `lu` returned NaNs and raised nothing](3251-scipys-inverse-was-nans.md)
- 3252 [With an OpenMP build of OpenBLAS, a worker of one thread used every core](3252-openmp-builds-of-openblas.md)
- 3350 [Host names as Debian writes them gave a cluster that no client could reach](3350-where-a-port-listens.md)
- 3431 [Every release had one number](3431-every-release-had-one-number.md)
- 3500 [A load case could answer another matrix on other processors](3500-a-load-case-on-other-processors.md)
- 3501 [The record of a job's shares is never erased to end one](3501-the-record-of-shares-is-never-erased.md)
- 3502 [Defaults that suited only our hosts](3502-defaults-that-suited-only-our-hosts.md)
- 3504 [The count names the caches that it leaves out](3504-the-count-names-the-caches-that-it-leaves-out.md)
- 3210 [Voters vouch by their forebears, and not by a key](3210-voters-vouch-by-their-forebears.md)
- 3211 [An audit entry was never copied after a cut](3211-an-audit-entry-was-never-copied.md)
- 3510 [An independent check of the fixes for losses, wrong answers and leaks](3510-an-independent-check-of-the-fixes.md)
- 3520 [An independent check of `solve --here`, upgrades, resumed transfers and the codec](3520-an-independent-check-of-the-new-paths.md)
- 3506 [Two tests that raced](3506-two-tests-that-raced.md)
- 3850 [An independent check found three misreadings](3850-an-independent-check-found-three-misreadings.md)
- 3880 [A lost cut is made again under the id that brought the matrix](3880-a-cut-outlives-its-job-id.md)
- 3900 [Two tests that early second copies outran](3900-two-tests-that-early-second-copies-outran.md)
- 4120 [The FP64 rung lost its copy in a fault, and called a sound model free to move](4120-the-fp64-rung-lost-its-copy-in-a-fault.md)
- 4180 [A check of the solve from coded tiles found one false refusal, and no wrong x](4180-a-check-of-the-solve-from-coded-tiles.md)
- 4300 [The twins were not in the epoch](4300-the-twins-were-not-in-the-epoch.md)
- 4321 [A fault costs no rung](4321-a-fault-costs-no-rung.md)
- 4322 [The recoveries of the peak](4322-the-recoveries-of-the-peak.md)
- 4400 [Two misjudgements that came from trusting a position or a word](4400-neighbours-and-coordinates-in-any-order.md)
- 4420 [A check of large jobs and of the office found one stall](4420-a-check-of-large-jobs-and-the-office.md)
- 4410 [The two ends of a stiff spring share its noise](4410-stiff-pairs-share-their-noise.md)
- 4310 [The scales of a transpose ended an epoch, and held up refinement](4310-the-scales-of-a-transpose.md)
- 4370 [A site that came back was given up again](4370-a-site-that-came-back-was-given-up-again.md)

## Since 186af844

- 4500 [Slabs were decoded by another cut](4500-slabs-were-decoded-by-another-cut.md)
- 4501 [A forged sum replaced a matrix](4501-a-forged-sum-replaced-a-matrix.md)
- 4502 [Slabs that were sent again escaped the quota](4502-slabs-sent-again-escaped-the-quota.md)
- 4503 [False factors were believed](4503-false-factors-were-believed.md)
- 4504 [A late boot erased a flushed upload](4504-a-late-boot-erased-a-flushed-upload.md)
- 4505 [The voters forgot that rows were rounded](4505-voters-forgot-that-rows-were-rounded.md)
- 4506 [A patch hid its rounded columns](4506-a-patch-hid-its-rounded-columns.md)
- 4507 [A row in the other form came during the commit](4507-a-row-in-the-other-form-came-during-the-commit.md)
- 4508 [A model without a digest had load cases](4508-a-model-without-a-digest-had-load-cases.md)
- 4509 [A cut passed for a raw part](4509-a-cut-passed-for-a-raw-part.md)
- 4510 [A pin waited for a dead worker](4510-a-pin-waited-for-a-dead-worker.md)
- 4550 [An analysis was known by its tiling alone](4550-an-analysis-was-known-by-its-tiling.md)
- 4551 [A strip's survey was known by its real parts](4551-a-survey-was-known-by-real-parts.md)
- 4552 [Every product proves what it has used](4552-every-product-proves-what-it-has-used.md)
- 4553 [Three requests that the release before did not understand](4553-requests-that-the-release-before-did-not-understand.md)
- 4554 [Coded matrices with skeleton rounds in the simulation](4554-coded-matrices-with-rounds-in-the-simulation.md)
- 4600 [An id stood for a matrix](4600-an-id-stood-for-a-matrix.md)
- 4601 [The blocks of a backup were not audited](4601-blocks-of-a-backup-were-not-audited.md)
- 4602 [A backup judged pins by the clock](4602-a-backup-went-by-the-clock.md)
- 4603 [One record stood for two matrices](4603-one-record-for-two-matrices.md)
- 4604 [One merge for a restore and an import](4604-one-merge.md)
- 4605 [The age of an old database passed for an outage](4605-an-old-database-passed-for-an-outage.md)
- 4606 [An open load case weakened a cached matrix](4606-an-open-load-case-weakened-a-cache.md)
- 4607 [A repeated load case took its own scales](4607-a-repeat-took-its-own-scales.md)
- 4608 [A backup refused the folder that it had just made](4608-a-backup-refused-its-own-folder.md)
- 4609 [A suspended token could not be confirmed for a time](4609-a-suspended-token-took-no-time.md)
- 4650 [A certificate served other scales](4650-a-certificate-served-other-scales.md)
- 4651 [A load case moved a floating body](4651-a-load-case-moved-a-floating-body.md)
- 4652 [Local factors read b their own way](4652-local-factors-read-b-their-own-way.md)
- 4653 [Any scales let lines of noise through](4653-scales-let-lines-of-noise-through.md)
- 4654 [A product lost its small terms](4654-a-product-lost-its-small-terms.md)
- 4655 [An element's error passed for a smooth field](4655-an-elements-error-passed-for-a-field.md)
- 4656 [Binary fixed point hid a floating body](4656-halves-hid-a-floating-body.md)
- 4657 [Exact rates were taken for a print](4657-exact-rates-were-taken-for-a-print.md)
- 4658 [Loads of two digits decided x in silence](4658-typed-loads-decided-x-in-silence.md)
- 4659 [Two false reports of the verdict](4659-two-false-reports-of-the-verdict.md)
- 4660 [Sound systems that the tests had dropped](4660-sound-systems-that-the-tests-had-dropped.md)
- 4661 [A product waited for a verdict that it does not need](4661-a-product-waited-for-a-verdict.md)
- 4700 [A forked child deleted its parent's matrix](4700-a-forked-child-deleted-its-parents-matrix.md)
- 4701 [Each holder has its own term of a pin](4701-each-holder-has-its-own-term.md)
- 4702 [A search that gave up counted as absence](4702-a-search-that-gave-up-counted-as-absence.md)
- 4703 [Voters deleted their databases to make room](4703-voters-deleted-their-databases-to-make-room.md)
- 4704 [Every copy of a cache passed for a spare](4704-every-copy-passed-for-a-spare.md)
- 4705 [Early parity was counted twice](4705-early-parity-was-counted-twice.md)
- 4706 [Second copies go before parity](4706-second-copies-go-before-parity.md)
- 4707 [An idle claim evicted every cache](4707-an-idle-claim-evicted-every-cache.md)
- 4708 [One full disk evicted a patch that had its parity](4708-one-full-disk-evicted-a-patch.md)
- 4709 [A pin was cleared while its matrix's holders were down](4709-a-pin-was-cleared-while-its-holders-were-down.md)
- 4710 [What erases, and on what evidence](4710-what-erases-and-on-what-evidence.md)
- 4711 [A cache without room for parity, and removed workers](4711-two-issues-that-stay.md)
- 4712 [Two hangs of the stand-ins](4712-two-hangs-of-the-stand-ins.md)
- 4750 [Short stages lost their time](4750-short-stages-lost-their-time.md)
- 4751 [A failed read during a coded upload ended the program](4751-a-failed-read-ended-the-program.md)
- 4752 [Complex loads were split, and labels were solved](4752-loads-that-were-misread.md)
- 4753 [A proxy in client.toml was ignored, or dropped](4753-keys-that-were-ignored.md)
- 4754 [Tests that could fail by chance](4754-tests-that-could-fail-by-chance.md)
- 4755 [A model's unwritten entries were another row's](4755-unwritten-entries-of-a-model.md)
- 4756 [Behind a proxy: a dead line, a cut body and a wrong password](4756-behind-a-proxy.md)
- 4757 [Ordinary inputs that were refused, and two that were misread](4757-ordinary-inputs-and-true-messages.md)
- 4758 [Under `ulimit -v`, every command spun for ever](4758-every-command-spun-under-ulimit.md)
- 4801 [Kept factors left jobs no memory](4801-kept-factors-left-jobs-no-memory.md)
- 4802 [A product with many short columns](4802-a-product-with-many-short-columns.md)
- 4803 [Thin strips filled a worker's memory](4803-thin-strips-filled-a-worker.md)
- 4804 [A joint call spun on the loop](4804-a-joint-call-spun.md)
- 4821 [A job takes a place where it reads](4821-a-job-takes-a-place-where-it-reads.md)
- 4822 [Parity and needless repair slowed solves](4822-parity-and-needless-repair-slowed-solves.md)
- 4841 [The FP64 rung judged a matrix without its copy](4841-the-fp64-rung-judged-without-its-copy.md)
- 4842 [A job was paused while its lost slabs arrived](4842-a-job-was-paused-while-its-slabs-arrived.md)
- 4843 [`multiply` gave up at busy hosts, and after a restart](4843-multiply-gave-up-at-busy-hosts-and-after-a-restart.md)
- 4845 [`--here` planned beyond its cgroup](4845-here-planned-beyond-its-cgroup.md)
- 4846 [A matrix in thin strips was never solved densely](4846-thin-strips-were-never-solved-densely.md)
- 4847 [A model failed because the four workers that tried it were slow](4847-a-trial-asked-only-four-workers.md)
- 4861 [A slow worker held up a transposed solve](4861-a-slow-worker-held-up-a-transposed-solve.md)
- 4882 [A load case finds things where they were left](4882-a-load-case-finds-things-where-they-were-left.md)
- 4883 [The fine copy stays whole](4883-the-fine-copy-stays-whole.md)
- 4904 [Many slow compressors were not relieved](4904-many-slow-compressors-were-not-relieved.md)
- 4920 [A patch's entries are tallied](4920-a-patchs-entries-are-tallied.md)
- 4922 [Older and restored matrices had no proof](4922-older-matrices-had-no-proof.md)
- 4923 [A false matrix spent its job's id](4923-a-false-matrix-spent-its-id.md)
- 4924 [Uneven scales hid a term](4924-uneven-scales-hid-a-term.md)
- 4925 [The same numbers in another form were refused](4925-the-same-numbers-in-another-form.md)
- 4941 [A restored job ran again](4941-a-restored-job-ran-again.md)
- 4942 [A deletion lost to the order of the backups](4942-a-deletion-lost-to-the-order-of-backups.md)
- 4943 [Drained workers brought an old state back](4943-drained-workers-brought-an-old-state-back.md)
- 4944 [Idle uploads decided what was evicted](4944-idle-uploads-decided-what-was-evicted.md)
- 4945 [A deletion waited behind small caches](4945-a-deletion-waited-behind-small-caches.md)
- 4946 [Late second copies were counted twice](4946-late-copies-were-counted-twice.md)
- 4975 [A full coordinator took soft motions for free ones](4975-a-full-coordinator-took-soft-motions-for-free-ones.md)
- 4980 [A mended matrix got no proof](4980-a-mended-matrix-got-no-proof.md)
- 4985 [A load case that sent slowly passed for idle](4985-a-load-case-that-sent-slowly-passed-for-idle.md)
- 4986 [A planned stop during a drain](4986-a-planned-stop-during-a-drain.md)
- 4970 [A second adder robbed the first](4970-a-second-adder-robbed-the-first.md)
- 4990 [A forked child waited for the count of cores](4990-a-forked-child-waited-for-the-count-of-cores.md)
