#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "matrix/survey.hpp"
#include "node/ingest/cut_relay.hpp"
#include "node/ingest/earlier_runs.hpp"
#include "node/ingest/greeter.hpp"
#include "node/ingest/job_hints.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/shares.hpp"
#include "node/ingest/slab_check.hpp"
#include "node/ingest/upload.hpp"
#include "node/ingest/warmer.hpp"
#include "node/jobs/records.hpp"
#include "node/pieces/completion.hpp"
#include "node/pieces/digest_queue.hpp"
#include "node/room/claims.hpp"
#include "node/saving/early_parity.hpp"
#include "node/saving/rescue.hpp"
#include "node/saving/slab_proof.hpp"
#include "node/saving/submission.hpp"
#include "scheduler/background.hpp"
#include "store/store.hpp"

namespace farsolve::node {

class ModelInput;

struct UploadPlan {
  pb::Job job;           // past uploading if the id has been committed
  pb::Upload upload;     // its number is zero if the sender was only admitted
  bool resumed = false;  // some parts may be stored already
  std::vector<Member> endpoints;
  std::vector<Index> homes;                    // see deal_homes()
  std::vector<Index> whole_part_homes;         // if a part that is sent whole has a better one
  std::map<std::string, Index> room_of_sites;  // none if the sender must keep to those homes
  std::vector<Index> missing_model_parts;
  bool takes_slabs = false;
};

// For the sender of a coded matrix. Strip s belongs with endpoints[homes[s mod homes.size()]].
struct CutPlan {
  Digest cut_sha256;  // of the cut that is in force, which may be another sender's
  std::vector<Member> endpoints;
  std::vector<Index> homes;
  std::map<std::string, Index> room_of_sites = {};  // in strips: see UploadPlan
};

// What a client says of itself when it opens an upload.
struct Sender {
  bool rereadable = false;  // it can read its rows again
  std::string run = {};
  bool dense = false;       // its commit will rule out the low-rank method
  bool by_homes = false;    // it chooses its share by the upload's homes
  bool admit_only = false;  // it does not know its run yet, and opens no upload
  // Throws Failure if it has hung up, and so may have opened another upload since.
  std::function<void()> check_waits = [] {};
  double rounding = 0;                           // of its entries of A, before they were widened
  std::optional<pb::ComputedMatrix> model = {};  // which it sends in place of A
  std::string group = {};
  // All its numbers have come already, and a quorum has shown the job that lends its matrix since.
  bool is_whole = false;
  std::string origin = {};    // see Origin
  bool was_admitted = false;  // by an earlier request with admit_only
  bool is_anonymous = false;  // it knows nothing of origins, so its numbers may be anybody's
};

// What a request says of the upload that it is for.
struct RunOfJob {
  std::string job_id;
  MatrixParts parts;
  std::string run = {};
  Instant asked_at = Instant::max();  // see JobHints
  bool may_leave = false;             // the sender has opened the upload as not rereadable
  Digest cut = {};                    // if the parts of its share are slabs
};

struct Part {
  std::string job_id;
  Shape shape;
  Index index = 0;
  Digest digest;
  Buffer bytes;
  std::string run = {};
  Instant asked_at = Instant::max();           // see JobHints
  std::optional<std::uint64_t> checksum = {};  // made before the digest was checked
  std::string home = {};                       // the worker that its sender has chosen, if any
  std::string waypoints = {};                  // of the digest
  bool may_leave = false;                      // see RunOfJob
  std::optional<std::uint64_t> upload = {};    // of a slab that no other upload of the run may get
};

struct StoredParts {
  std::vector<store::BlockId> matrix;
  std::vector<store::BlockId> rhs;
  std::vector<store::BlockId> patch = {};
};

// A job's way to its commit: an upload is opened, parts are put into it, and it is sealed or aborted.
// upload.hpp has the invariants. Calls wait in a fiber, and are safe to repeat at any worker.
class Uploads {
 public:
  // Jobs that are uploading, of a user who is no admin and has no quota of jobs.
  static constexpr Index kMostOpenUploads = 256;

  Uploads(Runtime& runtime, Rpc& rpc, Disk& disk, control::JobTable& table, control::Membership& members,
          store::Store& store, Records& records, scheduler::BackgroundMeter& meter, matrix::Surveys& surveys,
          const Settings& settings);

  // open.cpp

  // `user` is whose turn for disk space the upload takes.
  Result<UploadPlan> create(const std::string& id, const Shape& shape, const std::string& matrix_of = {},
                            const std::string& user = {}, const std::string& label = {}, Sender sender = {});
  // Does nothing unless the upload with this number is still open.
  Status abort(const std::string& id, std::uint64_t number);
  // See EarlierRuns::end().
  Status end_run(const std::string& id, const std::string& run);
  // An open patch or load case that cannot have its matrix would go on holding that, and a place in the
  // quota. Best effort.
  void close_if_refused(const std::string& id, const std::string& matrix_of, const Error& problem);

  // put.cpp

