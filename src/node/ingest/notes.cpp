#include "node/ingest/notes.hpp"

#include "control/etcd/keys.hpp"
#include "core/api/run.hpp"
#include "core/validation.hpp"
#include "node/ingest/marks.hpp"
#include "node/ingest/uploads.hpp"

namespace farsolve::node {
namespace {

constexpr Index kNotesAtOnce = 128;
constexpr std::uint64_t kPlaces = 4096;  // a block's index says which workers it goes to first
// Of one upload. That is a note for each part of the largest matrix, or a hundred that each name them all.
constexpr Bytes kMostNoted = 256 * kMiB, kLeastNoteCost = 512;

}  // namespace

Status Uploads::put_note(const RunOfJob& of, pb::SenderNote note, const std::function<void()>& check_waits) {
  return capture([&] {
    check_run_name(of.run).value();
    check_note(note, of.parts);
    members_.quorum().check().value();
    Result<pb::Job> job = pb::Job();
    side_by_side([&] { job = table_.get(of.job_id); },
                 [&] {
                   note.set_turn(table_.etcd().commit({.puts = {{control::kTurnKey, ""}}})->revision);
                 });
    // Or a worker that was frozen could put this after its sender's receipt.
    check_waits();
    if (job ? job->state() != pb::UPLOADING : job.error().code == Code::not_found) return;
    const auto upload = upload_for(job.value(), of.run);
    // One that could not open its file does not know the dtype.
    const bool names_parts = note.share().ByteSizeLong() > 0;
    if (!upload || upload->n() != of.parts.n || (names_parts && upload->dtype() != of.parts.dtype)) return;
    const std::string bytes = note.SerializeAsString();
    put_beside_marks(store_, of.job_id, upload->number(), kFirstNote + Index(note.turn() % kPlaces), bytes);
    hold_to_quota({job.value(), {of.job_id, parts_of(upload.value()), upload->number()}}, std::ssize(bytes));
  });
}

Testimony weigh_notes(store::Store& store, const UploadKey& upload, const std::vector<store::Holding>& stored,
                      const std::string& launch) {
  Bytes size = 0;
  for (const store::Holding& holding : stored) size += std::max(holding.size, kLeastNoteCost);
  if (size > kMostNoted) {
    throw Failure(error(Code::conflict,
                        "this run of job {} has had too many senders; upload under a new name",
                        upload.job_id));
  }
  std::vector<pb::SenderNote> notes(stored.size());
  for_each_index(std::ssize(stored), kNotesAtOnce, [&](Index i) {
    const Result<Buffer> bytes = store.get(stored[i].id, stored[i].holders);
    if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
    validate(notes[i].ParseFromArray(bytes->data(), int(bytes->size())), "a sender's note can be read");
    check_note(notes[i], upload.parts);
  }).value();
  std::ranges::sort(notes, {}, &pb::SenderNote::turn);

  Testimony testimony;
  std::vector<bool> is_doubtful(upload.parts.n);
  std::map<Index, Index> ends_of_pipes;  // by their first rows
  for (pb::SenderNote& note : notes) {
    if (note.first_row() < note.end_row()) {
      Index& end = ends_of_pipes[note.first_row()];
      if (note.is_receipt()) end = note.end_row();
      note.set_end_row(std::max(note.end_row(), end));
    }
    const bool doubts = !note.is_receipt() || is_other_launch(note.launch(), launch);
    std::fill(is_doubtful.begin() + note.first_row(), is_doubtful.begin() + note.end_row(), doubts);
    mark_rows(is_doubtful, note.share(), upload.parts, doubts);
    if (note.is_receipt()) testimony.receipts.push_back(note.share());
  }
  for (Index row = 0; row < upload.parts.n; ++row) {
    if (is_doubtful[row]) testimony.doubtful_rows.push_back(row);
  }
  return testimony;
}

void hold_to(const Testimony& testimony, Shares& shares, const UploadKey& upload,
             const std::vector<Digest>& digests) {
  if (!testimony.receipts.empty()) shares.hold_to(testimony.receipts, upload, digests);
  if (testimony.doubtful_rows.empty()) return;
  const Shares::Heard heard = shares.call_roll(upload, testimony.doubtful_rows);
  if (heard.rows_without_sender.empty()) return shares.hold_to(heard.shares, upload, digests);
  throw Failure(
      error(Code::invalid,
            "rows {} of A (counting from 0) may be left from an earlier use of this run's name: their "
            "latest sender has failed or not finished, or belongs to an earlier start of this batch job; "
            "repeat its upload, which sends only what is missing. A commit in a batch job of its own needs "
            "another job name than its senders",
            as_ranges(heard.rows_without_sender)));
}

}  // namespace farsolve::node
