#pragma once

#include <filesystem>
#include <numeric>

#include "client/formats/array_files.hpp"
#include "codec/order/entries.hpp"
#include "examples/example.hpp"

// The matrices whose ratios are measured.
namespace farsolve::bench {

using Indices = std::span<const Index>;

struct Matrix final : codec::Entries {
  using Read = std::function<void(Indices rows, Indices cols, std::span<double> out)>;

  Matrix(Index n, Dtype type, bool cheap_blocks, Read read_block)
      : n(n), type(type), cheap_blocks(cheap_blocks), read_block(std::move(read_block)) {}

  Index rows() const override { return n; }
  Index cols() const override { return n; }
  Dtype dtype() const override { return type; }
  void read(Indices rows, Indices cols, std::span<double> out) const override { read_block(rows, cols, out); }
  bool has_cheap_columns() const override { return cheap_blocks; }

  Index n;
  Dtype type;
  bool cheap_blocks;
  Read read_block;
};

// It is never formed.
inline Matrix example(const std::string& name, Index n, examples::Seed seed) {
  const std::shared_ptr<examples::Example> source = examples::make_example(name, n, seed).value();
  return {n, source->dtype(), source->has_cheap_blocks(),
          [=](Indices rows, Indices cols, std::span<double> out) {
            // Whole rows are quicker to compute than to choose.
            std::ssize(cols) == n ? source->Example::fill_block(rows, cols, out)
                                  : source->fill_block(rows, cols, out);
          }};
}

// It is read into memory.
inline Matrix file(const std::string& name) {
  const auto source = client::open_array(name, client::Wanted::matrix).value();
  const auto numbers = std::make_shared<std::vector<double>>(source->rows() * source->numbers_per_row());
  source->read(0, *numbers);
  const codec::EntriesInMemory entries(*numbers, source->cols(), source->dtype());
  return {source->rows(), source->dtype(), true,
          [numbers, entries](Indices rows, Indices cols, std::span<double> out) {
            entries.read(rows, cols, out);
          }};
}

// Rows and columns each in their own way, unless it has only whole rows.
inline Matrix shuffled(const Matrix& a) {
  const auto read = [a, row_of = examples::Noise(1).permutation(a.n),
                     col_of = examples::Noise(a.cheap_blocks ? 2 : 1).permutation(a.n)](
                        Indices rows, Indices cols, std::span<double> out) {
    const auto through = [](const std::vector<Index>& permutation, Indices some) {
      std::vector<Index> moved;
      for (const Index k : some) moved.push_back(permutation[k]);
      return moved;
    };
    a.read(through(row_of, rows), through(col_of, cols), out);
  };
  return {a.n, a.type, a.cheap_blocks, read};
}

inline Matrix transposed(const Matrix& a) {
  if (!a.cheap_blocks)
    throw Failure({Code::invalid, "This example has only whole rows, and cannot be transposed."});
  return {a.n, a.type, true, [a](Indices rows, Indices cols, std::span<double> out) {
            const Index parts = numbers_per_entry(a.type), height = std::ssize(rows),
                        width = std::ssize(cols);
            std::vector<double> block(out.size());
            a.read(cols, rows, block);
            for (Index j = 0; j < width; ++j) {
              for (Index i = 0; i < height; ++i)
                std::copy_n(&block[(j * height + i) * parts], parts, &out[(i * width + j) * parts]);
            }
          }};
}

}  // namespace farsolve::bench