  // A hint that the body of a part, or of pieces, is about to be read. Never waits.
  void expect_part(const std::string& id, Instant asked_at);
  // These fail with conflict once the job has been committed, unless it lacks this very part.
  // An empty `home_site` follows the plan.
  Status put_matrix_part(Part part, const std::string& home_site = {}, bool* parity_deferred = nullptr);
  // b is cut every store::kBlobBlockSize bytes.
  Status put_rhs_part(Part part);
  // See PatchParts.
  Status put_patch_part(Part part);
  // `body` is piece records, end to end. See Assembler::distribute().
  Status put_pieces(const RunOfJob& to, const Buffer& body, bool* parity_deferred = nullptr);
  // Which of the pieces with these headers this worker has not seen.
  Result<std::vector<Index>> missing_pieces(const RunOfJob& of, const Buffer& headers);
  // Without a run, those of the upload that was opened last. Finding out takes a call to every worker. So
  // with `if_begun`, it lists nothing unless this worker has seen that part of A. Of A it lists the raw
  // parts, or those of the `cut` with this SHA-256.
  Result<StoredParts> stored_parts(const std::string& id, const std::optional<std::string>& run = {},
                                   std::optional<Index> if_begun = {}, const Digest& cut = {});
  // Of the upload that was opened last.
  double fraction_uploaded(const pb::Job& job);

  // slabs.cpp

  // The first cut of an upload stays in force.
  Result<CutPlan> put_cut(const RunOfJob& of, const Digest& digest, const Buffer& bytes);
  Result<Buffer> cut_of(const std::string& id, const std::string& run);
  // As put_matrix_part(). `slab.digest` is that of its bytes, and `sum` the encoded codec::Sum of its
  // entries. Fails with not_found if the upload has another cut, or none.
  Status put_slab(Part slab, const Digest& cut_sha256, const Digest& sum, const std::string& home_site = {},
                  bool* parity_deferred = nullptr);

  // model.cpp

  // Of the file of the model that the job names.
  Status put_model_part(const std::string& id, Index index, const Digest& digest, const Buffer& bytes);

  // seal.cpp

  // A sender that stays says what it has sent. `job` may be a hint. While the job is uploading, it returns
  // after `wait`, or once the sender should say it again.
  Status hear_sender(const pb::Job& job, const RunOfJob& of, const pb::Share& share, Seconds wait = {});
  // Does for a few seconds what a commit without digests begins with. It has no digests for a job that has
  // been committed, whose matrix may be another run's, or for a matrix that is coded.
  Result<Completion> assemble(const std::string& id, const std::string& run = {});
  // Success is the acknowledgement, unless the submission is rereadable and the job comes back provisional.
  // Fails with corrupt if parts that it names must be sent again. `just_opened` is the job as this very
  // submission has opened it, with its claim granted.
  Result<pb::Job> commit(const Submission& submission, const pb::Job* just_opened = nullptr);
  // Returns the job as it is now. Fails with conflict if it has been committed, and is not shown to have the
  // share's numbers.
  Result<pb::Job> compare(const RunOfJob& of, const pb::Share& share);
  // whole.cpp

  // All three at once. `numbers` are A, unless that is another job's, and then b.
  Result<pb::Job> submit(const Submission& submission, const Buffer& numbers, Sender sender);

  Shares& shares() { return shares_; }

 private:
  // A job that may store more, and the upload in which it does.
  struct Admitted {
    // Fails with unavailable unless this very reading of the job has the upload.
    Admitted(pb::Job job, std::uint64_t number);
    std::string bucket(const std::string& kind) const;

    pb::Job job;
    pb::Upload listed;
    UploadKey upload;
  };
  // Empty names leave the choice to the store.
  struct Home {
    // That worker, unless the sender wants another site.
    static Home of(const Member& worker, const std::string& wanted_site);

    std::string site = {}, worker = {};
  };
  struct Arrived {
    double fraction = 0;
    Instant asked_at;
    // A worker that is busy with slabs often answers late, so all that has been heard of one upload counts.
    std::uint64_t upload = 0;
    Arrivals heard = {};
  };

  static Error taken(const std::string& id);
  static Error begun_again(const std::string& id);
  static void check_index(Index part, Index count);
  static void refuse_if_spent(const pb::Job& job);

  // The one way to write to a job on behalf of an upload: nothing happens unless that is still open. Returns
  // the job as it then is.
  pb::Job update_if_open(const std::string& id, std::uint64_t upload,
                         const std::function<void(pb::Job&)>& change);

  void close_if(const std::string& id, const std::function<bool(const pb::Job&)>& is_refused);
  void secure_readers(const std::string& id);
  void limit_open_uploads(const std::string& id, bool opened);
  pb::Job open(const std::string& id, Shape shape, const std::string& matrix_of, const std::string& user,
               const std::string& label, Sender sender);
  void join(pb::Job& job, const MatrixParts& parts, const std::string& label, const Sender& sender);
  pb::Job lender(const std::string& owner, const Shape& shape, bool was_confirmed = false);
  void touch_now_and_then(const std::string& id);

