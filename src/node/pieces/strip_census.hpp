#pragma once

#include "node/pieces/strip_converter.hpp"

namespace farsolve::node {

// A cut whose strips are runs of raw parts.
struct SharedCut {
  pb::Coding coding;
  std::shared_ptr<const codec::Cut> cut;
};

// The slabs that one look has found in an upload of several senders, and the conversions that they call for.
// The matrix is coded if any strip has all its slabs. It is whole once every strip has, and every raw part
// that is stored beside them is what they decode to. Calls wait in a fiber, and throw Failure.
class StripCensus {
 public:
  using Versions = std::vector<std::vector<store::Holding>>;  // of each part, one for each content

  StripCensus(Rpc& rpc, std::vector<Member> workers, const Directory& directory, const UploadKey& upload,
              const SharedCut& cut, const std::vector<store::Holding>& holdings);

  bool is_coded() const;
  // Whether the slabs have all of that raw part's rows.
  bool covers(Index part) const { return is_whole_[strip_of(part)]; }
  // From which raw part to which, for each strip that has a slab with two contents.
  std::vector<std::pair<Index, Index>> contradicted_parts() const;

  // Has these covered parts decoded and stored, so that any other numbers in them show as in a raw upload.
  // Returns how many conversions have stored something, or were not begun by the deadline.
  Index decode_parts(const std::vector<Index>& parts, const Versions& stored, Instant deadline) const;
  // Has the strips coded that lack slabs, whose parts are all there. Returns how many those were.
  Index code_the_rest(const Versions& stored, Instant deadline) const;

  // Of a matrix that is whole: its slabs' sums and then its cut's digest, and its coding.
  std::vector<Digest> digests() const;
  pb::Coding coding() const;

 private:
  Index strip_of(Index part) const;
  std::pair<Index, Index> parts_of(Index strip) const;
  pb::ConvertStrip request_for(Index strip, const Versions& sources, Index first, Index end) const;
  Index run(const std::vector<pb::ConvertStrip>& requests, Instant deadline) const;

  Rpc& rpc_;
  const std::vector<Member> workers_;
  const Directory& directory_;
  const UploadKey& upload_;
  const pb::Coding& coding_;
  const codec::Cut& cut_;
  Versions slabs_;
  std::vector<bool> is_whole_;  // each strip
};

}  // namespace farsolve::node
