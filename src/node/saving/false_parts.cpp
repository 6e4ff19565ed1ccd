#include "node/saving/false_parts.hpp"

#include "core/api/run.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/false_parts.pb.h"
#include "matrix/manifest/manifest.hpp"
#include "node/saving/slab_proof.hpp"

namespace farsolve::node {
namespace {

constexpr Index kPartsAtOnce = 4;
// An erasure is only queued.
constexpr Seconds kTimeToErase{10}, kBetweenLooks{0.2};

Digest digest_of(const Buffer& bytes) {
  Digest digest;
  offload(Lane::io, [&] { digest = sha256(bytes.view()); });
  return digest;
}

// Whatever spoilt a raw part has done so before its checksum was taken, so its parity is no better.
std::vector<store::BlockId> sift_raw_parts(store::Store& store, const pb::SiftMatrix& request) {
  matrix::Manifest manifest = matrix::Manifest::read(store, request.matrix(), request.n());
  manifest.locate(store.inventory(request.matrix().bucket()).value());
  validate(all_below(request.convicted(), std::ssize(manifest.parts)), "a convicted part is stored");
  std::vector<store::BlockId> found;
  for_each_index(request.convicted_size(), kPartsAtOnce, [&](Index i) {
    const Index index = request.convicted(int(i));
    const matrix::Manifest::Entry& part = manifest.parts[index];
    const store::BlockId block{request.matrix().bucket(), index, part.stored.block};
    if (digest_of(store.get(block, part.holders).value()) == block.digest) return;
    set_aside(store, block, part.holders), found.push_back(block);
  }).value();
  return found;
}

}  // namespace

void set_aside(store::Store& store, const store::BlockId& block, const std::vector<std::string>& holders) {
  const Buffer bytes = store.get(block, holders).value();
  store.put({block.bucket, kMostParts + block.index, digest_of(bytes)}, bytes).value();
  probe("proof.block_set_aside"), store.erase(block);
}

Rpc::Registration serve_sifting(Rpc& rpc, const Directory& directory, store::Store& store) {
  return rpc.serve<pb::SiftMatrix, pb::SiftedMatrix>([&](const pb::SiftMatrix& request, Buffer) {
    std::vector<store::BlockId> found = request.matrix().has_coding()
                                            ? sift_slabs(rpc, directory, store, request.matrix(), request.n())
                                            : sift_raw_parts(store, request);
    std::sort(found.begin(), found.end());
    const auto is_false = [&](const store::Holding& holding) {
      return std::binary_search(found.begin(), found.end(), holding.id);
    };
    for (const Instant end = now() + kTimeToErase; !found.empty() && now() < end; sleep_for(kBetweenLooks)) {
      if (std::ranges::none_of(store.glimpse(request.matrix().bucket()).holdings, is_false)) break;
    }
    pb::SiftedMatrix reply;
    reply.set_false_blocks(std::ssize(found));
    return With{reply};
  });
}

}  // namespace farsolve::node
