#include "job/worker/session/warm_memory.hpp"

#include <utility>

namespace farsolve::job {
namespace {

constexpr Seconds kTimeout{30};
// A job may still have to wait for its parity, which takes longer the larger it is.
constexpr double kBytesPerSecondOfTimeout = 15e6;
constexpr Bytes kTouchedAtOnce = 2 * kMiB;

}  // namespace

void WarmMemory::prepare(Bytes size, Bytes touched) {
  wanted_until_ = runtime_.now() + kTimeout + Seconds(double(size) / kBytesPerSecondOfTimeout);
  if (!memory_.empty() || !account_.take(touched)) return;
  memory_ = Buffer::allocate(size);
  scope_.spawn([this, touched, memory = memory_] {
    for (Bytes done = 0; done < touched; done += kTouchedAtOnce)
      offload(Lane::compute, [&] { populate(memory.slice(done, std::min(kTouchedAtOnce, touched - done))); });
    while (now() < wanted_until_) sleep_for(wanted_until_ - now());
    memory_ = {}, account_.set_held(0);
  });
}

Buffer WarmMemory::take() {
  scope_.cancel(), account_.set_held(0);
  return std::exchange(memory_, {});
}

}  // namespace farsolve::job
