#include "clients/c/leases.hpp"

#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <thread>

#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "core/api/keep.hpp"
#include "core/fork_guard.hpp"

namespace farsolve::c_library {
namespace {

constexpr Seconds kTimeToDelete{5};
// Of the time for which the matrix is pinned. So a long outage does not let it expire.
constexpr double kUntilRenewal = 1.0 / 4, kUntilRetry = 1.0 / 100;

class Lease {
 public:
  Lease(std::string id, std::string keep, Connect connect)
      : id_(std::move(id)), keep_(std::move(keep)), connect_(std::move(connect)) {}

  // Whatever goes wrong, the matrix expires in the end.
  void run() noexcept {
    const auto is_over = [this](Seconds wait) {
      std::unique_lock lock(mutex_);
      return changed_.wait_for(lock, wait, [this] { return is_ending_; });
    };
    for (double share = kUntilRenewal; !is_over(share * time_);)
      share = succeeds([this] { renew(); }) ? kUntilRenewal : kUntilRetry;
    bool is_done = try_to_delete();
    std::unique_lock lock(mutex_);
    has_ended_ = true;
    lock.unlock();
    changed_.notify_all();
    for (Seconds left = time_; !is_done && left > Seconds(0); left -= kTimeToDelete)
      std::this_thread::sleep_for(kTimeToDelete), is_done = try_to_delete();
  }

  void end() {
    renewer_->stop();
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
    changed_.notify_all();
  }

  void await_end(Instant deadline) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline, [this] { return has_ended_; });
  }

 private:
  static bool succeeds(const auto& step) try { return step(), true; } catch (const std::exception&) {
    return false;
  }

  // Returns false if that is worth repeating.
  bool try_to_delete() {
    return succeeds([this] {
      const auto erase = [cluster = connect_()](const std::string& id) {
        const auto erased = client::erase(*cluster, id);
        if (!erased && erased.error().code == Code::unavailable) throw Failure(erased.error());
      };
      erase(id_);
      for (const std::string& id : renewals_) erase(id);
    });
  }

  // A matrix stays for the longest time that any job asks for, and one that waits in the queue holds it too.
  void renew() {
    const auto is_pending = [this](const std::string& id) {
      const auto job = client::status(*renewer_, id);
      return job && job->at("state") != "uploading" && !client::has_ended(job.value());
    };
    if (is_pending(renewals_.empty() ? id_ : renewals_.back())) return;
    const client::Json factored = client::status(*renewer_, id_).value();
    if (factored.at("state") != "solved") return;
    const client::RowsInMemory zeros = client::no_load(factored.at("n"));
    const client::Submission renewal{.id = renewals_.emplace_back(client::generate_job_id()),
                                     .matrix_of = id_,
                                     .rhs = &zeros,
                                     .label = "keeps the matrix of " + id_,
                                     .keep = keep_};
    client::submit(*renewer_, renewal, {}).value();
    std::erase_if(renewals_, [&](const std::string& id) {
      if (id == renewal.id) return false;
      const auto erased = client::erase(*renewer_, id);
      return erased || erased.error().code == Code::not_found;
    });
  }

  const std::string id_, keep_;
  const Connect connect_;
  const Seconds time_{parse_keep(keep_).value()};
  const std::shared_ptr<client::Failover> renewer_ = connect_();
  std::vector<std::string> renewals_;  // the ids of the load cases that may pin it too

  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_ending_ = false, has_ended_ = false;
};

using Leases = std::map<std::string, std::shared_ptr<Lease>>;

// They are never destroyed, since their threads may outlive main().
void with_leases(const std::function<void(Leases&)>& change) {
  const ForkGuard guard;
  static std::mutex mutex;
  static Leases* leases = nullptr;
  static pid_t process = 0;
  const std::lock_guard lock(mutex);
  if (process != getpid()) leases = new Leases(), process = getpid();
  change(*leases);
}

void end_all(const Leases& leases) {
  const Instant deadline = Instant(std::chrono::steady_clock::now()) + kTimeToDelete;
  for (const auto& [id, lease] : leases) lease->end();
  for (const auto& [id, lease] : leases) lease->await_end(deadline);
}

void end_at_exit() noexcept try {
  Leases all;
  with_leases([&](Leases& leases) { all.swap(leases); });
  end_all(all);
} catch (const std::bad_alloc&) {
}

}  // namespace

void take_lease(const std::string& id, const std::string& keep, const Connect& connect) {
  const auto lease = std::make_shared<Lease>(id, keep, connect);
  with_leases([&](Leases& leases) {
    [[maybe_unused]] static const int registered = std::atexit(end_at_exit);
    if (leases.contains(id)) return;
    Leases entry{{id, lease}};
    std::thread([lease] {
      sigset_t all;  // the program's signals are for its own threads
      ::sigfillset(&all), ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      lease->run();
    }).detach();
    leases.merge(entry);
  });
}

bool end_lease(const std::string& id) {
  Leases ended;
  with_leases([&](Leases& leases) { ended.insert(leases.extract(id)); });
  end_all(ended);
  return !ended.empty();
}

}  // namespace farsolve::c_library
