#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

#include "core/units.hpp"

namespace farsolve::tls {

// Encrypted bytes between OpenSSL and a socket. An empty spool holds no memory: it hands its block on to the
// thread's next one, so a thousand connections mostly share one block, which stays in the cache.
class Spool {
 public:
  static constexpr std::size_t kCapacity = 132 * kKiB;

  bool empty() const { return begin_ == end_; }
  std::string_view content() const {
    return empty() ? "" : std::string_view(&(*block_)[begin_], end_ - begin_);
  }

  // Follow it with fill().
  std::span<char> room() {
    if (!block_) block_ = spare_ ? std::move(spare_) : std::make_unique_for_overwrite<Block>();
    return std::span(*block_).subspan(end_);
  }
  void fill(std::size_t count) {
    end_ += count;
    drain(0);
  }
  void drain(std::size_t count) {
    begin_ += count;
    if (!empty()) return;
    begin_ = end_ = 0;
    if (block_) spare_ = std::move(block_);
  }

 private:
  using Block = std::array<char, kCapacity>;

  static inline thread_local std::unique_ptr<Block> spare_;
  std::unique_ptr<Block> block_;
  std::size_t begin_ = 0, end_ = 0;
};

}  // namespace farsolve::tls
