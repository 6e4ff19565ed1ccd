// A stage's replies on their way into the store, and back. A blob joins a testimony, and then the question
// and the parts of each reply.
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/epoch/reply_cache.hpp"
#include "job/coordinator/epoch/saved_batches.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job {
namespace {

// Of the budget for lost work. A save takes a few round trips, so less work than the second is not worth one.
constexpr double kMostUnsaved = 0.025;
constexpr Seconds kLeastWork{1};
// Large replies wait for a second of work for each such size, up to that share of the budget. With their
// parity they leave by the link that the next calls need: journal/4210.
constexpr double kSavedBytesPerS = 1e6, kMostUnsavedIfLarge = 0.15;
constexpr Seconds kRestAfterRefusal{5};
// A blob is a copy.
constexpr Bytes kFullBlob = 2 * store::kBlobBlockSize;
constexpr Index kPiecesPerReply = 4;

}  // namespace

Seconds ReplyCache::interval() const {
  Bytes unsaved = 0;
  for (const auto& [question, entry] : stage_->entries) {
    for (const Buffer& part : entry.reply) unsaved += entry.is_saved ? 0 : part.size();
  }
  const double budget_s = services_->settings.max_lost_work_s;
  return std::max(kLeastWork, Seconds(std::clamp(double(unsaved) / kSavedBytesPerS, kMostUnsaved * budget_s,
                                                 kMostUnsavedIfLarge * budget_s)));
}

bool ReplyCache::may_save() const { return services_ && now() >= next_try_; }

void ReplyCache::keep_saving() {
  for (;; save()) grown_.wait([this] { return may_save() && stage_->unsaved_work() >= interval(); });
}

// A job can end without them, so if the store refuses, they wait for a later call.
void ReplyCache::save() {
  const auto turn = saving_.acquire();
  if (!may_save()) return;
  const std::shared_ptr<Stage> stage = stage_;
  const auto is_saved = [](const auto& entry) { return entry.second.is_saved; };
  const Status status = capture([&, save_earlier = save_earlier_] {
    if (save_earlier) save_earlier().value();
    while (stage == stage_ && !std::ranges::all_of(stage->entries, is_saved)) save_some(*stage);
  });
  if (status) return;
  probe("solve.replies_were_not_saved");
  JobLog{job_id_}.warn("The latest passes and solves were not saved: {}", status.error().message);
  next_try_ = now() + std::max(kRestAfterRefusal, interval());
}

void ReplyCache::save_some(Stage& stage) {
  pb::SavedReplies saved;
  saved.add_questions(stage.name);
  std::vector<Buffer> pieces{witness.testify()};
  std::vector<Digest> questions;
  Bytes size = 0;
  for (const auto& [question, entry] : stage.entries) {
    if (entry.is_saved || size >= kFullBlob) continue;
    questions.push_back(question);
    saved.add_questions(checksum(question));
    saved.set_work_s(saved.work_s() + float(entry.work.count()));
    pieces.push_back(Buffer::copy_of(question));
    for (const Buffer& part : entry.reply) pieces.push_back(part), size += part.size();
  }
  Buffer bytes;
  offload(Lane::io, [&] { bytes = numeric::low_rank::join_buffers(pieces); });
  store::Store& store = services_->store;
  const auto put = [&] {
    *saved.mutable_blob() =
        store
            .put_blob(bucket_name("replies", job_id_), bytes, nullptr, store::Precedence::yields,
                      store::Redundancy::full, std::ssize(stage.saved))
            .value();
  };
  store.for_whole_cluster(put).value();
  probe("solve.saved_replies");
  stage.saved.push_back(saved);
  for (const Digest& question : questions) {
    if (stage.entries.contains(question)) stage.entries.at(question).is_saved = true;
  }
}

// What cannot be read is asked again.
void ReplyCache::restore(const pb::SavedReplies& saved) {
  const std::shared_ptr<Stage> stage = stage_;
  make_room(saved.blob().size());
  const auto pieces = capture([&] {
    const Buffer bytes = read_saved_work(*services_, saved.blob(), now()).value();
    std::vector<Buffer> all =
        numeric::low_rank::split_buffers(bytes, 1 + kPiecesPerReply * (saved.questions_size() - 1));
    offload(Lane::io, [&] {
      for (Buffer& piece : all) piece = Buffer::copy_of(piece.view());  // aligned
    });
    return all;
  });
  probe(pieces ? "solve.restored_replies" : "solve.saved_replies_were_lost");
  if (!pieces) {
    lost_work_ += Seconds(saved.work_s());
    std::erase_if(stage->saved, [&](const pb::SavedReplies& other) {
      return std::ranges::equal(other.questions(), saved.questions());
    });
    return;
  }
  witness.hear(pieces->front());
  for (auto piece = pieces->begin() + 1; piece != pieces->end(); piece += kPiecesPerReply)
    stage->entries[Digest(piece->view())] = {.reply = {piece[1], piece[2], piece[3]}, .is_saved = true};
}

}  // namespace farsolve::job
