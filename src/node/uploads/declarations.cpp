#include "node/uploads/declarations.hpp"

#include "core/api/buckets.hpp"
#include "core/validation.hpp"
#include "farsolve/assembly.pb.h"

namespace farsolve::node {
namespace {

constexpr Index kBlocksAtOnce = 64;

pb::Declaration read_declaration(store::Store& store, const store::Holding& block) {
  const auto bytes = store.get(block.id, block.holders);
  if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
  pb::Declaration message;
  validate(message.ParseFromArray(bytes->data(), int(bytes->size())) &&
               message.parts_size() == message.digests_size() &&
               message.piece_parts_size() == message.piece_entries_size(),
           "a declaration says something of each of its parts");
  return message;
}

}  // namespace

void declare(store::Store& store, const UploadKey& upload, const Declaration& declaration, bool assembled) {
  if (declaration.empty()) return;
  pb::Declaration message;
  message.set_upload(upload.name());
  message.set_assembled(assembled);
  for (const auto& [part, digest] : declaration.digests) message.add_parts(part), message.add_digests(digest);
  for (const auto& [part, entries] : declaration.piece_entries)
    message.add_piece_parts(part), message.add_piece_entries(entries);
  if (!declaration.piece_entries.empty()) message.set_pieces_digest(declaration.pieces_digest);
  const Buffer bytes = Buffer::copy_of(message.SerializeAsString());
  const Index first_part = message.parts().empty() ? message.piece_parts(0) : message.parts(0);
  const store::BlockId block{bucket_name(kDeclarationsKind, upload.job_id), first_part, sha256(bytes.view())};
  const Status stored = store.for_whole_cluster([&] { store.put(block, bytes).value(); });
  if (!stored && stored.error().code != Code::no_space)
    throw Failure({Code::unavailable, stored.error().message});
  stored.value();
}

Declared read_declarations(store::Store& store, const UploadKey& upload) {
  const auto blocks = store.quorum_inventory(bucket_name(kDeclarationsKind, upload.job_id), {}).value();
  const MatrixParts& parts = upload.parts;
  // The length of b tells matrices of two sizes apart, but not these.
  const UploadKey of_other_dtype{
      upload.job_id, {parts.n, parts.dtype == pb::FLOAT64 ? pb::COMPLEX128 : pb::FLOAT64}, upload.generation};
  Declared declared(parts.count());
  std::vector<Index> entries(parts.count());
  const auto count = [&](Index part, Index more) {
    validate(is_below(part, parts.count()), "a declared part is one of the matrix's");
    entries[part] += std::clamp<Index>(more, 0, parts.rows(part) * parts.n);
    declared[part].is_finished = entries[part] >= parts.rows(part) * parts.n;
  };
  for_each_index(std::ssize(blocks), kBlocksAtOnce, [&](Index i) {
    const pb::Declaration message = read_declaration(store, blocks[i]);
    if (message.upload() == of_other_dtype.name()) {
      throw Failure(error(Code::conflict,
                          "both a real and a complex matrix were uploaded as job {}; use another id",
                          upload.job_id));
    }
    if (message.upload() != upload.name()) return;
    for (int k = 0; k < message.parts_size(); ++k) {
      count(message.parts(k), message.assembled() ? 0 : parts.n * parts.n);
      declared[message.parts(k)].is_assembled |= message.assembled();
      std::set<Digest>& digests = declared[message.parts(k)].digests;
      if (digests.size() < 2) digests.insert(message.digests(k));
    }
    for (int k = 0; k < message.piece_parts_size(); ++k) {
      count(message.piece_parts(k), message.piece_entries(k));
      declared[message.piece_parts(k)].has_pieces = true;
    }
  }).value();
  return declared;
}

}  // namespace farsolve::node
