#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "node/jobs/records.hpp"
#include "node/uploads/claims.hpp"
#include "node/uploads/completion.hpp"
#include "node/uploads/declarations.hpp"
#include "node/uploads/rescue.hpp"
#include "node/uploads/senders.hpp"
#include "node/uploads/submission.hpp"
#include "scheduler/background.hpp"
#include "store/store.hpp"

namespace farsolve::node {

struct UploadPlan {
  pb::Job job;           // past uploading if the id has been committed
  bool resumed = false;  // some parts may be stored already
  std::vector<Member> endpoints;
  std::vector<Index> homes;    // see deal_homes()
  bool only_admitted = false;  // see Sender::tentative
};

// What a client says of itself when it opens an upload.
struct Sender {
  bool rereadable = false;  // it can read its rows again
  bool stays = false;       // until the acknowledgement, while somebody else commits
  bool dense = false;       // its commit will rule out the low-rank method
  bool by_homes = false;    // it chooses its share, and its entries of b, by the plan's homes
  // It has yet to check its input. So an upload whose commit it would spoil stays as it is, and it asks
  // again.
  bool tentative = false;
  // Throws Failure if it has hung up, and so may have opened another upload since.
  std::function<void()> check_waits = [] {};
  bool float32 = false;  // its entries of A were in single precision
};

struct Part {
  std::string job_id;
  Shape shape;
  Index index = 0;
  Digest digest;
  Buffer bytes;
  bool declares = false;  // otherwise its sender declares or commits the digest later
};

struct StoredParts {
  std::vector<store::BlockId> matrix;
  std::vector<store::BlockId> rhs;
  std::set<store::BlockId> undeclared = {};  // of the matrix, if that was asked for
};

// A job's way to its acknowledgement. Calls wait in a fiber, and are safe to repeat at any worker.
//
// Until the commit an id is only a place for parts. Parts with different digests lie side by side and the
// commit alone says which make the job, so neither a racing nor an abandoned upload can spoil another.
// A commit that names no digests means those that the senders have declared: see declarations.hpp.
class Uploads {
 public:
  // Of a user who is no admin and has no quota of jobs.
  static constexpr Index kMostOpenUploads = 256;

  Uploads(Runtime& runtime, Rpc& rpc, Disk& disk, control::JobTable& table, control::Membership& members,
          store::Store& store, Records& records, scheduler::BackgroundMeter& meter, const Settings& settings);

  // `user` is whose turn for disk space the upload takes.
  Result<UploadPlan> create(const std::string& id, const Shape& shape, const std::string& matrix_of = {},
                            const std::string& user = {}, const std::string& label = {}, Sender sender = {});

  // These fail with conflict once the job has been committed, unless it lacks this very part.
  // An empty `home_site` follows the plan.
  Status put_matrix_part(const Part& part, const std::string& home_site = {},
                         bool* parity_deferred = nullptr);
  // b is cut every store::kBlobBlockSize bytes.
  Status put_rhs_part(const Part& part);
  // Finding out takes a call to every worker. So with `if_begun`, it lists nothing unless this worker has
  // seen that part of A.
  Result<StoredParts> stored_parts(const std::string& id, std::optional<Index> if_begun = {},
                                   bool find_undeclared = false);
  // A sender has finished. If it only asks whether a committed job has its numbers, `declared_under` is the
  // time of creation of the upload that has taken this declaration before.
  Status declare_parts(const std::string& id, const MatrixParts& parts, const Declaration& declaration,
                       std::optional<double> declared_under = {});

  // `body` is piece records, end to end. Returns once two workers have each on disk.
  Status put_pieces(UploadKey upload, const Buffer& body, bool declares = true);
  // Which of the pieces with these headers this worker has not seen.
  Result<std::vector<Index>> missing_pieces(UploadKey upload, const Buffer& headers);
  // Does for a few seconds what a commit without digests begins with. If the job takes no parts, none is
  // left.
  Result<Completion> assemble(const std::string& id);
  // The same for a sender that has the whole matrix: see complete_of_named_pieces().
  Result<std::map<Index, Digest>> assemble_named(UploadKey upload, const Declaration& pieces);
  double fraction_uploaded(const pb::Job& job);
  Senders& senders() { return senders_; }

  // Success is the acknowledgement, unless the submission is rereadable and the job comes back provisional.
  // Fails with corrupt if parts that it names must be sent again.
  Result<pb::Job> commit(const Submission& submission);

 private:
  void limit_open_uploads(const std::string& id, bool opened);
  pb::Job open(const std::string& id, Shape shape, const std::string& matrix_of, const std::string& user,
               const std::string& label, Sender sender);
  pb::StoredMatrix matrix_to_share(const std::string& owner, const Shape& shape);
  pb::Job admit_part(const std::string& id);
  pb::Job admit_pieces(UploadKey& upload);
  store::Redundancy store_matrix_part(const Part& part, const std::string& home_site);
  store::Redundancy put_part(const Part& part, const std::string& kind, const std::string& home_site,
                             const std::string& home_worker);
  bool has_numbers(const pb::Job& job, const MatrixParts& parts, const Declaration& declaration,
                   bool if_gone);
  void hold_to_first_homes(const UploadPlan& plan);
  void contest(const pb::Job& job);
  void check_stored_parts(const pb::Job& job, Bytes part_size);
  void touch_now_and_then(const std::string& id);
  store::Redundancy redundancy_for(const pb::Job& job, const std::string& kind) const;
  Completion complete(const pb::Job& job, const MatrixParts& parts, Instant deadline = Instant::max());
  pb::Job bind(const pb::Job& upload, Submission submission);
  bool compare_declarations(const pb::Job& job);
  bool is_known_to_agree(const pb::Job& job);
  void check_meant_by_senders(const pb::Job& job);
  void erase_once_acknowledged(const pb::Job& bound, const std::vector<store::BlockId>& strays);
  void close_load_case(const Submission& submission);
  pb::Job commit_again(pb::Job job, const Submission& submission);

  struct Arrived {
    double fraction = 0;
    Instant asked_at;
  };

  Rpc& rpc_;
  control::JobTable& table_;
  control::Membership& members_;
  store::Store& store_;
  Records& records_;
  scheduler::BackgroundMeter& meter_;
  const Settings& settings_;
  Claims claims_;
  Senders senders_;
  const Seconds touch_interval_;
  std::map<std::string, Instant> touched_;
  std::map<std::string, Arrived> fractions_;
  Scope scope_;
  Assembler assembler_;  // last, since its fibers use all the rest
};

}  // namespace farsolve::node
