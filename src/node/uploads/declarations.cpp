#include "node/uploads/declarations.hpp"

#include <cstring>

#include "core/api/buckets.hpp"
#include "core/api/part_assembly.hpp"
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
               (!message.assembled() || message.parts_size() == 1),
           "a declaration says something of each of its parts");
  return message;
}

void write_declaration(store::Store& store, const UploadKey& upload, Index first_part,
                       pb::Declaration message) {
  message.set_upload(upload.name());
  const Buffer bytes = Buffer::copy_of(message.SerializeAsString());
  const store::BlockId block{bucket_name(kDeclarationsKind, upload.job_id), first_part, sha256(bytes.view())};
  const Status stored = store.for_whole_cluster([&] { store.put(block, bytes).value(); });
  if (!stored && stored.error().code != Code::no_space)
    throw Failure({Code::unavailable, stored.error().message});
  stored.value();
}

std::uint64_t name_of_piece(const PieceRecord& header) {
  std::uint64_t name = 0;
  std::memcpy(&name, header.digest().data(), sizeof name);
  return name;
}

std::vector<PieceRecord> pieces_in(const pb::Declaration& message, const MatrixParts& parts) {
  return Declaration{.piece_headers = message.piece_headers()}.pieces(parts);
}

// Of one part, by name. Usually the senders have declared just the pieces that it was made of.
struct PiecesOfPart {
  std::vector<std::uint64_t> declared, made_of, compared;

  void sort() {
    for (auto* names : {&declared, &made_of, &compared}) {
      std::ranges::sort(*names);
      names->erase(std::ranges::unique(*names).begin(), names->end());
    }
  }
};

bool cover(const MatrixParts& parts, Index part, const std::vector<PieceRecord>& headers) {
  bool covered = false;
  offload(Lane::io, [&] {
    PartAssembly outline(parts, part, PartAssembly::Of::geometry);
    for (const PieceRecord& header : headers) outline.add(header.piece());
    covered = outline.gaps().empty();
  });
  return covered;
}

}  // namespace

void declare(store::Store& store, const UploadKey& upload, const Declaration& declaration) {
  if (declaration.empty()) return;
  pb::Declaration message;
  for (const auto& [part, digest] : declaration.digests) message.add_parts(part), message.add_digests(digest);
  message.set_piece_headers(declaration.piece_headers);
  const Index first_part = message.parts().empty()
                               ? declaration.pieces(upload.parts).front().piece().part(upload.parts)
                               : message.parts(0);
  write_declaration(store, upload, first_part, std::move(message));
}

void declare_assembled(store::Store& store, const UploadKey& upload, Index part, const Digest& digest,
                       const std::vector<PieceRecord>& headers, bool made_of_them) {
  pb::Declaration message;
  message.set_assembled(true);
  message.add_parts(part), message.add_digests(digest);
  auto& names = made_of_them ? *message.mutable_made_of() : *message.mutable_agrees_with();
  for (const PieceRecord& header : headers) names.Add(name_of_piece(header));
  std::sort(names.begin(), names.end());
  write_declaration(store, upload, part, std::move(message));
}

