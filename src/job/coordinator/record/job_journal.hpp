#pragma once

#include <map>

#include "core/validation.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// The coordinator's copy of a job's record and log during one epoch. Every write is fenced by the
// epoch. A call that throws may still have written, so the next epoch reads everything afresh.
// A guest's is only in memory.
class JobJournal {
 public:
  // `job` is as the start of the epoch has left it.
  JobJournal(const Services& services, pb::Job job);

  // For an attempt that may end sooner than a write would, or that only takes up finished factors: its log is
  // kept back until the next save(), and is never written if that ends the job. Without a log, the next epoch
  // starts the attempt afresh.
  void keep_log_back() { written_ = entries(); }
  void write_what_was_kept_back();

  pb::Job& job() { return job_; }
  Epoch epoch() const { return job_.epoch(); }
  // Has every unfinished job that began an epoch before this one.
  std::vector<std::string> running_jobs() const;

  // The attempt in progress, if there is one. Its method decides what the entries of its log mean.
  bool has_attempt() const { return !entries_.empty(); }
  pb::Attempt& attempt() { return *job_.mutable_attempts()->rbegin(); }
  Index entries() const { return std::ssize(entries_); }
  template <class Message>
  Message entry(Index sequence) const {
    Message message;
    validate(parse_bounded(entries_.at(sequence), message), "etcd returns what was written");
    return message;
  }

  void start_attempt(const pb::Attempt& attempt, Index steps, const google::protobuf::Message& first_entry,
                     const std::string& activity = {});
  // Saves the record as if the attempt in progress had never begun.
  void void_attempt();
  // Saves the record with it. After a failure, the next entry takes its place.
  Status append(const google::protobuf::Message& entry, Index checkpoint_step);
  void save();
  // Shows it in the progress, and logs it.
  void begin_activity(const std::string& activity);

 private:
  Status write(Index sequence, const std::string& entry, Index checkpoint_step);
  Status copy_into(pb::Job& stored, Index checkpoint_step) const;

  const Services& services_;
  pb::Job job_;
  std::vector<std::string> entries_;
  std::optional<Index> written_;             // of those, while the others are kept back
  std::map<Index, Index> checkpoint_steps_;  // of the others
};

}  // namespace farsolve::job
