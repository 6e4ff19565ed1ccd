#pragma once

#include <memory>
#include <vector>

#include "codec/order/order.hpp"

namespace farsolve::matrix {

// The rows, or the columns, of a matrix as they are stored: in some order, and in groups. A *member* is a row
// or a column in the user's numbering, and its *position* is where it comes in that order. A group is a run
// of positions. Copies share the lists.
class Division {
 public:
  // In the user's order, and in groups of so many.
  Division(Index size, Index group_size) : size_(size), group_size_(group_size) {}
  explicit Division(const codec::Order& order);
  // The new members follow in the user's order. The old ones keep their positions and their groups.
  Division grown_to(Index size) const;

  bool operator==(const Division& other) const;
  Index size() const { return size_; }
  bool is_users_order() const { return !listed_; }

  Index groups() const { return listed_groups() + ceil_div(size_ - listed(), group_size_); }
  Index start(Index group) const {
    return group < listed_groups() ? listed_->starts[group]
                                   : std::min(size_, listed() + (group - listed_groups()) * group_size_);
  }
  Index size_of(Index group) const { return start(group + 1) - start(group); }
  // No group has more members.
  Index largest() const { return group_size_; }

  Index member(Index position) const { return position < listed() ? listed_->members[position] : position; }
  Index position_of(Index member) const { return member < listed() ? listed_->positions[member] : member; }
  Index group_at(Index position) const;
  std::vector<Index> members(Index first, Index end) const;
  std::vector<Index> members() const { return members(0, size_); }

 private:
  // The first positions. All later ones are their own members.
  struct Listed {
    std::vector<Index> members, positions, starts;

    bool operator==(const Listed&) const = default;
  };

  Index listed() const { return listed_ ? std::ssize(listed_->members) : 0; }
  Index listed_groups() const { return listed_ ? std::ssize(listed_->starts) : 0; }

  Index size_, group_size_;
  std::shared_ptr<const Listed> listed_;
};

}  // namespace farsolve::matrix
