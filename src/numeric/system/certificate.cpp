#include "numeric/system/certificate.hpp"

#include "core/digest.hpp"

namespace farsolve::numeric {

// The last digits of ‖S‖₁ depend on how the rows were shared out. An estimate of it may be far less.
std::uint64_t fingerprint_of(const Scaling& scaling) {
  std::uint64_t sum = checksum(std::to_string(std::lround(4 * std::log2(scaling.norm1))));
  for (const std::vector<int>* exponents :
       {&scaling.row_exponents, &scaling.col_exponents, &scaling.size_exponents,
        &scaling.unmended_row_exponents, &scaling.unstated_col_exponents}) {
    sum = checksum({reinterpret_cast<const char*>(exponents->data()), exponents->size() * sizeof(int)}, sum);
    sum = checksum(";", sum);
  }
  return sum;
}

}  // namespace farsolve::numeric
