#include "matrix/sources/division.hpp"

#include <algorithm>

namespace farsolve::matrix {

Division::Division(const codec::Order& order) : Division(order.size(), 1) {
  Listed listed{{order.members().begin(), order.members().end()}, std::vector<Index>(size_), {}};
  for (Index position = 0; position < size_; ++position)
    listed.positions[listed.members[position]] = position;
  for (Index group = 0; group < order.clusters(); ++group) {
    listed.starts.push_back(order.start(group));
    group_size_ = std::max(group_size_, std::ssize(order.cluster(group)));
  }
  listed_ = std::make_shared<const Listed>(std::move(listed));
}

Division Division::grown_to(Index size) const {
  require(size >= size_, "a division only grows");
  Division grown = *this;
  grown.size_ = size;
  return grown;
}

bool Division::operator==(const Division& other) const {
  return size_ == other.size_ && group_size_ == other.group_size_ &&
         (listed_ == other.listed_ || (listed_ && other.listed_ && *listed_ == *other.listed_));
}

Index Division::group_at(Index position) const {
  if (position >= listed()) return listed_groups() + (position - listed()) / group_size_;
  return std::ranges::upper_bound(listed_->starts, position) - listed_->starts.begin() - 1;
}

std::vector<Index> Division::members(Index first, Index end) const {
  std::vector<Index> some(end - first);
  for (Index position = first; position < end; ++position) some[position - first] = member(position);
  return some;
}

}  // namespace farsolve::matrix
