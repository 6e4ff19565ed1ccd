#pragma once

#include "node/pieces/assembler.hpp"

// Reading all that the cluster has of one part. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct PartSources {
  Rpc& rpc;
  const Directory& directory;
  store::Store& store;
  StagedPieces& staged;
  DigestQueue& digests;
};

struct GatheredPart {
  pb::PartAssembled outcome;
  // If the outcome has a digest: the part, and the pieces that are in it.
  Buffer bytes = {};
  std::vector<PieceRecord> headers = {};
  std::uint64_t checksum = 0;
};

GatheredPart gather_part(const PartSources& sources, const pb::AssemblePart& request);

// Those of the records that are here, end to end.
Buffer read_records(StagedPieces& staged, const UploadKey& upload, const std::vector<PieceRecord>& headers);

// Takes as many from the end as have records that fit into one message.
std::vector<PieceRecord> take_some(std::vector<PieceRecord>& headers, Dtype dtype);

}  // namespace farsolve::node
