#include "node/uploads/pieces_after_growth.hpp"

#include "node/uploads/part_gathering.hpp"
#include "node/uploads/piece_parity.hpp"

namespace farsolve::node {

void PiecesAfterGrowth::look(const Directory& directory, StagedPieces& staged, const HandOver& hand_over) {
  const store::ClusterMap cluster_map(directory.workers());
  if (cluster_map.workers().size() < 2) return;  // it has not heard of the others yet
  if (!needs_stripes(cluster_map)) return note_piece_without_stripe();
  if (was_small_) {
    for (const UploadKey& upload : staged.uploads()) owed_.insert(upload.name());
    was_small_ = false;
  }
  for (const std::string& name : std::set(owed_)) {
    const UploadKey upload = UploadKey::parse(name);
    const Status handed_over = capture([&] {
      std::vector<PieceRecord> headers;
      for (const auto& [part, entries] : staged.entries_by_part(upload))
        std::ranges::move(staged.list(upload, part), std::back_inserter(headers));
      while (!headers.empty()) {
        const Buffer records = read_records(staged, upload, take_some(headers, upload.parts.dtype));
        hand_over(upload, PieceRecord::split(records, upload.parts));
      }
    });
    if (handed_over) owed_.erase(name);
  }
}

}  // namespace farsolve::node
