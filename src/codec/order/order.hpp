#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::codec {

// Clusters are made of about so many rows or columns, and none has more than the second number.
inline constexpr Index kClusterSize = 512, kLargestCluster = 768;

// The numbers from 0 to size() - 1, each once, in clusters of 1 to kLargestCluster.
class Order {
 public:
  // Fails with Code::corrupt if they are not that.
  static Result<Order> of(std::vector<Index> members, std::span<const Index> cluster_sizes);
  // As the user numbered them, in clusters of equal size.
  static Order natural(Index size);

  Index size() const { return std::ssize(members_); }
  Index clusters() const { return std::ssize(starts_) - 1; }
  // In the user's numbering, cluster after cluster.
  std::span<const Index> members() const { return members_; }
  std::span<const Index> cluster(Index k) const {
    return members().subspan(start(k), start(k + 1) - start(k));
  }
  // How many members come before cluster k.
  Index start(Index k) const { return starts_[k]; }

  // One to three bytes a member.
  std::string encode() const;
  // The bytes are not trusted: they cost at most 25 times their size in memory, and give an order of exactly
  // `size` members or Code::corrupt.
  static Result<Order> decode(std::string_view bytes, Index size);

  bool operator==(const Order&) const = default;

 private:
  Order() = default;

  std::vector<Index> members_, starts_ = {0};
};

}  // namespace farsolve::codec
