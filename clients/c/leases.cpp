#include "clients/c/leases.hpp"

#include <openssl/crypto.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <csignal>
#include <thread>

#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "clients/c/entry.hpp"
#include "clients/c/forked_children.hpp"
#include "core/api/keep.hpp"
#include "core/fork_guard.hpp"

namespace farsolve::c_library {
namespace {

constexpr Seconds kTimeToPart{5}, kLookForChildren{0.25}, kLookAtPin{10}, kLongestRetry{60};
constexpr Seconds kUntilFirstPin{3};  // a handle that is attached for one solve leaves the job alone
// Of the time for which the matrix is pinned.
constexpr double kUntilRenewal = 1.0 / 4, kUntilRetry = 1.0 / 100;

bool waits_for_children(Parting parting) { return parting == Parting::unpin || parting == Parting::erase; }

class Lease {
 public:
  Lease(const std::string& name, const LeaseTerms& terms, Connect connect)
      : name_(name), terms_(terms), connect_(std::move(connect)) {}

  void run() noexcept {
    std::unique_lock lock(mutex_);
    Instant due = in(terms_.first_pin == FirstPin::due ? Seconds(0)
                     : terms_.is_attached              ? kUntilFirstPin
                                                       : kUntilRenewal * time_),
            look_at = in(has_pinned_ ? kLookAtPin : Seconds(0));
    while (!changed_.wait_until(lock, has_pinned_ ? std::min(due, look_at) : look_at,
                                [this] { return ends_ > 0; })) {
      // The pin may have ended all the same: by a parent's exit, or by a worker of an earlier release.
      const bool may_be_shared = parting_ == Parting::unpin, looks = in({}) >= look_at;
      lock.unlock();
      if (looks) look_at = in(kLookAtPin);
      const bool takes_over = looks && may_be_shared && is_only_a_cache();
      has_pinned_ |= takes_over;
      if (takes_over || (has_pinned_ && in({}) >= due)) due = renew([this] { return renewer_; });
      if (takes_over && due <= in(kLongestRetry)) look_at = due;  // it was refused
      lock.lock();
    }
    if (!has_pinned_ || (terms_.is_attached && !has_renewed_ && parting_ == Parting::expire))
      parting_ = Parting::nothing;
    lock.unlock();
    for (int asked = ends_so_far(); waits_for_children(parting_) && children_->may_live();
         asked = ends_so_far()) {
      let_go(asked);
      if (in({}) >= due) due = renew(connect_);
      std::this_thread::sleep_for(kLookForChildren);
    }
    // Whatever goes wrong, the pin lapses in the end.
    for (const Instant lapse = in(time_); !try_to_part() && in({}) < lapse;)
      let_go(kAll), std::this_thread::sleep_for(kTimeToPart);
    let_go(kAll);
  }

  // Only before end().
  void set_parting(Parting parting) {
    const std::lock_guard lock(mutex_);
    parting_ = parting;
    if (waits_for_children(parting) && !children_) children_.emplace();
  }

  // Again at the program's exit, by when the children may have ended.
  void end() {
    renewer_->stop();
    const std::lock_guard lock(mutex_);
    ++ends_;
    changed_.notify_all();
  }

  void await_end(Instant deadline) {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline, [this] { return answered_ >= ends_; });
  }

  bool awaits_children() { return std::lock_guard(mutex_), answered_ != kAll; }

 private:
  static Instant in(Seconds time) { return Instant(std::chrono::steady_clock::now()) + time; }

  static bool succeeds(const auto& step) try { return step(), true; } catch (const std::exception&) {
    return false;
  }

  static constexpr int kAll = INT_MAX;

  int ends_so_far() { return std::lock_guard(mutex_), int(ends_); }

  // Those who wait for so many calls of end().
  void let_go(int ends) {
    const std::lock_guard lock(mutex_);
    answered_ = ends;
    changed_.notify_all();
  }

  bool is_only_a_cache() try {
    const client::Json matrix = client::status(*renewer_, terms_.id, {}, terms_.input)->at("matrix");
    return matrix.at("stored") == true && matrix.at("pinned") == false;
  } catch (const std::exception&) {
    return false;
  }

