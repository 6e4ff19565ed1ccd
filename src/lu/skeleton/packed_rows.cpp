#include "lu/skeleton/packed_rows.hpp"

#include <array>

#include "core/validation.hpp"
#include "numeric/low_rank/fine/digits.hpp"

namespace farsolve::lu::skeleton {
namespace {

namespace digits = numeric::low_rank::digits;
using numeric::Matrix;
using numeric::Scalar;

// Numbers that share a scale and a width.
constexpr Index kRun = 128;

template <class T>
using Real = std::remove_cvref_t<decltype(std::real(std::declval<T>()))>;
template <class T>
constexpr Index kReals = sizeof(T) / sizeof(Real<T>);

// `visit` gets the run's numbers, room for as many doubles, and the column.
template <class T>
void for_each_run(numeric::View<T> rows, const auto& visit) {
  using Number = std::conditional_t<std::is_const_v<T>, const Real<T>, Real<T>>;
  std::array<double, kRun> room;
  for (Index j = 0; j < rows.cols; ++j) {
    const std::span numbers(reinterpret_cast<Number*>(rows.column(j)), rows.rows * kReals<T>);
    for (Index first = 0; first < std::ssize(numbers); first += kRun) {
      const auto run = numbers.subspan(first, std::min(kRun, std::ssize(numbers) - first));
      visit(run, std::span(room.data(), run.size()), j);
    }
  }
}

}  // namespace

template <Scalar T>
std::vector<double> allowed_errors(numeric::In<T> loads, double tolerance) {
  std::vector<double> errors(loads.cols);
  for_each_run<const T>(loads, [&](auto run, std::span<double> wide, Index j) {
    std::ranges::copy(run, wide.begin());
    errors[j] += digits::sum_of_squares(wide);
  });
  for (double& error : errors)
    error = std::isfinite(error) ? tolerance * std::sqrt(error / double(loads.rows * kReals<T>)) : 0;
  return errors;
}

template <Scalar T>
Buffer pack_rows(const Matrix<T>& rows, std::span<const double> errors) {
  if (errors.empty()) return rows.buffer();
  validate(std::ssize(errors) == rows.cols &&
               std::ranges::all_of(errors, [](double error) { return error >= 0 && std::isfinite(error); }),
           "each right-hand side has its error");
  const Buffer packed =
      Buffer::allocate(rows.cols * ceil_div(rows.rows * kReals<T>, kRun) * digits::largest_size(kRun));
  std::byte* to = packed.data();
  for_each_run<const T>(rows, [&](auto run, std::span<double> wide, Index j) {
    std::ranges::copy(run, wide.begin());
    const digits::Allowance allowance{errors[j] * std::sqrt(double(run.size())),
                                      std::numeric_limits<Real<T>>::epsilon() / 4};
    to = digits::write_tightly(wide, allowance, to);
  });
  return packed.slice(0, to - packed.data());
}

template <Scalar T>
Matrix<T> unpack_rows(const Buffer& bytes, Index rows, Index cols, bool are_packed) {
  if (!are_packed) return {bytes, rows, cols};
  validate(
      cols <= bytes.size() / (digits::kHeaderSize * std::max<Index>(1, ceil_div(rows * kReals<T>, kRun))),
      "each run has its header");
  const Matrix<T> unpacked(rows, cols);
  const std::byte *from = bytes.data(), *const end = from + bytes.size();
  for_each_run<T>(unpacked, [&](auto run, std::span<double> wide, Index) {
    digits::read(std::exchange(from, digits::skip(from, std::ssize(wide), end)), wide);
    std::ranges::transform(wide, run.begin(), [](double number) { return Real<T>(number); });
  });
  validate(from == end, "a sweep has only its rows");
  return unpacked;
}

#define INSTANTIATE(T)                                                     \
  template std::vector<double> allowed_errors<T>(numeric::In<T>, double);  \
  template Buffer pack_rows<T>(const Matrix<T>&, std::span<const double>); \
  template Matrix<T> unpack_rows<T>(const Buffer&, Index, Index, bool);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::lu::skeleton
