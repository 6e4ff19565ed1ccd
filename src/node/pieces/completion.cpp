#include "node/pieces/completion.hpp"

#include "core/api/part_assembly.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/manifest.hpp"
#include "node/pieces/stripe_mender.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kSurveyTimeout{40}, kAssemblyTimeout{120}, kArrivalsTimeout{0.5}, kStagedTimeout{2};
constexpr Index kPartsAtOnce = 128, kRebuiltAtOnce = 8;
// Enough to tell the sender what is wrong.
constexpr std::size_t kMostFaultyParts = 512;

std::vector<Member> live_workers(const Directory& directory) {
  std::vector<Member> workers = directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  return workers;
}

struct Faults {
  std::vector<Index> parts;
  std::vector<Region> regions;

  std::string part_numbers() {
    std::ranges::sort(parts);
    return as_ranges(parts);
  }
};

// One look at every part.
class Round {
 public:
  Round(Rpc& rpc, const Directory& directory, store::Store& store, const UploadKey& upload,
        store::Redundancy expected, const std::optional<SharedCut>& cut)
      : rpc_(rpc),
        directory_(directory),
        store_(store),
        upload_(upload),
        expected_(expected),
        cut_(cut),
        digests_(upload.parts.count()) {}

  // Returns how many parts the workers were still assembling by themselves. If none, the pieces that are left
  // will stay where they are. A worker that is down is not waited for: its pieces have backups.
  Index find_leftovers() {
    const std::vector<Member> workers = live_workers(directory_);
    pb::AskLeftovers question;
    question.set_upload(upload_.name());
    Index busy = 0;
    for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
      const auto reply =
          call_while_live<pb::Leftovers>(rpc_, directory_, workers[i].name, question, kSurveyTimeout);
      busy += std::clamp<Index>(reply->message.busy_parts(), 0, upload_.parts.count());
      has_stripes_ |= reply->message.has_fragments();
      for (const auto& leftover : reply->message.parts()) {
        validate(is_below(leftover.part(), upload_.parts.count()),
                 "leftover pieces are of the matrix's parts");
        holders_[leftover.part()].emplace(leftover.entries(), workers[i].name);
      }
    }).value();
    return busy;
  }

  // Returns how many stripes had pieces that their homes lacked. The copies may well do without them, so a
  // failure counts only if there is a gap.
  Index restore_lost_pieces() {
    if (!has_stripes_) return 0;
    Index found = 0;
    restored_ = capture([&] { found = restore_stripes(rpc_, directory_, upload_); });
    return found;
  }

  // Returns how many parts it did not get to.
  Index examine_parts(Instant deadline) {
    take_inventory();
    if (const Index unsettled = compare_forms(deadline); unsettled > 0) return unexamined_ = unsettled;
    std::vector<Index> doubtful;
    for (Index part = 0; part < upload_.parts.count(); ++part) {
      if (holders_.contains(part) || stored_[part].size() > 1) {
        doubtful.push_back(part);
      } else if (stored_[part].empty()) {
        if (!is_covered(part)) note_whole(gaps_, part);
      } else {
        digests_[part] = matrix::raw_digest_of(stored_[part].front().id.digest);
      }
    }
    const std::size_t enough = gaps_.parts.size() + kMostFaultyParts;
    for_each_index(std::ssize(doubtful), kPartsAtOnce, [&](Index i) {
      const bool late = i >= kPartsAtOnce && now() > deadline;
      late || gaps_.parts.size() + conflicts_.parts.size() >= enough ? void(++unexamined_)
                                                                     : assemble(doubtful[i]);
    }).value();
    return unexamined_;
  }

  // Another commit, or a sender that is still at work, may have made a part of pieces while we looked for
  // them. Or their holders may have returned.
  bool gaps_are_out_of_date() {
    if (gaps_.parts.empty()) return false;
    if (restored_ && restore_lost_pieces() > 0) return true;  // reading has shown damage
    if (has_stripes_ && pieces_have_come()) return true;
    // With most workers away the parts may well be there, and a sender that has exited cannot repeat them.
    Round later(rpc_, directory_, store_, upload_, expected_, cut_);
    side_by_side([&] { store_.quorum_inventory(upload_.bucket(), {}).value(); },
                 [&] { later.take_inventory(); });
    store_.check_enough_live().value();
    return std::ranges::any_of(gaps_.parts, [&](Index part) {
      return later.stored_[part].size() > stored_[part].size() || later.is_covered(part) > is_covered(part);
    });
  }

  void refuse_if_faulty() {
    const char* more = unexamined_ > 0 ? ", and perhaps more" : "";
    if (!conflicts_.parts.empty()) {
      throw Failure(
          error(Code::conflict,
                "parts {} of A were uploaded with different numbers in {}{}; a run has one matrix, so upload "
                "all of it under a new name",
                conflicts_.part_numbers(), describe(conflicts_.regions), more));
    }
    if (gaps_.parts.empty()) return;
    restored_.value();
    report_missing_parts();
    throw Failure(error(Code::invalid, "parts {} of A are missing {}{}; upload them and commit again",
                        gaps_.part_numbers(), describe(gaps_.regions), more));
  }

  // Once no fault has been found. Returns how many strips another look must see.
  Index code_the_rest(Instant deadline) const {
    return slabs_ ? slabs_->code_the_rest(stored_, deadline) : 0;
  }

  Completion completion() const {
    return slabs_ ? Completion{0, slabs_->digests(), slabs_->coding()} : Completion{0, digests_};
  }

 private:
  // One block for each part and content.
  void take_inventory() {
    const auto holdings = matrix::one_form_of_each(store_.inventory(upload_.bucket(), expected_).value());
    stored_.assign(upload_.parts.count(), {});
    for (const store::Holding& holding : holdings) {
      const bool is_the_cut = cut_ && holding.id.digest == cut_->coding.cut_sha256();
      if (!is_the_cut && matrix::StoredLayout(upload_.parts).part_in(holding))
        stored_[holding.id.index].push_back(holding);
    }
    if (cut_) slabs_.emplace(rpc_, live_workers(directory_), directory_, upload_, *cut_, holdings);
    if (slabs_ && !slabs_->is_coded()) slabs_.reset();
    if (cut_) leave_out_losing_cuts();
  }

  // Only its size tells a cut that lost the race from a part, and an inventory has none if only parity is
  // left.
  void leave_out_losing_cuts() {
    for_each_index(upload_.parts.count(), kRebuiltAtOnce, [&](Index part) {
      if (stored_[part].size() < 2 && !is_covered(part) && !holders_.contains(part)) return;
      std::erase_if(stored_[part], [&](const store::Holding& holding) {
        const Result<Buffer> bytes = holding.holders.empty() ? store_.get(holding.id) : Buffer();
        return bytes && !bytes->empty() && bytes->size() != upload_.parts.size(part);
      });
    }).value();
  }

  bool is_covered(Index part) const { return slabs_ && slabs_->covers(part); }

  // Returns zero once the slabs' own version is stored of each part that has come raw as well.
  Index compare_forms(Instant deadline) {
    if (!slabs_) return 0;
    for (const auto& [first, end] : slabs_->contradicted_parts()) {
      for (Index part = first; part < end; ++part) note_whole(conflicts_, part);
    }
    if (!conflicts_.parts.empty()) refuse_if_faulty();
    std::vector<Index> in_both;
    for (Index part = 0; part < upload_.parts.count(); ++part) {
      if ((holders_.contains(part) || !stored_[part].empty()) && is_covered(part)) in_both.push_back(part);
    }
    return slabs_->decode_parts(in_both, stored_, deadline);
  }

  // As when repair has restored a stripe since the first look.
  bool pieces_have_come() {
    Round later(rpc_, directory_, store_, upload_, expected_, cut_);
    later.find_leftovers();
    return std::ranges::any_of(gaps_.parts,
                               [&](Index part) { return later.holders_[part] != holders_[part]; });
  }

  void note_whole(Faults& faults, Index part) const {
    faults.parts.push_back(part);
    faults.regions.push_back({upload_.parts.first_row(part), upload_.parts.first_row(part + 1),
                              upload_.parts.n == 1 ? "0" : fmt::format("0-{}", upload_.parts.n - 1)});
  }

  pb::AssemblePart request_for(Index part) const {
    pb::AssemblePart request;
    request.set_upload(upload_.name());
    request.set_part(part);
    for (const store::Holding& holding : stored_[part]) {
      pb::AssemblePart::Stored& stored = *request.add_stored();
      stored.set_digest(holding.id.digest);
      stored.mutable_holders()->Assign(holding.holders.begin(), holding.holders.end());
    }
    return request;
  }

  // The worker that has the most of the part does it.
  void assemble(Index part) {
    pb::AssemblePart request = request_for(part);
    for (const auto& [entries, holder] : holders_[part]) request.add_holders(holder);
    std::string worker = directory_.self().name;
    if (!request.holders().empty())
      worker = *request.holders().rbegin(), request.mutable_holders()->RemoveLast();

    const pb::PartAssembled outcome =
        call_while_live<pb::PartAssembled>(rpc_, directory_, worker, request, kAssemblyTimeout)->message;
    note(gaps_, part, outcome.gaps());
    note(conflicts_, part, outcome.conflicts());
    validate(outcome.digest().size() == PieceRecord::kDigestSize ||
                 outcome.gaps_size() + outcome.conflicts_size() > 0,
             "an assembled part has a digest or a fault");
    digests_[part] = outcome.digest();
  }

  void note(Faults& faults, Index part, const auto& regions) const {
    if (!regions.empty()) faults.parts.push_back(part);
    for (const pb::PartAssembled::Region& region : regions) {
      validate(region.first_row() >= upload_.parts.first_row(part) &&
                   region.end_row() <= upload_.parts.first_row(part + 1),
               "a part's faults lie inside it");
      faults.regions.push_back({region.first_row(), region.end_row(), region.columns()});
    }
  }

  // If a part was stored and then lost, its home must take its pieces again.
  void report_missing_parts() {
    pb::PartsMissing message;
    message.set_upload(upload_.name());
    for (Index part = 0; part < upload_.parts.count(); ++part) {
      if (digests_[part].empty() && !is_covered(part)) message.add_parts(part);
    }
    for (const Member& worker : live_workers(directory_))
      rpc_.tell(worker.address, message, {}, Priority::urgent);
  }

  Rpc& rpc_;
  const Directory& directory_;
  store::Store& store_;
  const UploadKey& upload_;
  const store::Redundancy expected_;
  const std::optional<SharedCut>& cut_;
  std::optional<StripCensus> slabs_;                            // if the matrix is coded
  std::map<Index, std::multimap<Index, std::string>> holders_;  // of each part, by how much they have of it
  std::vector<std::vector<store::Holding>> stored_;
  std::vector<Digest> digests_;
  Faults gaps_, conflicts_;
  Index unexamined_ = 0;
  bool has_stripes_ = false;
  Status restored_;
};

}  // namespace

