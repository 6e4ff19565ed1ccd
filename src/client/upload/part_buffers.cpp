#include "client/upload/part_buffers.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::client {
namespace {

constexpr Seconds kWorthInFlight{2};

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

PartBuffers::PartBuffers(Bytes size, Index least, Index most)
    : size_(size),
      least_(std::min(least, most)),
      free_(most + 1),
      came_back_(most, now() - 2 * kWorthInFlight) {}

std::vector<Buffer> PartBuffers::borrow(Index count) {
  require(count <= least_, "a loan can be served");
  // A ticket that is drawn must be served, so whatever allocates comes before or after.
  std::vector<Buffer> loans(count);
  std::vector<Loan> held;
  for (Index i = 0; i < count; ++i) held.push_back(new_loan(false));
  {
    std::unique_lock lock(mutex_);
    const Index ticket = asked_++;
    changed_.wait(lock, [&] { return ticket == served_ && has_room_for(count); });
    for (const Loan& loan : held) *loan = std::move(free_.back()), free_.pop_back();
    ++served_;
    changed_.notify_all();
  }
  std::ranges::transform(held, loans.begin(), [this](const Loan& loan) { return buffer_of(loan); });
  return loans;
}

Buffer PartBuffers::borrow_out_of_turn() {
  const Loan loan = new_loan(true);
  {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return out_of_turn_ == 0 || has_room_for(1); });
    *loan = std::move(free_.back()), free_.pop_back();
    ++out_of_turn_;
  }
  return buffer_of(loan);
}

PartBuffers::Loan PartBuffers::new_loan(bool is_out_of_turn) {
  return {new std::optional<Buffer>, [this, is_out_of_turn](std::optional<Buffer>* buffer) {
            if (*buffer) give_back(std::move(**buffer), is_out_of_turn);
            delete buffer;
          }};
}

Buffer PartBuffers::buffer_of(const Loan& loan) const {
  if ((*loan)->empty()) *loan = Buffer::allocate(size_);
  return {{loan, (*loan)->data()}, size_};
}

void PartBuffers::give_back(Buffer buffer, bool was_out_of_turn) {
  const std::lock_guard lock(mutex_);
  free_.push_back(std::move(buffer));
  out_of_turn_ -= was_out_of_turn;
  came_back_[returns_++ % came_back_.size()] = now();
  changed_.notify_all();
}

bool PartBuffers::has_room_for(Index count) const {
  const Index out = std::ssize(came_back_) + 1 - std::ssize(free_);
  return out + count <= allowed();
}

Index PartBuffers::allowed() const {
  const Instant since = now() - kWorthInFlight;
  return std::max(least_, std::ranges::count_if(came_back_, [&](Instant time) { return time > since; }));
}

}  // namespace farsolve::client
