#include "codec/kernels/kernels.hpp"

namespace farsolve::codec {

const std::vector<const Kernels*>& usable_kernels() {
  // Never destroyed, since a library's threads may outlive main.
  static const auto* const usable = [] {
    auto* const all = new std::vector{avx512_kernels(), avx2_kernels(), plain_kernels()};
    std::erase(*all, nullptr);
    return all;
  }();
  return *usable;
}

}  // namespace farsolve::codec
