#pragma once

#include "codec/slabs/slab.hpp"
#include "node/pieces/assembler.hpp"

// Several senders of one run may have sent a strip in raw parts, in slabs, or partly in both. Their cut's
// strips are runs of raw parts, and a worker makes either form from the other (journal/4082).
namespace farsolve::node {

// How many bytes of raw numbers one conversion holds.
inline constexpr Bytes kConvertedAtOnce = 256 * kMiB;

class StripConverter {
 public:
  // These take what it has made as if a sender had sent it, with all the checks.
  struct Intake {
    std::function<void(const UploadKey&, Index part, const Digest&, const Buffer&)> part;
    std::function<void(const UploadKey&, const Digest& cut, Index slab, const codec::Sum&, const Buffer&)>
        slab;
  };

  StripConverter(Rpc& rpc, store::Store& store, Intake intake);

 private:
  struct Task;

  pb::StripConverted convert(const pb::ConvertStrip& request);
  void make_slabs(const Task& task, pb::StripConverted& reply);
  void make_parts(const Task& task, pb::StripConverted& reply);

  store::Store& store_;
  const Intake intake_;
  Semaphore one_at_a_time_{1};
  // The digest of each part that it has made, by what it was made of. Every look at an upload asks again.
  std::map<Digest, Digest> made_;
  Rpc::Registration server_;
};

}  // namespace farsolve::node
