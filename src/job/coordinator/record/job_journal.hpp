#pragma once

#include "core/validation.hpp"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// The coordinator's copy of a job's record and log during one epoch. Every write is fenced by the
// epoch. A call that throws may still have written, so the next epoch reads everything afresh.
class JobJournal {
 public:
  // Begins the epoch.
  JobJournal(const Services& services, const std::string& job_id, const control::Allocation& allocation);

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
  Status copy_into(pb::Job& stored, Index checkpoint_step) const;

  const Services& services_;
  pb::Job job_;
  std::vector<std::string> entries_;
};

}  // namespace farsolve::job
