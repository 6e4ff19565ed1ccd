# Things take the names that their fields use

**Problem.** A review found the structure sound and the vocabulary private: a reader had to learn what a Crew, a Berth or a Vigil was, and
could look none of them up. A name is good if someone from numerical linear algebra, distributed systems or storage would have guessed it.
Earlier entries keep their words, so this table translates them. Variables, files, messages, probes and tests follow their types.

| in | was | is |
|---|---|---|
| core | `demand`, outside.hpp | `validate`, validation.hpp |
| | patience, as a length of time | timeout |
| | DiskLedger, HangWatch | DiskAccounting, HangDetector |
| numeric | Survey | Equilibration |
| | load, loads | right-hand side, `rhs` |
| | Dealing, motion | RowDistribution, null vector |
| lu | `divide`, Divider, `update` | `trsm`, Trsm, `gemm` |
| | Agenda, Rank, Workbench | ReadyQueue, TaskPriority, EngineState |
| | loan, Lender, Borrower, guest | steal (work stealing), Victim, Thief, stolen tile |
| | Seat, Remnant, Stretch | WorkerSlot, TileCopy, StepRange |
| net | Entrance, EntranceLimits, `complain` | TlsListener, HandshakeLimits, `warn_rate_limited` |
| store | Shelf, Survey, census | LocalStore, Inventory, `quorum_inventory` |
| | Roster, Cover | ClusterMap, BlockHealth |
| | Spreader, Consignment, Parcel | BlockWriter, BlockWrite, FragmentBatch |
| | Warden, patrol, ward, wardship | RepairScanner, scan, watched bucket, bucket shards |
| | Mender, Assessor, Lookout | Repairer, ProtectionChecker, ChangeNotifier |
| | Collector, UpkeepPace | GarbageCollector, MaintenanceThrottle |
| control | Vigil, hail, ward, Pace | FailureDetector, ping, target, HeartbeatTiming |
| | Roster, RosterMemory, Roll | WorkerRegistry, RegistryFile, MemberSnapshot |
| | Ancestry, VoterWatch, EtcdDoor | LineageTracker, VoterMonitor, EtcdProxy |
| | Berth, Demand | Allocation, DiskDemand |
| scheduler | Booking, booked, Outlook, Gauge | Reservation, reserved, JobForecast, ClusterProfiler |
| job (was solve) | Crew, Crewmate | WorkerGroup, GroupMember or peer |
| | muster, roll call, Dismiss, shun | form, fence, EndEpoch, exclude |
| | Patience, Pulse, Watcher | AdaptiveTimeout, PollReply, PollCallbacks |
| | Remains, Survivals | SurvivingState, RecoveredState |
| | Shift, FactorsShelf, ComputeTurns | DenseSession, FactorCache, ThreadScheduler |
| | Ledger, Setback, Recollection | JobJournal, AttemptFailure, ReplyCache |
| | Tracker, ProgressWatch, Effort | ProgressTracker, StallDetector, Utilisation |
| | Pacer, Handover | LoadBalancer, Migration |
| | SpreadInput; SpreadSystem and SpreadFactors | DistributedMatrix; DistributedFactors |
| | Post, Meeting, `first_to_succeed` | JobEntry, Reduction, `hedged_request` |
| | the deputy that keeps a batch's iterates | backup |
| diagnostics (was checkup) | Rehearsal | Calibration |
| node | the deputy that coordinates a job, Deputies | delegate, Delegation |
| | JobBoard, BoardOfJobs, UploadLine | JobCache, JobListing, UploadQueue |
| | Seats, CoordinatorWatch | ConnectionTable, CoordinatorMonitor |
| | hoard, squatter | excess parts, idle holder |
| client | Patience, survey | WaitPolicy, discovery |
| simulation | Errand, heir, Dice | ClientTask, successor, Random |
| | Weather, Ordeal, Allowance | FaultLevel, DirectedFault, FaultBudget |
| | Moment, Ambush | Event, Trigger |
| bench | Chair, Desk, Guest, meeting | Leader, DayLeader, Participant, rendezvous |

**What keeps its old word, because others depend on it.** In the API, `berth`, `rehearsal` and the schema `Checkup`. Among the settings, `lend_tiles`. In etcd,
`cluster/roster` and `rehearsal`. On disk, `control/roster` and the buckets of kind `rehearsal`. No field number changed. Probes are the labels of
`farsolve_events_total`, which were documented as free to change, and none that an alert names did. A timeline now calls three spans otherwise: those that had "loan" or "survey" in them.

**What stays by choice.** Ladder, rung, gate, twin, slab, strip, team and pace are defined in the documents, and several are in what users read. "Load case" is
the engineers' own term. The audit in `tests/audit` is an independent check, and was left as its authors wrote it.

**A name was part of the protocol.** A request's kind on the wire is the checksum of its type's full name, so renaming `Hail` would have made
two releases mark each other down. The choices were to keep the old names of requests, to raise the protocol's oldest version, or to
remember each first name. The first keeps the words that we wanted gone, and the second forbids a rolling upgrade for the sake of spelling. So
`message_kind.cpp` lists five requests and one package, and a test pins their checksums.

**How.** A script renamed whole tokens, with other rules for code, comments and strings, and listed every changed string and every pair of names that
became one. The strings showed that it had renamed the API's `berth`, together with the test that would have noticed, and the key `cluster/roster` in a benchmark.
Mechanical replacement also made nonsense of sentences ("here on steal"), so each changed comment was read.

**That nothing else changed.** The simulation sums up every packet, with its time, in a checksum. Seeds 1 to 20 of every campaign give the same checksums
before and after the move and the renaming.
