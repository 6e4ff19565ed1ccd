#include "node/uploads/pieces_after_growth.hpp"

#include "node/uploads/part_gathering.hpp"

namespace farsolve::node {

void PiecesAfterGrowth::look(const Directory& directory, StagedPieces& staged,
                             const StripeMender::HandOver& hand_over) {
  const store::ClusterMap cluster_map(directory.workers());
  if (cluster_map.workers().size() < 2) return;  // it has not heard of the others yet
  const bool is_small = !needs_stripes(cluster_map);
  const bool was_small = std::exchange(was_small_, is_small);
  const std::set<std::string> left_over = std::exchange(left_over_, {});
  if (is_small) return;
  for (const UploadKey& upload : staged.uploads()) {
    if (!was_small && !left_over.contains(upload.name())) continue;
    const Status handed_over = capture([&] {
      std::vector<PieceRecord> headers;
      for (const auto& [part, entries] : staged.entries_by_part(upload))
        std::ranges::move(staged.list(upload, part), std::back_inserter(headers));
      while (!headers.empty()) {
        const Buffer records = read_records(staged, upload, take_some(headers, upload.parts.dtype));
        hand_over(upload, PieceRecord::split(records, upload.parts));
      }
    });
    if (!handed_over) left_over_.insert(upload.name());
  }
}

}  // namespace farsolve::node
