#pragma once

#include <bitset>
#include <vector>

#include "core/units.hpp"
#include "store/coding/erasure.hpp"

namespace farsolve::store {

// Numbers of fragments. Those of a narrow code take no allocation.
class NumberSet {
 public:
  Index size() const { return size_; }

  bool contains(int number) const {
    if (number < kNarrowWidth) return narrow_[number];
    return number - kNarrowWidth < std::ssize(wide_) && wide_[number - kNarrowWidth];
  }

  // Returns whether it is new.
  bool insert(int number) {
    if (contains(number)) return false;
    if (number - kNarrowWidth >= std::ssize(wide_)) wide_.resize(number);
    number < kNarrowWidth ? void(narrow_.set(number)) : void(wide_[number - kNarrowWidth] = true);
    ++size_;
    return true;
  }

 private:
  std::bitset<kNarrowWidth> narrow_;
  std::vector<bool> wide_;
  Index size_ = 0;
};

}  // namespace farsolve::store
