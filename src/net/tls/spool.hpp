#pragma once

#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "core/per_thread.hpp"
#include "core/units.hpp"

namespace farsolve::net::tls {

// Encrypted bytes between OpenSSL and a socket. An empty spool holds no memory: it hands its block on to the
// thread's next one, so a thousand connections mostly share one block, which stays in the cache.
class Spool {
 public:
  static constexpr std::size_t kCapacity = 132 * kKiB;

  bool empty() const { return begin_ == end_; }
  std::string_view content() const { return {block_.data() + begin_, end_ - begin_}; }

  // Follow it with fill().
  std::span<char> room() {
    if (block_.empty()) block_.swap(*spare_);
    block_.resize(kCapacity);
    return std::span(block_).subspan(end_);
  }
  void fill(std::size_t count) {
    end_ += count;
    drain(0);
  }
  void drain(std::size_t count) {
    begin_ += count;
    if (empty()) keep_only_content();
  }

  // For what is left over, and may have to wait long.
  void keep_only_content() {
    if (block_.size() < kCapacity && !empty()) return;
    std::vector<char> block = std::exchange(block_, {block_.data() + begin_, block_.data() + end_});
    end_ -= std::exchange(begin_, 0);
    if (block.size() == kCapacity) *spare_ = std::move(block);
  }

 private:
  static inline const PerThread<std::vector<char>> spare_;
  std::vector<char> block_;
  std::size_t begin_ = 0, end_ = 0;
};

}  // namespace farsolve::net::tls
