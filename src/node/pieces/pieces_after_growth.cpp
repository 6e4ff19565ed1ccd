#include "node/pieces/pieces_after_growth.hpp"

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "node/pieces/part_gathering.hpp"
#include "node/pieces/piece_parity.hpp"

namespace farsolve::node {
namespace {

// Whether the workers need stripes even without those that are joining. Then all pieces have had them, since
// newcomers wait for that. Throws Failure.
bool has_finished_growing(control::KeyValue& etcd) {
  const std::vector<control::Entry> rows = etcd.commit({.reads = {{control::kWorkers.all()}}})->reads[0];
  std::vector<Member> settled;
  for (const control::Entry& row : rows) {
    const auto record = control::decode<pb::WorkerRecord>(row);
    if (!record.joining() && !record.removed()) settled.emplace_back().name = row.key;
  }
  return needs_stripes(store::ClusterMap(std::move(settled)));
}

}  // namespace

void PiecesAfterGrowth::look(const Directory& directory, control::KeyValue& etcd, StagedPieces& staged,
                             const HandOver& hand_over) {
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
    if (handed_over) {
      owed_.erase(name);
    } else if (lack_ == Lack::unknown) {
      const auto has_grown = capture([&] { return has_finished_growing(etcd); });
      if (has_grown && has_grown.value() && lack_ == Lack::unknown) lack_ = Lack::none;
    }
  }
}

}  // namespace farsolve::node
