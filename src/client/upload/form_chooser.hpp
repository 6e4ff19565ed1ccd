#pragma once

#include "client/upload/coding.hpp"
#include "client/upload/uplink.hpp"
#include "codec/order/ordering.hpp"
#include "codec/strips/choice.hpp"
#include "core/api/parts.hpp"

namespace farsolve::client {

void on_all_cores(Index count, const std::function<void(Index)>& body);

// Decides whether a matrix is to be coded, and finds its order if so. Its calls throw Failure.
class FormChooser {
 public:
  // The cluster must outlive it.
  FormChooser(Failover& cluster, MatrixParts matrix, Coding coding)
      : cluster_(cluster), matrix_(matrix), coding_(coding) {}

  // Before anything is read. Coding would take so much memory.
  bool is_worth_trying(Bytes memory) const;
  // For a sender that can read any rows. Nothing if the matrix is to go raw.
  std::optional<codec::Ordering> choose(const codec::Entries& all);
  // For one that holds a strip of parts, in which all the rows will stay. The columns' order comes from
  // `sample`, which is whole rows too.
  std::optional<codec::Ordering> choose(const codec::Entries& strip, const codec::Entries& sample);

  codec::Effort cheapest() const { return cheapest_; }

 private:
  using Search = std::function<codec::Ordering(const codec::Threads&)>;

  std::optional<codec::Ordering> order_if_sooner(const codec::Entries& tried, const Search& search);

  Failover& cluster_;
  const MatrixParts matrix_;
  const Coding coding_;
  codec::Effort cheapest_ = codec::Effort::plain;
  std::optional<UplinkProbe> probe_;  // whose last requests nobody waits for meanwhile
};

}  // namespace farsolve::client
