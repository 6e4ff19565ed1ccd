#pragma once

#include <isa-l/erasure_code.h>

namespace farsolve::store {

// An element low + high·y of GF(2^16), where low and high are in ISA-L's GF(2^8), and y² = y + β. Its number
// is low + 256·high, so a sum's number is the exclusive or of the terms'.
class WideElement {
 public:
  using Byte = unsigned char;

  explicit WideElement(int number) : low_(Byte(number)), high_(Byte(number >> 8)) {}
  static WideElement y() { return {0, 1}; }

  Byte low() const { return low_; }
  Byte high() const { return high_; }

  friend WideElement operator*(WideElement a, WideElement b) {
    const Byte highs = gf_mul(a.high_, b.high_);
    return {gf_mul(a.low_, b.low_) ^ gf_mul(kBeta, highs),
            gf_mul(a.low_, b.high_) ^ gf_mul(a.high_, b.low_) ^ highs};
  }

  // b times its conjugate is in GF(2^8).
  friend WideElement operator/(WideElement a, WideElement b) {
    const WideElement conjugate(b.low_ ^ b.high_, b.high_), product = a * conjugate;
    const Byte scale = gf_inv((b * conjugate).low_);
    return {gf_mul(product.low_, scale), gf_mul(product.high_, scale)};
  }

 private:
  static constexpr Byte kBeta = 32;  // the first for which y² + y + β has no root in GF(2^8)

  WideElement(int low, int high) : low_(Byte(low)), high_(Byte(high)) {}

  Byte low_;
  Byte high_;
};

}  // namespace farsolve::store