  void check_bytes(Part& part, std::string_view array, const std::function<void(const Buffer&)>& see = {});
  void check_part(Part& part, Bytes expected_size, std::string_view array, Index cols, Index first);
  void check_matrix_part(Part& part);
  void check_rhs_part(Part& part);
  Admitted admit(const std::string& id, const std::string& run, Index n, std::optional<Dtype> matrix_dtype,
                 Instant asked_at = Instant::max(), bool may_leave = false,
                 const std::function<bool(const pb::Upload&)>& hint_will_do = {});
  std::shared_ptr<void> turn_to_open(const std::string& id);
  Admitted admit_pieces(const RunOfJob& to);
  void note_refused(const RunOfJob& of, const pb::Share& share);
  store::Redundancy store_matrix_part(const Admitted& to, const Part& part, const std::string& home_site);
  void note_rounding(const Admitted& to);
  void note_rounding(const Admitted& to, const Part& part);
  void store_assembled_part(const UploadKey& upload, const Part& part);
  store::Redundancy store_part(const Admitted& to, const Part& part, const std::string& kind,
                               const Home& home);
  store::Redundancy redundancy_for(const pb::Job& job, const std::string& kind, std::uint64_t upload) const;
  Error stall(const pb::Job& job, std::uint64_t upload);
  bool drop_other_uploads(const pb::Job& job, std::uint64_t upload);
  void hold_runs_to_quota(const pb::Job& job, const pb::Job& fresh, const std::string& run);
  void count_again(const pb::Job& committed);
  void hold_to_quota(const Admitted& to, Bytes part_size);

  bool may_have_gone_back(const pb::Upload& upload) const;
  bool may_have_forgotten(const pb::Upload& upload) const;
  // Returns the job as it then is.
  pb::Job recall(const pb::Job& job, const std::string& run);
  std::optional<Index> begin_look(const std::string& id, const pb::Upload& upload);
  pb::Job spoil_look(const pb::Job& job, const std::string& run);
  void mark_once(const Mark& mark);
  void check_has_no_slabs(const Admitted& to);
  void check_has_one_cut(const std::string& id, std::uint64_t upload, const pb::Coding& coding);

  bool takes_slabs(const pb::Job& job, const pb::Upload& upload) const;
  Admitted admit_slab(const Part& slab, const Digest& cut);
  void store_converted_slab(const UploadKey& upload, const Digest& cut, Index index, const codec::Sum& sum,
                            const Buffer& bytes);
  void hold_to_known_entries(const Admitted& to, const std::shared_ptr<const codec::Cut>& cut,
                             const store::BlockId& slab, const Digest& entries);
  void give_back_room(const Admitted& to, const codec::Cut& cut);
  std::shared_ptr<const codec::Cut> cut_in(const Admitted& in);
  double fraction_of_slabs(const pb::Job& job, const pb::Upload& upload, Arrivals latest);
  Error without_cut(const Admitted& in, const Error& problem);

  std::vector<Index> missing_model_parts(const pb::Job& job);
  ModelInput try_model(const Submission& submission);
  pb::Job seal_model(const pb::Job& found, Submission submission);
  void restore_own_rhs(const pb::Job& job, const Submission& submission);

  bool has_one_copy(const pb::Job& job, const pb::Upload& upload) const;
  void note_other_version(const Admitted& to, const Part& part);
  Completion complete(const pb::Job& job, const pb::Upload& upload, Instant deadline = Instant::max());
  std::vector<Digest> parts_sent_again(const pb::Job& job, const std::string& run);
  pb::Job seal_any(pb::Job job, Submission submission, bool just_opened);
  pb::Job seal(const pb::Job& open_job, Submission submission);
  pb::StoredMatrix apply_patch(const pb::Job& open_job, const Submission& submission);
  void put_listing(const pb::StoredMatrix& patched, const Submission& submission);
  pb::Job commit_again(pb::Job job, const Submission& submission);
  bool has_share(const pb::Job& job, const MatrixParts& parts, const pb::Share& share);
  Error refuse_other_numbers(const pb::Job& job, const std::string& run);

  Rpc& rpc_;
  control::JobTable& table_;
  control::Membership& members_;
  store::Store& store_;
  Records& records_;
  scheduler::BackgroundMeter& meter_;
  matrix::Surveys& surveys_;
  const Settings& settings_;
  Claims claims_;
  EarlierRuns earlier_runs_;
  Shares shares_;
  Greeter greeter_;
  Warmer warmer_;
  EarlyParity early_parity_;
  CutRelay cut_relay_;
  SlabCheck slab_check_{rpc_, store_};
  KnownProofs known_proofs_{store_, members_};
  KnownInput known_input_{store_};
  JobHints hints_{table_};
  DigestQueue digests_{settings_.threads};
  const Seconds touch_interval_;
  std::map<std::string, std::weak_ptr<Semaphore>> openings_;  // by job
  std::map<std::string, Instant> touched_;
  std::map<std::string, Instant> stalled_since_;
  std::map<std::string, Arrived> fractions_;
  std::set<store::BlockId> marked_;
  std::set<std::string> overfull_;  // committed jobs, by their last count
  Scope scope_;
  // Last, since their fibers use all the rest.
  Assembler assembler_;
  StripConverter converter_;
};

}  // namespace farsolve::node
