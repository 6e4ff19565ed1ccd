#pragma once

#include "here/rows.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"
#include "numeric/stated_scaling.hpp"
#include "numeric/system/products.hpp"

namespace farsolve::here {

// What a cluster learns of A as it arrives, and in its first pass.
struct Survey {
  numeric::Equilibrations equilibrations;
  bool looks_rounded = false;
  std::uint64_t checksum = 0;
};

// Each is one reading of every exact entry, on all threads. The rows must outlive what is returned.
template <numeric::Entry E>
struct Passes {
  const Rows<E>& rows;

  // Throws Failure at a NaN or an infinity.
  Survey survey() const;
  numeric::ScalingPasses for_scaling() const;
  numeric::low_rank::Surveyor for_ordering() const;
  numeric::Products<E> multiply(const numeric::Scaling& scaling, numeric::View<const E> x,
                                numeric::Summation summation) const;
  numeric::Products<E> multiply_adjoint(const numeric::Scaling& scaling, numeric::View<const E> y,
                                        numeric::Summation summation) const;
};

}  // namespace farsolve::here
