#pragma once

#include "farsolve/model.pb.h"
#include "job/group/worker_group.hpp"
#include "matrix/models/cramped.hpp"

namespace farsolve::job {

// A coordinator's watch over the program of a computed matrix. For any other matrix it does nothing.
//
// Invariant: every result of a pass that has left a worker was made of parts with the checksums that are kept
// here, and a checksum is given up only together with the attempt. So the gate verifies one matrix.
class ModelReferee {
 public:
  struct Ruling {
    std::optional<std::string> failure = {};  // the reason for which the job must end
    bool voids_attempt = false;               // it has used bits that are not the majority's
  };

  explicit ModelReferee(const Services& services) : services_(services) {}

  // Hears the workers of the job's epoch. It never returns, and throws Failure once the epoch must end.
  void watch(const pb::Job& job);
  // Before each epoch: judges what ended the last. Waits in a fiber, and throws Failure.
  Ruling rule(const pb::Job& job);
  // Between the gate and any answer. The rows that were verified may come from several kinds of processor.
  // This has one kind evaluate the others' too, so that x answers a matrix that some one processor gives.
  // That matrix must be the one of the saved batches, and the precedent's. The first that has an answer
  // becomes the precedent. Waits in a fiber, and throws Failure.
  void confirm(const pb::Job& job, bool has_answer);
  // The entries with which the job's matrix was first solved, if they are known here.
  const std::optional<pb::ModelEntries>& precedent() const { return precedent_; }
  void hold_to(const pb::Job& solved);
  // Learns what the jobs whose matrix a load case names have found. Waits in a fiber, and throws Failure.
  void look_at_lenders(const pb::Job& job);
  // Notes in the job's progress with which entries its saved batches have passed the gate.
  void mark_saved_batches(pb::Job& job) const;
  // The checksums that it keeps. They are saved with the results of passes, and whoever takes those up must
  // hear them first, which throws Failure as a worker's report would.
  Buffer testify() const;
  void hear_testimony(const Buffer& testimony);
  // Until then, every ruling voids the attempt.
  void note_voided() { voids_attempt_ = false; }
  // Bars those that cannot run the program, or give other bits. Throws Failure if none is left.
  void keep_to_fit(const pb::Job& job, WorkerGroup& worker_group) const;

 private:
  struct Claim {
    std::string worker;
    std::uint64_t checksum;
    std::set<std::uint64_t> processors = {};  // that are known to give it
  };
  struct Dispute {
    Index part;
    std::array<Claim, 2> claims;
  };

  void hear(const pb::ModelReport& report);
  void hear_fault(const std::string& worker, const pb::ModelFault& fault);
  std::uint64_t processor_of(const std::string& worker) const;
  Result<With<pb::ModelTrial>> ask_one(const Member& worker, const pb::Job& job, Index part) const;
  std::vector<Index> parts_unknown_to(std::uint64_t processor) const;
  std::optional<std::uint64_t> processor_of_all_parts() const;
  std::vector<Member> commonest_kind(const pb::Job& job) const;
  void evaluate_again(const pb::Job& job, const std::vector<Index>& parts, const std::vector<Member>& alike);
  std::optional<Digest> digest_of_entries(const pb::Job& job) const;
  void compare_with_saved_batches(const pb::Job& job);
  void compare_with_precedent(const pb::Job& job);
  bool is_fit(const Member& worker, const pb::Job& job) const;
  std::map<std::string, std::uint64_t> ask_all(const pb::Job& job, Index part, const std::string& also = {});
  void look_into(const pb::Job& job, const pb::ModelReport& overrun);
  bool settle(const pb::Job& job, const Dispute& dispute);

  const Services& services_;
  std::map<Index, Claim> first_claims_;  // by part
  std::optional<pb::ModelEntries> precedent_;
  bool has_missed_precedent_ = false;  // so only its kind of processor votes in a dispute
  std::optional<Dispute> dispute_;
  std::optional<std::string> trouble_;  // that ends this epoch
  std::optional<std::string> failure_;
  bool voids_attempt_ = false;
  std::set<std::string> odd_;                     // workers whose bits are not the majority's
  std::map<std::string, Instant> resting_;        // whose machines keep killing the program, and until when
  std::set<std::string> outgrown_;                // workers that have lacked memory for it
  std::map<std::uint64_t, std::string> too_old_;  // processors, and the reasons
  matrix::MemoryRank too_little_memory_{-1};
  std::optional<std::string> weakness_;     // the latest reason for which a worker lacked memory or time
  std::set<std::string> too_slow_;          // workers that have reached the limit on CPU time
  std::optional<pb::ModelReport> overrun_;  // of that limit, which is still to be looked into
  Index unexplained_overruns_ = 0;
  Signal changed_;
};

}  // namespace farsolve::job