  // Returns when to do it again.
  Instant renew(const auto& connect) {
    const auto ask = [&] {
      // What was only a cache costs no quota, and stays one.
      if (terms_.is_attached && !has_renewed_ &&
          client::status(*connect(), terms_.id, {}, terms_.input)->at("matrix").at("pinned") == false)
        return;
      const auto pinned = client::pin(*connect(), terms_.id, terms_.input, {terms_.keep, true, name_});
      has_renewed_ |= bool(pinned);
      // One that is attached may be a reader's, who cannot pin.
      if (!pinned && (!terms_.is_attached || pinned.error().code == Code::unavailable)) pinned.value();
    };
    return in(succeeds(ask) ? kUntilRenewal * time_ : std::min(kUntilRetry * time_, kLongestRetry));
  }

  // Returns false if that is worth repeating.
  bool try_to_part() {
    if (parting_ == Parting::nothing) return true;
    return succeeds([this] {
      const auto pin =
          parting_ == Parting::unpin ? client::Pin{"none", true, name_} : client::Pin{"", false, name_};
      const bool erases = parting_ == Parting::erase || parting_ == Parting::erase_at_once;
      const auto done = erases ? client::erase(*connect_(), terms_.id)
                               : client::pin(*connect_(), terms_.id, terms_.input, pin);
      if (!done && done.error().code == Code::unavailable) done.value();
    });
  }

  const std::string name_;
  const LeaseTerms terms_;
  const Connect connect_;
  const Seconds time_{parse_keep(terms_.keep).value()};
  const std::shared_ptr<client::Failover> renewer_ = connect_();
  bool has_pinned_ = terms_.first_pin != FirstPin::after_parents, has_renewed_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  Parting parting_ = Parting::nothing;
  std::optional<ForkedChildren> children_;
  int ends_ = 0, answered_ = 0;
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
  const Instant deadline = Instant(std::chrono::steady_clock::now()) + kTimeToPart;
  for (const auto& [id, lease] : leases) lease->end();
  for (const auto& [id, lease] : leases) lease->await_end(deadline);
}

void end_at_exit() noexcept try {
  note_exit();
  Leases all;
  with_leases([&](Leases& leases) { all.swap(leases); });
  end_all(all);
} catch (const std::bad_alloc&) {
}

// As the library is loaded, so that the program's own handlers and destructors come first, and may still
// solve. OpenSSL's cleanup then comes later, or never.
[[gnu::constructor(101)]] void see_to_the_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  std::atexit(end_at_exit);
}

}  // namespace

void take_lease(const std::string& name, const LeaseTerms& terms, const Connect& connect) {
  const auto lease = std::make_shared<Lease>(name, terms, connect);
  with_leases([&](Leases& leases) {
    if (leases.contains(name) && terms.is_attached) return;
    if (leases.contains(name)) return leases[name]->set_parting(terms.parting);
    lease->set_parting(terms.parting);
    Leases entry{{name, lease}};
    std::thread([lease] {
      sigset_t all;  // the program's signals are for its own threads
      ::sigfillset(&all), ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      lease->run();
    }).detach();
    leases.merge(entry);
  });
}

bool end_lease(const std::string& name, std::optional<Parting> parting) {
  Leases ended;
  with_leases([&](Leases& leases) { ended.insert(leases.extract(name)); });
  if (parting && !ended.empty()) ended[name]->set_parting(*parting);
  end_all(ended);
  // One that waits for children stays listed for the exit, under a name that no caller has.
  constexpr std::string_view kParting = " parting ";
  with_leases([&](Leases& leases) {
    for (const auto& [id, lease] : ended)
      leases[fmt::format("{}{}", kParting, fmt::ptr(lease.get()))] = lease;
    std::erase_if(leases, [&](const auto& each) {
      return each.first.starts_with(kParting) && !each.second->awaits_children();
    });
  });
  return !ended.empty();
}

}  // namespace farsolve::c_library
