#include "client/upload/part_buffers.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::client {
namespace {

constexpr Seconds kWorthInFlight{2};

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

PartBuffers::PartBuffers(Bytes size, Index least, Index most)
    : size_(size), least_(std::min(least, most)), free_(most), came_back_(most, now() - 2 * kWorthInFlight) {}

std::vector<Buffer> PartBuffers::borrow(Index count) {
  require(count <= least_, "a loan can be served");
  // A ticket that is drawn must be served, so whatever allocates comes before or after.
  std::vector<Buffer> loans(count);
  std::vector<std::shared_ptr<std::optional<Buffer>>> held;
  for (Index i = 0; i < count; ++i) {
    held.emplace_back(new std::optional<Buffer>, [this](std::optional<Buffer>* buffer) {
      if (*buffer) give_back(std::move(**buffer));
      delete buffer;
    });
  }
  {
    std::unique_lock lock(mutex_);
    const Index ticket = asked_++;
    changed_.wait(lock, [&] {
      return ticket == served_ && std::ssize(came_back_) - std::ssize(free_) + count <= allowed();
    });
    for (const auto& buffer : held) *buffer = std::move(free_.back()), free_.pop_back();
    ++served_;
    changed_.notify_all();
  }
  for (Index i = 0; i < count; ++i) {
    Buffer& buffer = **held[i];
    if (buffer.empty()) buffer = Buffer::allocate(size_);
    loans[i] = {{held[i], buffer.data()}, size_};
  }
  return loans;
}

void PartBuffers::give_back(Buffer buffer) {
  const std::lock_guard lock(mutex_);
  free_.push_back(std::move(buffer));
  came_back_[returns_++ % came_back_.size()] = now();
  changed_.notify_all();
}

Index PartBuffers::allowed() const {
  const Instant since = now() - kWorthInFlight;
  return std::max(least_, std::ranges::count_if(came_back_, [&](Instant time) { return time > since; }));
}

}  // namespace farsolve::client
