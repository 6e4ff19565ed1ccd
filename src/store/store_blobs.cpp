// Bytes of any size, as consecutive blocks.

#include <cstring>

#include "store/store_parts.hpp"

namespace farsolve::store {
namespace {

constexpr Index kBlobBlocksAtOnce = 4;

Status check_digests(const pb::Blob& blob) {
  if (blob.size() >= 0 && blob.digests_size() == ceil_div(blob.size(), kBlobBlockSize)) return {};
  return error(Code::invalid, "the size and the digests of {} do not agree", blob.bucket());
}

}  // namespace

Result<pb::Blob> Store::put_blob(const std::string& bucket, Buffer bytes, Bytes* wan_bytes,
                                 Precedence precedence, Redundancy redundancy, Index first_index) {
  std::vector<Digest> digests(ceil_div(bytes.size(), kBlobBlockSize));
  const std::vector<Member> homes = parts_->peers.cluster_map()->live();
  const Status stored = for_each_index(std::ssize(digests), kBlobBlocksAtOnce, [&](Index i) {
    const Bytes offset = i * kBlobBlockSize;
    const Buffer block = bytes.slice(offset, std::min(kBlobBlockSize, bytes.size() - offset));
    digests[i] = digest_of(block);
    const std::string home =
        homes.empty() ? "" : homes[(checksum(bucket) + first_index + i) % homes.size()].site;
    const Bytes sent =
        put({bucket, first_index + i, digests[i]}, block, home, {}, redundancy, precedence)->wan_bytes;
    if (wan_bytes) *wan_bytes += sent;
  });
  if (!stored) return stored.error();
  pb::Blob blob;
  blob.set_bucket(bucket);
  blob.set_size(bytes.size());
  blob.set_first_index(first_index);
  blob.mutable_digests()->Assign(digests.begin(), digests.end());
  return blob;
}

Result<Buffer> Store::get_blob(const pb::Blob& blob) {
  if (const Status agrees = check_digests(blob); !agrees) return agrees.error();
  const Buffer bytes = Buffer::allocate(blob.size());
  if (const Status loaded = read_blob(blob, 0, bytes); !loaded) return loaded.error();
  return bytes;
}

Status Store::read_blob(const pb::Blob& blob, Index first, const Buffer& bytes) {
  if (const Status agrees = check_digests(blob); !agrees) return agrees;
  return for_each_index(ceil_div(bytes.size(), kBlobBlockSize), kBlobBlocksAtOnce, [&](Index i) {
    const BlockId id{blob.bucket(), blob.first_index() + first + i, blob.digests().at(int(first + i))};
    const Buffer block = get(id).value();
    if (block.size() != std::min(kBlobBlockSize, blob.size() - (first + i) * kBlobBlockSize)) {
      throw Failure(error(Code::corrupt, "{} has the wrong size", describe(id)));
    }
    const Buffer place = bytes.slice(i * kBlobBlockSize, block.size());
    offload(Lane::io, [&] { std::memcpy(place.data(), block.data(), block.size()); });
  });
}

}  // namespace farsolve::store
