#pragma once

#include "client/upload/slab_maker.hpp"
#include "client/upload/uplink.hpp"
#include "client/upload/uploader.hpp"

namespace farsolve::client {

// A smaller matrix compresses less, costs more to code, and has too few strips to spread (journal/3711).
inline constexpr Bytes kLeastCoded = kGiB;

// Sends a submission's own matrix in slabs, if that is its form. It remembers the cut and the sums from one
// opening of the upload to the next. Its calls throw Failure.
class CodedUpload {
 public:
  // These must outlive it.
  CodedUpload(Failover& cluster, Uploader& uploader, const Submission& submission);

  // After each opening. If the upload is coded, it takes that cut. If it has no form yet, it chooses one, and
  // may put its own cut. Returns whether A is to go in slabs.
  bool settle_form();
  // Sends the slabs that are needed, and returns what the commit says of the matrix.
  Json send(Bytes memory);

 private:
  class Outbox;

  bool is_worth_trying() const;
  void choose_cut();
  std::optional<codec::Ordering> order_if_sooner();
  void find_lost_cut();
  std::string cut_with(const std::string& key, codec::Ordering ordering) const;
  void take_cut(const std::string& bytes);
  Part part_of(Index slab) const;
  bool is_to_code(Index slab) const;
  Json describe() const;

  Failover& cluster_;
  Uploader& uploader_;
  const Submission& submission_;
  const Lines lines_;
  bool has_chosen_ = false;
  std::optional<UplinkProbe> probe_;  // whose last requests nobody waits for meanwhile
  std::optional<SlabMaker> maker_;
  std::string cut_bytes_, cut_sha256_;
  codec::Effort cheapest_ = codec::Effort::plain;
  std::vector<Bytes> sizes_;  // of the slabs that it has sent
};

}  // namespace farsolve::client
