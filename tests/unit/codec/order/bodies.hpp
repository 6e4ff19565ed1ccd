#pragma once

#include <cmath>
#include <thread>

#include "codec/order/entries.hpp"
#include "examples/noise.hpp"

namespace farsolve::codec {

// Last piece first, on three threads.
inline void three_threads(Index count, const std::function<void(Index)>& body) {
  std::vector<std::jthread> threads;
  for (Index first = 1; first <= 3; ++first) {
    threads.emplace_back([=, &body] {
      for (Index k = count - first; k >= 0; k -= 3) body(k);
    });
  }
}

struct Formula final : Entries {
  using Entry = std::function<double(Index i, Index j, Index part)>;

  Formula(Index rows, Index cols, Entry entry, Dtype dtype = pb::FLOAT64)
      : height(rows), width(cols), entry(std::move(entry)), type(dtype) {}

  Index rows() const override { return height; }
  Index cols() const override { return width; }
  Dtype dtype() const override { return type; }
  bool has_cheap_columns() const override { return cheap_columns; }
  void read(std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) const override {
    require(cheap_columns || std::ssize(cols) == width, "only whole rows are asked for");
    double* next = out.data();
    for (const Index i : rows) {
      for (const Index j : cols) {
        for (Index part = 0; part < numbers_per_entry(type); ++part) *next++ = entry(i, j, part);
      }
    }
  }

  Index height, width;
  Entry entry;
  Dtype type;
  bool cheap_columns = true;
};

// Points on a strip of 1 by 16, numbered at random.
class Plate {
 public:
  static constexpr double kLength = 16;

  Plate(Index n, examples::Seed seed) : place_(examples::Noise(seed).permutation(n)) {}

  double x(Index k) const { return kLength * double(place_[k]) / double(place_.size()); }
  double y(Index k) const { return std::fmod(0.618034 * double(place_[k]), 1); }
  double distance(Index i, const Plate& other, Index j) const {
    const double along = x(i) - other.x(j), across = y(i) - other.y(j);
    return std::sqrt(along * along + across * across + 1e-4);
  }

 private:
  std::vector<Index> place_;
};

// Between two numberings of one plate: 1/r, or e^(3ir)/r.
inline Formula potential(const Plate& rows, const Plate& cols, Index n, Dtype dtype = pb::FLOAT64) {
  const auto entry = [=](Index i, Index j, Index part) {
    const double r = rows.distance(i, cols, j);
    return (dtype == pb::FLOAT64 ? 1 : part == 0 ? std::cos(3 * r) : std::sin(3 * r)) / r;
  };
  return {n, n, entry, dtype};
}

}  // namespace farsolve::codec
