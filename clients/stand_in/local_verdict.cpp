#include "clients/stand_in/local_verdict.hpp"

#include <cfenv>
#include <map>
#include <mutex>

#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/marks.hpp"
#include "clients/stand_in/team_matrix.hpp"
#include "core/memory_limit.hpp"
#include "numeric/last_digits.hpp"
#include "numeric/verdict/answer.hpp"
#include "numeric/verdict/forward_error.hpp"
#include "numeric/verdict/noise_lines.hpp"

namespace farsolve::stand_in {
namespace {

using namespace numeric;

constexpr Index kBatch = 256, kSampledColumns = 64;

// What the factors do not show of A, or of its adjoint.
struct Outline {
  Scaling scaling;
  // |S|·1, times what the factors miss S by beyond their rounding. The factors' own moduli can be n times
  // more.
  std::vector<double> most_terms = {};
  std::string refusal = {};  // of all later loads, though the first ones have passed
};
using Outlines = std::array<Outline, 2>;
// By fingerprint(), at the root. They are never destroyed, since other threads may outlive main().
auto& judged = *new std::map<Wide, Outlines>;
std::mutex judged_mutex;

// The root's. Matrices with their rows in another order have the same factors, and other swaps.
Wide fingerprint(const Team& team, const farsolve_array& a, const std::vector<int64_t>& swaps) {
  const std::string_view bytes(reinterpret_cast<const char*>(swaps.data()), swaps.size() * sizeof swaps[0]);
  Wide sum = checksum_of(a) + std::hash<std::string_view>()(bytes);
  team.fold_at_root({&sum, 1},
                    [](Wide one, Wide other) -> Wide { return uint64_t(one) * 3 + uint64_t(other); });
  return sum;
}

// The verdict computes with infinities, whatever the program traps or however it rounds.
class OwnArithmetic {
 public:
  OwnArithmetic() { std::fegetenv(&programs_), std::fesetenv(FE_DFL_ENV); }
  OwnArithmetic(const OwnArithmetic&) = delete;
  ~OwnArithmetic() { std::fesetenv(&programs_); }

 private:
  std::fenv_t programs_;
};

template <Scalar T>
class Judge {
 public:
  using E = EntryOf<T>;
  using Holds = typename TeamMatrix<T>::Holds;

  explicit Judge(const RealLu& lu) : lu_(lu) {}

  int first(bool has_zero_pivot, const Piece& b, Index columns, const std::function<void()>& deliver) {
    if (team_.largest(!is_finite(lu_.a.numbers)))
      return fail(FARSOLVE_INVALID, "A holds a NaN or an infinity");
    if (team_.largest(has_zero_pivot)) return fail(FARSOLVE_SINGULAR, singular_reason("a pivot is zero"));
    if (!begin(Holds::matrix, columns)) return fail(FARSOLVE_FAILED, c_library::kOutOfMemory);
    Outlines outlines{{{matrix_->scaling(Op::plain)}, {matrix_->scaling(Op::adjoint)}}};
    if (team_.largest(has_short_numbers()) && errors_.scrutiny != Scrutiny::none)
      errors_.scrutiny = Scrutiny::short_numbers;
    int code = columns > 0 ? solve('N', outlines[0], b, columns) : try_any_load(outlines[0]);
    if (code == FARSOLVE_OK && columns > 0) try_for_later_loads(outlines);
    if (code == FARSOLVE_OK)
      code = at_root(
          [&] { return measure(Op::plain, outlines[0]), measure(Op::adjoint, outlines[1]), FARSOLVE_OK; });
    if (code != FARSOLVE_OK) return code;
    deliver();
    const Wide key = fingerprint(team_, lu_.a.numbers, lu_.swaps);
    if (const std::lock_guard lock(judged_mutex); team_.is_root()) judged[key] = std::move(outlines);
    return FARSOLVE_OK;
  }

  int later(char trans, const Piece& b, Index columns) {
    if (!begin(Holds::factors, columns)) return fail(FARSOLVE_FAILED, c_library::kOutOfMemory);
    const Wide key = fingerprint(team_, lu_.a.numbers, lu_.swaps);
    Outline outline;
    if (const std::lock_guard lock(judged_mutex); team_.is_root())
      outline = judged.at(key)[!is_one_of(trans, "Nn")];
    // A's digits were looked at while it was there. Faint rows are judged by each load.
    judges_rows_ = std::exchange(errors_.scrutiny, Scrutiny::none) != Scrutiny::none;
    // The user can vouch for A, but not for its factors.
    errors_.of_matrix = std::max<double>(errors_.of_matrix, std::numeric_limits<RealOf<T>>::epsilon());
    if (team_.largest(!outline.refusal.empty())) return fail(FARSOLVE_SINGULAR, outline.refusal);
    return solve(trans, outline, b, columns);
  }