Declared read_declarations(store::Store& store, const UploadKey& upload, store::Pin pin) {
  const auto blocks = store.quorum_inventory(bucket_name(kDeclarationsKind, upload.job_id), {}, pin).value();
  const MatrixParts& parts = upload.parts;
  // The length of b tells matrices of two sizes apart, but not these.
  const UploadKey of_other_dtype{
      upload.job_id, {parts.n, parts.dtype == pb::FLOAT64 ? pb::COMPLEX128 : pb::FLOAT64}, upload.generation};
  Declared declared(parts.count());
  std::vector<PiecesOfPart> pieces(parts.count());
  std::vector<Index> with_pieces;  // of the blocks
  for_each_index(std::ssize(blocks), kBlocksAtOnce, [&](Index i) {
    const pb::Declaration message = read_declaration(store, blocks[i]);
    if (message.upload() == of_other_dtype.name()) {
      throw Failure(error(Code::conflict,
                          "both a real and a complex matrix were uploaded as job {}; use another id",
                          upload.job_id));
    }
    if (message.upload() != upload.name()) return;
    for (int k = 0; k < message.parts_size(); ++k) {
      const Index part = message.parts(k);
      validate(is_below(part, parts.count()), "a declared part is one of the matrix's");
      declared[part].is_finished |= !message.assembled();
      if (declared[part].digests.size() < 2) declared[part].digests.insert(message.digests(k));
      std::ranges::copy(message.made_of(), back_inserter(pieces[part].made_of));
      std::ranges::copy(message.made_of(), back_inserter(pieces[part].compared));
      std::ranges::copy(message.agrees_with(), back_inserter(pieces[part].compared));
    }
    for (const PieceRecord& header : pieces_in(message, parts))
      pieces[header.piece().part(parts)].declared.push_back(name_of_piece(header));
    if (!message.piece_headers().empty()) with_pieces.push_back(i);
  }).value();

  // Only for the other parts does it matter where their pieces lie, so only their headers are kept.
  std::map<Index, std::map<std::uint64_t, PieceRecord>> in_doubt;
  for (Index part = 0; part < parts.count(); ++part) {
    PiecesOfPart& its = pieces[part];
    its.sort();
    declared[part].is_finished |= !its.made_of.empty() && std::ranges::includes(its.declared, its.made_of);
    if (!its.declared.empty() &&
        !(declared[part].is_finished && std::ranges::includes(its.compared, its.declared)))
      in_doubt[part];
  }
  if (in_doubt.empty()) return declared;
  for_each_index(std::ssize(with_pieces), kBlocksAtOnce, [&](Index i) {
    for (const PieceRecord& header : pieces_in(read_declaration(store, blocks[with_pieces[i]]), parts)) {
      if (const auto of_part = in_doubt.find(header.piece().part(parts)); of_part != in_doubt.end())
        of_part->second.emplace(name_of_piece(header), header.copy_of_header());
    }
  }).value();
  for (const auto& [part, by_name] : in_doubt) {
    std::vector<PieceRecord> headers;
    Index entries = 0;
    for (const auto& [name, header] : by_name) {
      headers.push_back(header), entries += header.piece().entries();
      if (!std::ranges::binary_search(pieces[part].compared, name))
        declared[part].uncompared.push_back(header);
    }
    if (!declared[part].is_finished && entries >= parts.rows(part) * parts.n)
      declared[part].is_finished = cover(parts, part, headers);
  }
  return declared;
}

PieceRecord cut_out(const MatrixPiece& piece, const MatrixParts& parts, const Buffer& part) {
  const Bytes each = entry_bytes(parts.dtype);
  const Buffer record = Buffer::allocate(PieceRecord::size_of(piece, parts.dtype));
  for (Index i = 0; i < piece.rows; ++i) {
    const Index row = piece.first_row - parts.first_row(piece.part(parts)) + i;
    for (Index j = 0; j < piece.columns.count; ++j) {
      const Index to = piece.by_columns ? j * piece.rows + i : i * piece.columns.count + j;
      std::memcpy(record.data() + PieceRecord::kHeaderSize + to * each,
                  part.data() + (row * parts.n + piece.columns[j]) * each, each);
    }
  }
  return PieceRecord::seal(piece, record);
}

Result<bool> agree_with_part(store::Store& store, const MatrixParts& parts, const store::BlockId& part,
                             const std::vector<PieceRecord>& headers) {
  const auto bytes = store.get(part);
  if (!bytes) return bytes.error();
  if (bytes->size() != parts.size(part.index)) return false;
  const auto agrees = [&](const PieceRecord& header) {
    return cut_out(header.piece(), parts, bytes.value()).digest() == header.digest();
  };
  bool all = false;
  offload(Lane::io, [&] { all = std::ranges::all_of(headers, agrees); });
  return all;
}

}  // namespace farsolve::node
