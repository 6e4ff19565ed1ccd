// The bytes of an order are varints. Each cluster gives its size, and then for each member the step from the
// member before, or from 0: twice a step up, or one less than twice a step down.
#include "codec/order/order.hpp"

#include <numeric>

#include "codec/order/varint.hpp"

namespace farsolve::codec {

Result<Order> Order::of(std::vector<Index> members, std::span<const Index> cluster_sizes) {
  Order order;
  order.members_ = std::move(members);
  for (const Index size : cluster_sizes) {
    if (size < 1 || size > kLargestCluster)
      return error(Code::corrupt, "A cluster has {} members, not 1 to {}.", size, kLargestCluster);
    order.starts_.push_back(order.starts_.back() + size);
  }
  if (order.starts_.back() != order.size())
    return error(Code::corrupt, "An order has {} members, but its clusters {}.", order.size(),
                 order.starts_.back());
  std::vector<bool> seen(order.size());
  for (const Index member : order.members_) {
    if (member < 0 || member >= order.size())
      return error(Code::corrupt, "An order of {} members names number {}.", order.size(), member);
    if (seen[member]) return error(Code::corrupt, "An order names number {} twice.", member);
    seen[member] = true;
  }
  return order;
}

Order Order::natural(Index size) {
  Order order;
  order.members_.resize(size);
  std::iota(order.members_.begin(), order.members_.end(), 0);
  const Index clusters = ceil_div(size, kClusterSize);
  for (Index k = 1; k <= clusters; ++k) order.starts_.push_back(size * k / clusters);
  return order;
}

std::string Order::encode() const {
  std::string bytes;
  Index last = 0;
  for (Index k = 0; k < clusters(); ++k) {
    put_varint(cluster(k).size(), bytes);
    for (const Index member : cluster(k)) {
      put_varint(member >= last ? 2 * (member - last) : 2 * (last - member) - 1, bytes);
      last = member;
    }
  }
  return bytes;
}

Result<Order> Order::decode(std::string_view bytes, Index size) {
  const auto damaged = [&] {
    return error(Code::corrupt, "The bytes are not an order of {} members.", size);
  };
  if (size < 0 || size > std::ssize(bytes)) return damaged();
  std::vector<Index> members, cluster_sizes;
  members.reserve(size);
  for (Index last = 0; std::ssize(members) < size;) {
    const auto count = take_varint(bytes, size - std::ssize(members));
    if (!count || *count == 0) return damaged();
    cluster_sizes.push_back(*count);
    for (Index k = 0; k < *count; ++k) {
      const auto step = take_varint(bytes, 2 * size);
      if (!step) return damaged();
      last += *step % 2 == 0 ? *step / 2 : -(*step + 1) / 2;
      if (last < 0 || last >= size) return damaged();
      members.push_back(last);
    }
  }
  if (!bytes.empty()) return damaged();
  return of(std::move(members), cluster_sizes);
}

}  // namespace farsolve::codec