 private:
  // As entry_errors_of() finds them for a job.
  static EntryErrors stated_errors() {
    const char* const text = std::getenv("FARSOLVE_ENTRY_ERROR");
    double stated = 0;
    const bool is_stated = text && std::from_chars(text, text + std::strlen(text), stated).ec == std::errc();
    if (is_stated && stated <= 1e-15) return {stated, stated, Scrutiny::none, true};
    const double error = std::max<double>(stated, std::numeric_limits<RealOf<T>>::epsilon());
    return {error, error};
  }

  int fail(int code, const std::string& why) {
    if (team_.is_root()) is_quiet_ ? void(unsaid_ = why) : say(lu_.routine, why.c_str());
    return code;
  }

  bool begin(Holds holds, Index columns) {
    return team_.all_have_memory(n_, [&] {
      matrix_.emplace(lu_, holds, columns);
      if (team_.is_root()) numbers_ = Matrix<E>(n_, std::clamp<Index>(columns, 1, kBatch));
    });
  }

  bool has_short_numbers() const {
    const farsolve_array& a = lu_.a.numbers;
    for (Index j = 0; j < a.cols; j += ceil_div(a.cols, kSampledColumns)) {
      const T* const column = static_cast<const T*>(a.data) + j * a.col_stride;
      const std::vector<E> entries(column, column + a.rows);
      if (looks_rounded(as_reals(std::span(entries)))) return true;
    }
    return false;
  }

  // What A's own digits do to an x cannot be seen once A is gone.
  int try_any_load(const Outline& outline) {
    const Vector<E> load = random_vector<E>(n_, 1);
    for (Index i = 0; i < numbers_.rows; ++i)
      numbers_(i, 0) = E(widened(load[i]) * wide_power_of_two(-outline.scaling.row_exponents[i] - 1));
    return answer('N', outline, 0, 1);
  }

  // The first loads may have been harmless, as zeros are.
  void try_for_later_loads(Outlines& outlines) {
    is_quiet_ = true, try_any_load(outlines[0]), is_quiet_ = false;
    for (Outline& outline : outlines) outline.refusal = unsaid_;
  }

  int solve(char trans, const Outline& outline, const Piece& b, Index columns) {
    if (team_.largest(!is_finite(b.numbers))) return fail(FARSOLVE_INVALID, "B holds a NaN or an infinity");
    for (Index first = 0; first < columns; first += kBatch) {
      const Index count = std::min(kBatch, columns - first);
      matrix_->read(b, first, count, numbers_);
      if (const int code = answer(trans, outline, first, count); code != FARSOLVE_OK) return code;
      matrix_->write(numbers_, first, count, b);
    }
    return team_.largest(!is_finite(b.numbers)) ? fail(FARSOLVE_FAILED, "x is too large for B's type")
                                                : FARSOLVE_OK;
  }

  // The others serve the root's products and solves meanwhile.
  int at_root(const auto& work) {
    int code = FARSOLVE_OK;
    try {
      team_.is_root() ? void(code = work()) : matrix_->serve();
    } catch (const std::bad_alloc&) {
      code = fail(FARSOLVE_FAILED, c_library::kOutOfMemory);
    }
    if (team_.is_root()) matrix_->dismiss();
    return team_.largest(code);
  }

  void measure(Op op, Outline& outline) {
    const RemoteSystem<E> system = matrix_->system(op, outline.scaling);
    const auto times = [&](const E* y) {
      const Matrix<E> x(n_, 1);
      for (Index j = 0; j < n_; ++j)
        x(j, 0) = E(widened(y[j]) * wide_power_of_two(outline.scaling.col_exponents[j]));
      return system.multiply(x, Summation::working);
    };
    Vector<E> signs = random_vector<E>(n_, 1);
    for (E& entry : signs) entry = sign(entry);
    const Products<E> exact = times(signs.data());
    const Matrix<E> y = system.solve(Op::plain, exact.signed_sum);
    const Products<E> again = times(y.data);
    double miss = 0, off = 0;
    for (Index i = 0; i < n_; ++i) {
      miss = worst(miss, modulus(again.signed_sum(i, 0) - exact.signed_sum(i, 0)) / exact.absolute_sum(i, 0));
      off = worst(off, modulus(y(i, 0) - signs[i]));
    }
    // The verdict lets all errors pull one way. Where y shows that they do not, that leaves room for more.
    const double room = off < kUndetermined / 10 ? std::sqrt(n_) : 1;
    const double excess = std::max(1., miss / (room * std::numeric_limits<RealOf<T>>::epsilon()));
    for (Index i = 0; i < n_; ++i) outline.most_terms.push_back(excess * exact.absolute_sum(i, 0));
  }

