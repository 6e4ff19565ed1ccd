#pragma once

#include <variant>

#include "job/passes/broadcast.hpp"
#include "job/passes/hedged_reading.hpp"
#include "job/protocol/packed_products.hpp"

// In a product with the adjoint, every reader has sums for all n rows. They are added up in slices: first
// within groups of √W readers, and then across the groups. So a worker moves about as many bytes as one
// reader has. Calls wait in a fiber, and throw Failure.
namespace farsolve::job {

// The root's side, once these readings have ended. Their sums are kept under their numbers.
template <numeric::Entry E>
numeric::Products<E> gather_sums(Peers& peers, Stream stream, Index pass, std::span<const Reading> readings,
                                 numeric::In<E> y, numeric::Summation summation);

// A reader's side.
class AdjointSums {
 public:
  // Both must outlive it.
  AdjointSums(Peers& peers, const matrix::Shape& shape) : peers_(peers), shape_(shape) {}

  // Until the pass ends, or a later one of the stream has some. A root of an earlier release names no sums
  // and ends no such pass, but has each row fetched once.
  template <numeric::Entry E>
  void keep(const wire::Shared& pass, Index name, numeric::Products<E> sums) {
    Kept& kept = latest_[pass.stream()];
    if (pass.pass() > kept.pass) kept = {pass.pass(), shape_.n};
    if (pass.pass() == kept.pass && kept.rows_left > 0) kept.sums.emplace(name, std::move(sums));
    kept_.notify();
  }
  void end(const wire::Shared& pass);
  With<wire::SumsShape> serve(const wire::FetchSums& request);

 private:
  struct Kept {
    Index pass = 0, rows_left = 0;
    std::map<Index, std::variant<numeric::Products<double>, numeric::Products<numeric::Complex>>> sums = {};
  };

  template <numeric::Entry E>
  numeric::Products<E> own_rows(const wire::FetchSums& request);
  template <numeric::Entry E>
  numeric::Products<E> add_up(const wire::FetchSums& request);

  Peers& peers_;
  const matrix::Shape& shape_;
  std::map<Index, Kept> latest_;  // by stream
  Signal kept_;
};

}  // namespace farsolve::job
