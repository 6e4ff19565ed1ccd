#pragma once

#include <functional>
#include <vector>

#include "numeric/answer.hpp"
#include "solve/factors.hpp"
#include "solve/peers.hpp"

namespace farsolve::solve {

// A worker's part in the passes over the stored input: it reads the parts that lie on its own disk.
// Passes spread and return along a tree, so that no worker sends a vector to all the others.
class InputReader {
 public:
  InputReader(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan);

  With<wire::InputRead> pass(const wire::InputPass& request, const Buffer& payload);
  void receive(const wire::PartRows& rows, const Buffer& elements);

 private:
  With<wire::InputRead> own_pass(const wire::InputPass& request, const Buffer& payload);
  // With a survey, it takes the rows' exponents from that.
  void deal(const wire::InputPass& request, numeric::Survey* survey);
  void scale_columns(const wire::InputPass& request);
  template <numeric::Entry E>
  With<wire::InputRead> multiply(const Buffer& x);
  template <numeric::Entry E>
  void multiply_part(const wire::StoredBlock& part, numeric::In<E> x, const numeric::Products<E>& sums);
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
};

}  // namespace farsolve::solve
