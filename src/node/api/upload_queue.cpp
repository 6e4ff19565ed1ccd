#include "node/api/upload_queue.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr char kAllLargeUploads[] = "(large uploads)";
// Of a matrix, for each worker. With less it is through in seconds, and waits for nobody.
constexpr Bytes kLeastShare = 64 * kMiB;
// An upload that sends a worker more than so many shares has lost its place there.
constexpr Index kMostShares = 5;
// A line that moves more slowly is held up by a client or a link, and the others might do better. All then
// share the pool for a while.
constexpr double kLeastBytesPerS = 2e6;
constexpr Seconds kSlack{10}, kSharingTime{20};
constexpr Seconds kLongestWait{240};  // clients give up after 300 s
constexpr Seconds kGlance{1}, kTouchInterval{8}, kRemembered{600};

}  // namespace

Semaphore::Permit UploadQueue::acquire(const std::string& caller, const std::string& job_id, Bytes size) {
  if (!uploads_.contains(job_id)) look_up(job_id);
  const auto entry = uploads_.find(job_id);
  if (entry == uploads_.end() || entry->second.allowance <= 0 || now() < open_at_)
    return pool_.acquire(caller, size);
  Upload& upload = entry->second;
  if (!called_) stuck_at_ = now() + kSlack;
  Semaphore::Permit permit;
  {
    ++upload.waiting, called_ = next();
    changed_.notify();
    const std::shared_ptr<void> leave(nullptr, [&](void*) {
      --upload.waiting, called_ = next();
      changed_.notify();
    });
    race({[&] { permit = acquire_in_turn(upload, size); }, [&] { wait_while_line_moves(job_id, upload); }})
        .value();
  }
  return permit ? permit : pool_.acquire(caller, size);
}

void UploadQueue::look_up(const std::string& job_id) {
  const auto job = table_.peek(job_id);
  std::erase_if(uploads_, [](const auto& entry) {
    return entry.second.waiting == 0 && now() - entry.second.seen_at > kRemembered;
  });
  if (!job) return;
  const Bytes share = job->claim().matrix_size() / std::max<Index>(1, std::ssize(directory_.workers()));
  uploads_.try_emplace(job_id, Upload{.user = job->user(),
                                      .created_at_s = job->timing().created_at_s(),
                                      .allowance = share < kLeastShare ? 0 : kMostShares * share,
                                      .seen_at = now()});
}

Semaphore::Permit UploadQueue::acquire_in_turn(Upload& upload, Bytes size) {
  changed_.wait([&] { return !asking_ && called_ == &upload; });
  asking_ = true;
  const std::shared_ptr<void> done(nullptr, [this](void*) { asking_ = false, changed_.notify(); });
  const Semaphore::Permit permit = pool_.acquire(kAllLargeUploads, size);
  upload.allowance -= size;
  upload.served_at_s = this_runtime().cluster_time_s();
  stuck_at_ = std::min(stuck_at_ + Seconds(double(size) / kLeastBytesPerS), now() + kSlack);
  return permit;
}

// An upload that only waits is not idle, and keeps its claim on the disks.
void UploadQueue::wait_while_line_moves(const std::string& job_id, Upload& upload) {
  for (const Instant began = now(); now() < stuck_at_; sleep_for(kGlance)) {
    if (now() - began > kLongestWait) return;
    if (now() - upload.seen_at < kTouchInterval) continue;
    upload.seen_at = now();
    if (now() > began + kGlance) std::ignore = table_.touch(job_id, touch_leeway_);
  }
  probe("node.upload_line_stuck");
  open_at_ = now() + kSharingTime;
}

// A user's next upload joins the back when the one before it has ended.
const UploadQueue::Upload* UploadQueue::next() const {
  const Upload* first = nullptr;
  std::pair<double, double> earliest;
  for (const auto& [id, upload] : uploads_) {
    if (upload.waiting == 0) continue;
    std::pair turn(upload.created_at_s, upload.created_at_s);
    for (const auto& [other_id, other] : uploads_) {
      if (other.user == upload.user && other.created_at_s < upload.created_at_s)
        turn.first = std::max(turn.first, other.served_at_s);
    }
    if (!first || turn < earliest) first = &upload, earliest = turn;
  }
  return first;
}

}  // namespace farsolve::node
