#pragma once

#include <cstring>
#include <memory>
#include <new>

#include "core/units.hpp"

namespace farsolve::codec {

// Memory that one tile after another works in. It is aligned for vectors, only grows, and is never undefined.
template <class T>
class Scratch {
 public:
  // Growing loses the contents.
  T* reserve(Index count) {
    if (count > count_) {
      const Index grown = count + count / 4;
      data_.reset(static_cast<T*>(::operator new(grown * sizeof(T), kAlignment)));
      count_ = grown;
      std::memset(data_.get(), 0, grown * sizeof(T));
    }
    return data();
  }
  T* zeros(Index count) {
    if (count > 0) std::memset(reserve(count), 0, count * sizeof(T));
    return data();
  }
  T* data() const { return data_.get(); }

 private:
  static constexpr std::align_val_t kAlignment{64};
  struct Free {
    void operator()(T* data) const { ::operator delete(data, kAlignment); }
  };

  std::unique_ptr<T, Free> data_;
  Index count_ = 0;
};

}  // namespace farsolve::codec
