#pragma once

#include <functional>
#include <map>
#include <vector>

#include "numeric/answer.hpp"
#include "solve/factors.hpp"
#include "solve/peers.hpp"

namespace farsolve::solve {

// What a worker holds for its caller after a pass that multiplied the adjoint with `y`.
template <numeric::Entry E>
numeric::Products<E> fetch_sums(Peers& peers, WorkerId worker, Epoch epoch, const wire::InputRead& done,
                                numeric::In<E> y) {
  wire::FetchSums request;
  request.set_epoch(epoch);
  request.set_number(done.sums_number());
  const Buffer sums = peers.call<wire::Done>(worker, request).value().payload;
  const Bytes signed_size = y.rows * y.cols * Bytes(sizeof(E)),
              absolute_size = y.rows * y.cols * kNumberBytes;
  demand(sums.size() == signed_size + absolute_size, "the sums have the shape of y");
  return {{sums.slice(0, signed_size), y.rows, y.cols},
          {sums.slice(signed_size, absolute_size), y.rows, y.cols}};
}

// A worker's part in the passes over the stored input: it reads the parts that lie on its own disk.
// Passes spread and return along a tree, so that no worker sends a vector to all the others.
class InputReader {
 public:
  InputReader(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan);

  With<wire::InputRead> pass(const wire::InputPass& request, const Buffer& payload);
  void receive(const wire::PartRows& rows, const Buffer& elements);
  Buffer release_sums(const wire::FetchSums& request);

 private:
  With<wire::InputRead> own_pass(const wire::InputPass& request, const Buffer& payload);
  // With a survey, it takes the rows' exponents from that.
  void deal(const wire::InputPass& request, numeric::Survey* survey);
  void scale_columns(const wire::InputPass& request);
  template <numeric::Entry E>
  With<wire::InputRead> multiply(const Buffer& x);
  template <numeric::Entry E>
  void multiply_part(const wire::StoredBlock& part, numeric::In<E> x, const numeric::Products<E>& sums);
  template <numeric::Entry E>
  wire::InputRead multiply_adjoint(const wire::InputPass& request, const Buffer& y);
  With<wire::InputRead> pass_on(wire::InputPass request, const std::vector<WorkerId>& branch,
                                const Buffer& payload);
  void for_each_part(const std::function<void(const wire::StoredBlock&)>& visit);
  store::BlockId id_of(const wire::StoredBlock& part) const;
  Buffer read(const wire::StoredBlock& part);
  Bytes row_size() const;
  template <numeric::Entry E>
  numeric::RowBlock<E> rows_in(const Buffer& bytes) const;
  With<wire::InputRead> combine(wire::InputPass::Task task,
                                const std::vector<With<wire::InputRead>>& results) const;

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  const lu::Layout& layout_;
  const wire::Prepare& plan_;
  std::map<Index, Buffer> unfetched_sums_;
  Index sums_made_ = 0;
};

}  // namespace farsolve::solve