Completion complete_matrix(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& job,
                           const UploadKey& upload, Instant deadline, const std::optional<SharedCut>& cut) {
  for (;;) {
    Round round(rpc, directory, store, upload,
                job.rereadable() ? store::Redundancy::two_copies : store::Redundancy::full, cut);
    Index parts_left = job.sent_in_pieces() ? round.find_leftovers() : 0;
    if (parts_left == 0) parts_left = round.restore_lost_pieces();
    if (parts_left == 0) {
      parts_left = round.examine_parts(deadline);
      if (round.gaps_are_out_of_date()) continue;
      round.refuse_if_faulty();
    }
    if (parts_left == 0) parts_left = round.code_the_rest(deadline);
    if (parts_left == 0) return round.completion();
    if (now() > deadline) return {parts_left};
  }
}

Arrivals ask_arrivals(Rpc& rpc, const Directory& directory, const UploadKey& upload) {
  const std::vector<Member> workers = live_workers(directory);
  pb::AskArrivals question;
  question.set_upload(upload.name());
  double arrived = 0, due = 0;
  Arrivals arrivals{.asked = std::ssize(workers)};
  for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    const auto reply = rpc.call<pb::Arrivals>(workers[i].address, question, kArrivalsTimeout);
    if (!reply) return;
    arrivals.answered.insert(workers[i].name);
    const pb::Arrivals& here = reply->message;
    arrived += double(here.arrived()), due += double(here.due());
    for (int k = 0; k < std::min(here.slabs_size(), here.slab_sizes_size()); ++k)
      arrivals.slab_sizes[here.slabs(k)] = std::clamp<Bytes>(here.slab_sizes(k), 0, kMaxPartBytes);
  }).value();
  arrivals.raw_fraction = due > 0 ? std::clamp(arrived / due, 0.0, 1.0) : 0;
  return arrivals;
}

Bytes staged_bytes(Rpc& rpc, const Directory& directory, const std::string& job_id, std::uint64_t upload,
                   Bytes least_file) {
  const std::vector<Member> workers = live_workers(directory);
  pb::AskStaged question;
  question.set_job_id(job_id);
  question.set_upload(upload);
  Bytes sum = 0;
  for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    const auto reply = rpc.call<pb::Staged>(workers[i].address, question, kStagedTimeout);
    if (reply) sum += std::max(reply->message.bytes(), reply->message.files() * least_file);
  }).value();
  return sum / 2;
}

}  // namespace farsolve::node
