// Matrices that are exactly singular as stored: sums of two of Noise's numbers are not rounded.

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

using Maker = std::unique_ptr<Example>(Index n, Noise noise, RowFormula formula);
constexpr Maker* kConsistent = with_random_solution;
constexpr Maker* kInconsistent = with_random_rhs;

// The rows are differences of random rows around a ring, so they add up to zero, but no fewer of them do.
template <Maker* make>
std::unique_ptr<Example> dependent_rows(Index n, Noise noise) {
  return make(n, noise, [=](Index i, Row row) {
    const Noise own = noise.branch(i);
    const Noise next = noise.branch((i + 1) % n);
    for (Index j = 0; j < n; ++j) row[j] = own.uniform(j) - next.uniform(j);
  });
}

template <Maker* make>
std::unique_ptr<Example> half_rank(Index n, Noise noise) {
  const Index rank = n / 2;
  return make(n, noise, [=](Index i, Row row) {
    if (rank > 0) noise.branch(i % rank).fill(row);
  });
}

std::unique_ptr<Example> repeated_column(Index n, Noise noise) {
  return kConsistent(n, noise, [=](Index i, Row row) {
    noise.branch(i).fill(row.first(n - 1));
    row[n - 1] = row[n / 3];
  });
}

std::unique_ptr<Example> zero_row(Index n, Noise noise) {
  return kConsistent(n, noise, [=, zero = noise.below(n, n)](Index i, Row row) {
    if (i != zero) noise.branch(i).fill(row);
  });
}

std::unique_ptr<Example> zero_column(Index n, Noise noise) {
  return kInconsistent(n, noise, [=, zero = noise.below(n, n)](Index i, Row row) {
    noise.branch(i).fill(row);
    row[zero] = 0;
  });
}

constexpr Family kFamilies[] = {
    {"singular-consistent", "rank n - 1, with b in the range", Nature::singular, dependent_rows<kConsistent>},
    {"singular-inconsistent", "rank n - 1, with b outside the range", Nature::singular,
     dependent_rows<kInconsistent>},
    {"half-rank-consistent", "every row repeated, with b in the range", Nature::singular,
     half_rank<kConsistent>},
    {"half-rank-inconsistent", "every row repeated, with b outside the range", Nature::singular,
     half_rank<kInconsistent>},
    {"repeated-column", "random, but two columns are equal", Nature::singular, repeated_column},
    {"zero-row", "random, but one equation is 0 = 0", Nature::singular, zero_row},
    {"zero-column", "random, but one unknown is in no equation", Nature::singular, zero_column},
};

}  // namespace

std::span<const Family> singular_families() { return kFamilies; }

}  // namespace farsolve::examples