  static Multiply<E> with_terms_of(const Outline& outline, const Multiply<E>& by_factors) {
    return [&outline, by_factors](View<const E> x, Summation summation) {
      const Products<E> products = by_factors(x, summation);
      for (Index k = 0; k < x.cols; ++k) {
        Wide size = 0;
        for (Index j = 0; j < x.rows; ++j)
          size = worst(size, modulus(x(j, k)) * wide_power_of_two(-outline.scaling.col_exponents[j]));
        for (Index i = 0; i < x.rows; ++i)
          products.absolute_sum(i, k) =
              std::min(products.absolute_sum(i, k), double(outline.most_terms[i] * size));
      }
      return products;
    };
  }

  // Turns the loads in numbers_ into x.
  int answer(char trans, const Outline& outline, Index first, Index count) {
    return at_root([&] { return answer_at_root(trans, outline, first, numbers_.col_range(0, count)); });
  }

  int answer_at_root(char trans, const Outline& outline, Index first, View<E> b) {
    // Aᵀ·x = b is the conjugate of Aᴴ·conj(x) = conj(b).
    const auto mirror = [&] {
      if (!is_one_of(trans, "Tt")) return;
      for (E& entry : std::span(b.data, n_ * b.cols)) entry = conjugate(entry);
    };
    RemoteSystem<E> system =
        matrix_->system(is_one_of(trans, "Nn") ? Op::plain : Op::adjoint, outline.scaling);
    if (!outline.most_terms.empty()) system.multiply = with_terms_of(outline, system.multiply);
    system.entry_errors = errors_, system.first_rhs = first, system.seed = Marks::fresh().key;
    mirror();
    if (judges_rows_ && !rows_of_noise<E>(system, b).empty()) {
      return fail(FARSOLVE_SINGULAR,
                  "x is not determined: some rows may hold only rounding noise in place of zeros. If the "
                  "entries are exact, set FARSOLVE_ENTRY_ERROR=0");
    }
    const Answer<E> found = find_answer<E>(system, b);
    if (found.verdict != Verdict::solved)
      return fail(found.verdict == Verdict::unrepresentable ? FARSOLVE_FAILED : FARSOLVE_SINGULAR,
                  found.reason);
    if (!found.warning.empty() && !is_quiet_) say(lu_.routine, ("warning: " + found.warning).c_str());
    copy<E>(found.x, b), mirror();
    return FARSOLVE_OK;
  }

  const OwnArithmetic arithmetic_;
  const RealLu& lu_;
  const Team& team_ = lu_.team;
  const Index n_ = std::ssize(lu_.swaps);
  EntryErrors errors_ = stated_errors();
  bool judges_rows_ = false, is_quiet_ = false;
  std::string unsaid_;
  std::optional<TeamMatrix<T>> matrix_;
  Matrix<E> numbers_;  // the root's
};

int with_judge(const RealLu& lu, const auto& call) {
  const int type = lu.a.numbers.type;
  return type == FARSOLVE_REAL          ? call(Judge<double>(lu))
         : type == FARSOLVE_REAL_SINGLE ? call(Judge<float>(lu))
         : type == FARSOLVE_COMPLEX     ? call(Judge<Complex>(lu))
                                        : call(Judge<std::complex<float>>(lu));
}

}  // namespace

void check_room_for_copy(const farsolve_array& a) {
  if (column_bytes(a) * a.cols > std::max(page_cache_size(), 64 * kMiB)) throw std::bad_alloc();
}

int judge_and_solve(const RealLu& lu, bool has_zero_pivot, const Piece& b, int64_t columns,
                    const std::function<void()>& deliver) {
  return with_judge(lu, [&](auto&& judge) { return judge.first(has_zero_pivot, b, columns, deliver); });
}

bool were_any_judged(const Team& team) {
  return team.largest((std::lock_guard(judged_mutex), !judged.empty()));
}

bool were_judged(const Team& team, const farsolve_array& a, const std::vector<int64_t>& swaps) {
  const Wide key = fingerprint(team, a, swaps);
  return team.largest(team.is_root() && (std::lock_guard(judged_mutex), judged.contains(key)));
}

int solve_and_judge(const RealLu& lu, char trans, const Piece& b, int64_t columns) {
  return with_judge(lu, [&](auto&& judge) { return judge.later(trans, b, columns); });
}

}  // namespace farsolve::stand_in
