#pragma once

#include <atomic>
#include <chrono>
#include <thread>

#include "bench/numeric/commands.hpp"
#include "codec/order/ordering.hpp"
#include "examples/example.hpp"
#include "numeric/low_rank/reference.hpp"

namespace farsolve::bench {

using namespace numeric;

inline void side_by_side(Index threads, Index count, const std::function<void(Index)>& work) {
  std::atomic<Index> next = 0;
  const auto take_turns = [&] {
    for (Index i = next++; i < count; i = next++) work(i);
  };
  std::vector<std::jthread> others;
  for (Index k = 1; k < threads; ++k) others.emplace_back(take_turns);
  take_turns();
}

struct ExampleEntries final : codec::Entries {
  explicit ExampleEntries(const examples::Example& example) : example(example) {}

  Index rows() const override { return example.n(); }
  Index cols() const override { return example.n(); }
  Dtype dtype() const override { return example.dtype(); }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    example.fill_block(rows, cols, out);
  }

  bool has_cheap_columns() const override { return example.has_cheap_blocks(); }

  const examples::Example& example;
};

// b is whole once all rows have been made.
template <Entry E>
struct System {
  System(const examples::Example& example, const Cases& cases) : example(example), b(example.n(), 1) {
    a.for_each = std::bind_front(side_by_side, cases.threads);
    if (!cases.unstored) store(cases);
    if (cases.coded) a.strips = senders_clusters(cases);
  }

  void store(const Cases& cases) {
    stored = Matrix<E>(a.n, a.n);
    constexpr Index kRows = 96;
    a.for_each(ceil_div(a.n, kRows), [&](Index k) {
      fill(k * kRows, stored.col_range(k * kRows, std::min(a.n, (k + 1) * kRows)));
    });
    if (cases.shuffled) shuffle(examples::Noise(a.n));
    a.with_rows = low_rank::LocalMatrix<E>::of({stored.data, a.n, a.n}).with_rows;
  }

  std::vector<std::vector<Index>> senders_clusters(const Cases& cases) const {
    const codec::Ordering ordering =
        cases.unstored
            ? codec::find_ordering(ExampleEntries(example), a.for_each)
            : codec::find_ordering(
                  codec::EntriesInMemory(stored.buffer().template as<const double>(), a.n, example.dtype()),
                  a.for_each);
    const codec::Order& order = ordering.rows;
    std::vector<std::vector<Index>> clusters;
    for (Index k = 0; k < order.clusters(); ++k)
      clusters.emplace_back(order.cluster(k).begin(), order.cluster(k).end());
    return clusters;
  }

  void fill(Index first, View<E> rows) const {
    example.fill(first, as_reals(std::span(rows.data, a.n * rows.cols)),
                 as_reals(std::span(&b(first, 0), rows.cols)));
  }

  void shuffle(examples::Noise noise) {
    const std::vector<Index> columns = noise.branch(0).permutation(b.rows);
    for (Index i = 0; i < b.rows; ++i) {
      const Index other = noise.below(i, i + 1);
      copy<E>(gather_rows<E>(stored.col_range(i, i + 1), columns), stored.col_range(i, i + 1));
      std::swap_ranges(stored.column(i), stored.column(i) + b.rows, stored.column(other));
      std::swap(b(i, 0), b(other, 0));
    }
  }

  const examples::Example& example;
  Matrix<E> stored, b;
  low_rank::LocalMatrix<E> a{example.n(), [this](Index first, Index count, const auto& use) {
                               const Matrix<E> rows(a.n, count);
                               fill(first, rows);
                               use({rows.data, count, a.n});
                             }};
};

inline double seconds_since(std::chrono::steady_clock::time_point& start) {
  const auto before = std::exchange(start, std::chrono::steady_clock::now());
  return Seconds(start - before).count();
}

}  // namespace farsolve::bench
