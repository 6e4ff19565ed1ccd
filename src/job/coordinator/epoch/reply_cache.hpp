#pragma once

#include <array>
#include <map>
#include <set>
#include <vector>

#include "core/digest.hpp"
#include "job/protocol/services.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::job {

// The checkpoint within a *stage*: the ordering, or the search for one batch's answer. A stage is a chain of
// calls to the workers, and asks the same questions again after a fault. So with their replies it goes on
// where it was. They outlive epochs in memory, and those of a long stage are put into the store, for the
// next coordinator. While the store takes them, no call begins with a twentieth of the budget unsaved, or
// three tenths if the replies are large.
//
// A reply is found only by the digest of all that it depends on: the job's input, the attempt, the stage, the
// call and its argument.
class ReplyCache {
 public:
  // What else must be known of the passes behind the replies, before an answer may rest on them.
  struct Witness {
    std::function<Buffer()> testify = [] { return Buffer(); };
    std::function<void(const Buffer&)> hear = [](const Buffer&) {};
  };

  // Without this, nothing is saved. The last epoch stood still for so long before it ended.
  void begin_epoch(const Services& services, const pb::Job& job, Seconds unnoticed);
  bool is_saved() const { return services_ != nullptr; }
  // Runs beside the epoch.
  [[noreturn]] void keep_saving();

  // Each of these forgets the replies of any other stage.
  void begin_ordering();
  // `save_earlier` comes before each save, since a later coordinator must come to the same batch.
  void begin_batch(Index first_rhs, std::function<Status()> save_earlier);
  // For the batches. It names the pivots and the scales.
  void set_history(std::uint64_t history) { history_ = history; }
  // Its replies stay until the next begins.
  void end_stage();

  // From an earlier reply, if there is one. Throws Failure.
  Buffer recall(std::string_view call, const Buffer& argument, const std::function<Buffer()>& ask);
  // Makes the system do so. This must outlive the system.
  template <numeric::Entry E>
  void assist(numeric::RemoteSystem<E>& system);
  // Likewise for one kind of product.
  template <numeric::Entry E>
  numeric::Multiply<E> assisted(std::string_view call, numeric::Multiply<E> multiply);

  // So much of the time since the last reply was no work.
  void overlook(Seconds outage);
  // The time since the last reply counts as unsaved, if the job `is_at_work`.
  void add_to(pb::Progress& progress, bool is_at_work);
  // What faults have turned out to cost, since the last call.
  Seconds take_lost_work() { return std::exchange(lost_work_, {}); }
  // What went into the replies that an ordering would find.
  Seconds work_kept_of_ordering() const;

  Witness witness;

 private:
  using Reply = std::array<Buffer, 3>;
  struct Entry {
    Reply reply;
    Seconds work{};  // since the reply before it
    bool is_saved = false;
  };
  struct Stage {
    Seconds unsaved_work() const;
    Bytes size() const;

    std::uint64_t name = 0;  // it comes first among the questions of each saved blob
    std::map<Digest, Entry> entries = {};
    std::vector<pb::SavedReplies> saved = {};
    std::set<std::uint64_t> asked = {};  // in this epoch
    Seconds unkept{};                    // the work of replies that there was no room for
  };

  std::uint64_t name_of(std::string_view stage) const;
  bool is_ordering() const;
  void begin_stage(std::uint64_t name);
  Reply recall_parts(std::string_view call, const Digest& argument, const std::function<Reply()>& ask);
  template <numeric::Entry E>
  Reply recall_parts(std::string_view call, numeric::View<const E> argument,
                     const std::function<Reply()>& ask);
  void keep(const Digest& question, const Entry& entry);
  void make_room(Bytes size);
  Seconds interval() const;
  bool may_save() const;
  void save();
  void save_some(Stage& stage);
  void restore(const pb::SavedReplies& saved);

  const Services* services_ = nullptr;
  std::string job_id_;
  Digest subject_;  // of the job, its input and its attempt
  std::uint64_t history_ = 0;
  std::shared_ptr<Stage> stage_ = std::make_shared<Stage>();
  bool is_under_way_ = false;
  std::function<Status()> save_earlier_;
  std::vector<pb::SavedReplies> superseded_;  // which the stored record may still name
  Instant counted_until_{}, next_try_{};
  Seconds longest_call_{}, since_last_reply_{}, lost_work_{};
  Semaphore saving_{1}, restoring_{1};
  Signal grown_;
};

}  // namespace farsolve::job
