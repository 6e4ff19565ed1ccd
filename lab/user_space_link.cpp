#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <deque>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "lab/link.hpp"
#include "lab/network_namespace.hpp"

namespace farsolve::lab {
namespace {

using Clock = std::chrono::steady_clock;
using Device = std::shared_ptr<const Descriptor>;

constexpr Seconds kLongestSleep{0.05};  // bounds the wait for the thread to stop
constexpr int kReadsBetweenDeliveries = 8;
constexpr int kNiceness = -15;  // a real link does not slow down when the machines at its ends are busy
constexpr int kSessionNiceness = -20;

Device new_tun_device(const LinkEnd& end) {
  const Visit site(end.network_namespace);
  Descriptor device = open_file("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  end.device.copy(request.ifr_name, IFNAMSIZ - 1);
  checked(ioctl(device.get(), TUNSETIFF, &request), "make a TUN device");
  return std::make_shared<const Descriptor>(std::move(device));
}

// Linux may first divide the processors among sessions, and each node has one of its own. A thread's niceness
// then counts only within its session. Without the right to do this, links are slower under load.
void favour_this_thread() {
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  std::ofstream("/proc/self/autogroup") << kSessionNiceness;
}

// One thread reads the packets that leave one site, holds each until it is due, and writes it into the other.
class UserSpaceLink : public Link {
 public:
  UserSpaceLink(Device source, Device destination)
      : source_(std::move(source)),
        destination_(std::move(destination)),
        thread_([this](std::stop_token stop) {
          favour_this_thread();
          while (!stop.stop_requested()) carry();
        }) {}

  void reshape(const LinkShape& shape) override {
    const std::lock_guard lock(mutex_);
    shape_ = shape;
    most_queued_ = 0;
  }

  Bytes carried() const override { return carried_; }
  std::optional<Bytes> most_queued() const override { return most_queued_; }

 private:
  struct Packet {
    Instant due;
    std::string bytes;
  };

  void carry() {
    await_work();
    const LinkShape shape = (std::lock_guard(mutex_), shape_);
    for (int reads = 0; reads < kReadsBetweenDeliveries && accept_packet(shape);) ++reads;
    if (shape.cut) in_flight_.clear();
    for (; !in_flight_.empty() && in_flight_.front().due <= Clock::now(); in_flight_.pop_front()) {
      const std::string& bytes = in_flight_.front().bytes;
      if (write(destination_->get(), bytes.data(), bytes.size()) > 0) carried_ += std::ssize(bytes);
    }
  }

  void await_work() const {
    const Seconds until_due =
        in_flight_.empty() ? kLongestSleep : Seconds(in_flight_.front().due - Clock::now());
    const timespec timeout{0, std::lround(std::clamp(until_due, Seconds(0), kLongestSleep).count() * 1e9)};
    pollfd readable{.fd = source_->get(), .events = POLLIN};
    ppoll(&readable, 1, &timeout, nullptr);
  }

  bool accept_packet(const LinkShape& shape) {
    const ssize_t size = read(source_->get(), buffer_.data(), buffer_.size());
    if (size <= 0) return false;
    const Instant now = Clock::now();
    const Seconds wait = std::max(wire_free_at_, now) - now;
    if (shape.cut || wait > shape.queue || std::bernoulli_distribution(shape.loss)(random_)) return true;
    most_queued_ = std::max<Bytes>(most_queued_, std::lround(wait.count() * shape.bytes_per_s));
    wire_free_at_ = std::max(wire_free_at_, now) + Seconds(size / shape.bytes_per_s);
    in_flight_.push_back({wire_free_at_ + shape.delay, std::string(buffer_.data(), size)});
    return true;
  }

  const Device source_, destination_;
  std::mutex mutex_;
  LinkShape shape_{.cut = true};
  std::atomic<Bytes> carried_ = 0, most_queued_ = 0;

  std::array<char, kMtu> buffer_;
  std::deque<Packet> in_flight_;  // at most (delay + queue) × the cap
  Instant wire_free_at_;
  std::minstd_rand random_{std::random_device()()};
  std::jthread thread_;
};

}  // namespace

LinkPair join_in_user_space(const LinkEnd& near, const LinkEnd& far) {
  const Device near_device = new_tun_device(near), far_device = new_tun_device(far);
  return {std::make_unique<UserSpaceLink>(near_device, far_device),
          std::make_unique<UserSpaceLink>(far_device, near_device)};
}

}  // namespace farsolve::lab
