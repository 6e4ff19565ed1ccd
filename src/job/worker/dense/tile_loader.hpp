#pragma once

#include <map>

#include "job/passes/input_reader.hpp"
#include "job/worker/dense/factors.hpp"

namespace farsolve::job {

// Fills the dense method's tiles: it scales the rows that this worker reads, and deals them to their holders.
class TileLoader {
 public:
  TileLoader(const Services& services, Peers& peers, const matrix::Rows& rows, Factors& factors,
             const wire::Prepare& plan);

  // See InputReader::Load.
  With<wire::InputRead> load(const wire::InputPass& request, const Buffer& payload);
  void receive(const wire::PartRows& rows, const Buffer& elements);

 private:
  // A repeated request's twin may come late, and must not undo what has been done to the tiles since.
  struct Delivery {
    Semaphore one_at_a_time{1};
    bool is_done = false;
  };

  // With an equilibration, it takes the rows' exponents from that.
  void deal(const wire::InputPass& request, numeric::Equilibration* equilibration);
  void scale_columns(const wire::InputPass& request);

  const Services& services_;
  Peers& peers_;
  const matrix::Rows& rows_;
  Factors& factors_;
  const lu::Layout& layout_;
  const wire::Prepare& plan_;
  // By the first row, the first single column, and whether the columns are scaled.
  std::map<std::tuple<Index, Index, bool>, Delivery> deliveries_;
};

}  // namespace farsolve::job
