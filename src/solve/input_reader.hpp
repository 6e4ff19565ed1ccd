#pragma once

#include <functional>
#include <vector>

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
  using Visit = std::function<void(Index part, Index first_row, numeric::RowBlock block)>;

  With<wire::InputRead> own_pass(const wire::InputPass& request, const Buffer& payload);
  // With a survey, it takes the rows' exponents from that.
  void deal(const wire::InputPass& request, numeric::Survey* survey);
  void scale_columns(const wire::InputPass& request);
  With<wire::InputRead> multiply(const Buffer& x);
  void for_each_part(const std::function<bool(Index part)>& needed, const Visit& visit);
  With<wire::InputRead> combine(wire::InputPass::Task task,
                                const std::vector<With<wire::InputRead>>& results) const;

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  const lu::Layout& layout_;
  const wire::Prepare& plan_;
};

}  // namespace farsolve::solve
