#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "core/api/dtype.hpp"
#include "examples/noise.hpp"

namespace farsolve::examples {

// One system Ax = b, of which any rows can be produced anywhere.
class Example {
 public:
  explicit Example(Index n, Dtype dtype = pb::FLOAT64) : n_(n), dtype_(dtype) {}
  virtual ~Example() = default;

  Index n() const { return n_; }
  Dtype dtype() const { return dtype_; }  // of A and b

  // Fills `a` with rows of A, from `first_row` on, row after row, and `b` with their entries of b.
  // Any number of threads may call it at once. The bits depend on neither the range nor the machine.
  void fill(Index first_row, std::span<double> a, std::span<double> b) const {
    require(first_row >= 0 && first_row + std::ssize(b) / numbers_per_entry(dtype_) <= n_,
            "the rows lie within the matrix");
    require(std::ssize(a) == std::ssize(b) * n_, "there is one row of A for each entry of b");
    fill_rows(first_row, a, b);
  }

  // Fills `a` with the entries in these rows and these different columns, row after row, to the same bits.
  virtual void fill_block(std::span<const Index> rows, std::span<const Index> columns,
                          std::span<double> a) const;
  // Whether a block costs about as much as its entries. If not, it costs as much as its whole rows.
  virtual bool has_cheap_blocks() const { return false; }

 private:
  virtual void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const = 0;

  Index n_;
  Dtype dtype_;
};

// What a solver should make of a family's systems.
enum class Nature {
  regular,     // solve them
  borderline,  // they become numerically singular as n grows: solve them or say so
  singular,    // refuse them
};

struct Family {
  std::string_view name;
  std::string_view description;
  Nature nature;
  std::unique_ptr<Example> (*make)(Index n, Noise noise);
  Index max_n = 10'000'000;
  Index min_n = 1;
};

// The families that exist from n = 1 on: the real ones, or the complex ones.
std::span<const Family> catalogue(Dtype dtype = pb::FLOAT64);
// Those that need a real mesh. The seed chooses its style, and how the rows and columns are numbered.
std::span<const Family> engineering_models(Dtype dtype = pb::FLOAT64);
// Both kinds.
std::vector<Family> all_families(Dtype dtype);

// Fails with Code::invalid if there is no such family, or n is outside its range.
Result<std::unique_ptr<Example>> make_example(std::string_view name, Index n, Seed seed);

}  // namespace farsolve::examples
