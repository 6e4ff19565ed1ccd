#include "node/uploads/completion.hpp"

#include "core/api/buckets.hpp"
#include "core/api/part_assembly.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "node/uploads/declarations.hpp"
#include "node/uploads/stored_input.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kSurveyTimeout{40}, kAssemblyTimeout{120}, kArrivalsTimeout{0.5}, kStagedTimeout{2};
constexpr Index kPartsAtOnce = 128, kPartsReadAtOnce = 4;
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
        store::Redundancy expected)
      : rpc_(rpc),
        directory_(directory),
        store_(store),
        upload_(upload),
        expected_(expected),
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
      for (const auto& leftover : reply->message.parts()) {
        validate(is_below(leftover.part(), upload_.parts.count()),
                 "leftover pieces are of the matrix's parts");
        holders_[leftover.part()].emplace(leftover.entries(), workers[i].name);
        if (leftover.made()) made_.insert(leftover.part());
      }
    }).value();
    return busy;
  }

  // Parts are listed first, so that one that is being made does not count beside its own pieces. What only
  // one worker has does not count either: it may have missed their release. And a restart may find pieces
  // beside the part that was made of them, or that was being made: then it is declared, or they cover it.
  Index count_repeated_entries() {
    stored_ = stored_versions(store_, upload_.job_id, upload_.parts, expected_);
    find_leftovers();
    declared_ = read_declarations(store_, upload_, store::Pin::no);
    Index repeated = 0;
    for (const auto& [part, holders] : holders_) {
      if (holders.size() < 2) continue;
      const Index whole = upload_.parts.rows(part) * upload_.parts.n,
                  held = std::next(holders.rbegin())->first;
      const bool are_its_own =
          stored_[part].empty() || made_.contains(part) || held >= whole || !declared_[part].digests.empty();
      repeated += std::max<Index>(0, held - (are_its_own ? whole : 0));
    }
    return repeated;
  }

  // Returns how many parts it did not get to.
  Index examine_parts(Instant deadline) {
    side_by_side([&] { declared_ = read_declarations(store_, upload_); },
                 [&] { stored_ = stored_versions(store_, upload_.job_id, upload_.parts, expected_); });
    std::vector<Index> doubtful;
    for (Index part = 0; part < upload_.parts.count(); ++part) {
      if (holders_.contains(part) || stored_[part].size() > 1) {
        doubtful.push_back(part);
      } else if (declared_[part].digests.size() > 1) {
        note_whole(conflicts_, part);
      } else if (!is_meant(part)) {
        note_whole(stored_[part].empty() ? gaps_ : undeclared_, part);
      } else {
        digests_[part] = stored_[part].front().id.digest;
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

  std::map<Index, Digest> assemble_named(const std::vector<PieceRecord>& headers, Instant deadline) {
    stored_ = stored_versions(store_, upload_.job_id, upload_.parts, expected_);
    std::map<Index, std::string> by_part;
    for (const PieceRecord& header : headers)
      by_part[header.piece().part(upload_.parts)] += header.bytes().view();
    const std::vector<std::pair<Index, std::string>> named(by_part.begin(), by_part.end());
    std::map<Index, Digest> digests;
    for_each_index(std::ssize(named), kPartsAtOnce, [&](Index i) {
      if (i >= kPartsAtOnce && now() > deadline) return;
      pb::AssemblePart request = request_for(named[i].first, true);
      request.set_named_pieces(named[i].second);
      const Digest digest = ask(request);
      digests[request.part()] = digests_[request.part()] = digest;
    }).value();
    if (!gaps_.parts.empty()) store_.check_enough_live(upload_.parts.size(0)).value();
    return digests;
  }

  // Other numbers may have taken the place of declared pieces that are lost, or out of reach. Their digests
  // tell. Returns how many parts it did not get to.
  Index compare_lost_pieces(Instant deadline) {
    const auto in_doubt = [&](const Declared& declared) {
      std::vector<Index> parts;
      for (Index part = 0; part < upload_.parts.count(); ++part) {
        if (!digests_[part].empty() && !declared[part].uncompared.empty()) parts.push_back(part);
      }
      return parts;
    };
    if (in_doubt(declared_).empty()) return 0;
    const Declared latest = read_declarations(store_, upload_);  // with what this round has assembled
    const std::vector<Index> parts = in_doubt(latest);
    for_each_index(std::ssize(parts), kPartsReadAtOnce, [&](Index i) {
      if (i >= kPartsReadAtOnce && now() > deadline) return void(++unexamined_);
      probe("node.lost_pieces_compared");
      const Index part = parts[i];
      const store::BlockId block{bucket_name("matrix", upload_.job_id), part, digests_[part]};
      const auto agree = agree_with_part(store_, upload_.parts, block, latest[part].uncompared);
      if (!agree) throw Failure({Code::unavailable, agree.error().message});
      if (!agree.value()) return note_whole(conflicts_, part);
      declare_assembled(store_, upload_, part, block.digest, latest[part].uncompared, false);
    }).value();
    return unexamined_;
  }

  // Another commit, or a sender that is still at work, may have made a part of pieces while we looked for
  // them. Or their holders may have returned.
  bool gaps_are_out_of_date() const {
    if (gaps_.parts.empty() && undeclared_.parts.empty()) return false;
    // With most workers away the parts may well be there, and a sender that has exited cannot repeat them.
    store_.quorum_inventory(bucket_name("matrix", upload_.job_id), {}).value();
    store_.check_enough_live(upload_.parts.size(0)).value();
    const auto stored = stored_versions(store_, upload_.job_id, upload_.parts, expected_);
    const Declared declared = read_declarations(store_, upload_);
    const auto has_come = [&](Index part) {
      return stored[part].size() > stored_[part].size() || declared[part] != declared_[part];
    };
    return std::ranges::any_of(gaps_.parts, has_come) || std::ranges::any_of(undeclared_.parts, has_come);
  }

  void refuse_if_faulty() {
    const char* more = unexamined_ > 0 ? ", and perhaps more" : "";
    if (!conflicts_.parts.empty()) {
      throw Failure(error(Code::conflict,
                          "parts {} of A were uploaded with different numbers in {}{}; use another id, or "
                          "submit the whole matrix from one machine",
                          conflicts_.part_numbers(), describe(conflicts_.regions), more));
    }
    std::vector<std::string> complaints;
    if (!gaps_.parts.empty()) {
      complaints.push_back(
          fmt::format("parts {} of A are missing {}{}", gaps_.part_numbers(), describe(gaps_.regions), more));
    }
    if (!undeclared_.parts.empty()) {
      complaints.push_back(
          fmt::format("parts {} of A are missing {}, but for what an unfinished upload has left",
                      undeclared_.part_numbers(), describe(undeclared_.regions)));
    }
    if (complaints.empty()) return;
    report_missing_parts();
    throw Failure(error(Code::invalid, "{}; upload them and commit again", fmt::join(complaints, "; ")));
  }

  const std::vector<Digest>& digests() const { return digests_; }

 private:
  // Whether a version of it is stored that a sender has declared.
  bool is_meant(Index part) const {
    return std::ranges::any_of(stored_[part], [&](const store::Holding& holding) {
      const DeclaredPart& declared = declared_[part];
      // The senders of an earlier release declared nothing.
      if (upload_.generation == 0)
        return declared.digests.empty() || declared.digests.contains(holding.id.digest);
      return declared.has(holding.id.digest);
    });
  }

  void note_whole(Faults& faults, Index part) const {
    faults.parts.push_back(part);
    faults.regions.push_back({upload_.parts.first_row(part), upload_.parts.first_row(part + 1),
                              upload_.parts.n == 1 ? "0" : fmt::format("0-{}", upload_.parts.n - 1)});
  }

  pb::AssemblePart request_for(Index part, bool with_stored) const {
    pb::AssemblePart request;
    request.set_upload(upload_.name());
    request.set_part(part);
    if (!with_stored) return request;
    for (const store::Holding& holding : stored_[part]) {
      pb::AssemblePart::Stored& stored = *request.add_stored();
      stored.set_digest(holding.id.digest);
      stored.mutable_holders()->Assign(holding.holders.begin(), holding.holders.end());
    }
    return request;
  }

  // The worker that has the most of the part does it. Returns no digest if it has noted a fault.
  Digest ask(pb::AssemblePart request) {
    const Index part = request.part();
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
    return outcome.digest();
  }

  // A version that nobody means fills no gap.
  void assemble(Index part) {
    const bool is_stray = stored_[part].size() == 1 && upload_.generation != 0 &&
                          !declared_[part].digests.contains(stored_[part].front().id.digest);
    const pb::AssemblePart request = request_for(part, !is_stray);
    const Digest digest = ask(request);
    if (digest.empty()) return;
    // A block without holders may be of another shape.
    const auto is_rival = [&](const store::Holding& holding) {
      return holding.id.digest != digest && !holding.holders.empty();
    };
    const bool is_new = std::ranges::count(request.stored(), digest, &pb::AssemblePart::Stored::digest) == 0;
    if (declared_[part].digests.size() > declared_[part].digests.count(digest) ||
        std::ranges::any_of(stored_[part], is_rival))
      return note_whole(conflicts_, part);
    if (upload_.generation != 0 && !(is_new ? declared_[part].is_finished : is_meant(part)))
      return note_whole(undeclared_, part);
    digests_[part] = digest;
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
      if (digests_[part].empty()) message.add_parts(part);
    }
    for (const Member& worker : live_workers(directory_))
      rpc_.tell(worker.address, message, {}, Priority::urgent);
  }

  Rpc& rpc_;
  const Directory& directory_;
  store::Store& store_;
  const UploadKey& upload_;
  const store::Redundancy expected_;
  std::map<Index, std::multimap<Index, std::string>> holders_;  // of each part, by how much they have of it
  std::set<Index> made_;                                        // of the pieces that those have
  std::vector<std::vector<store::Holding>> stored_;
  Declared declared_;
  std::vector<Digest> digests_;
  Faults gaps_, undeclared_, conflicts_;
  Index unexamined_ = 0;
};

}  // namespace

Completion complete_matrix(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& upload,
                           const MatrixParts& parts, Instant deadline) {
  const UploadKey key{upload.id(), parts, upload.generation()};
  for (;;) {
    Round round(rpc, directory, store, key,
                upload.rereadable() ? store::Redundancy::two_copies : store::Redundancy::full);
    Index parts_left = upload.sent_in_pieces() ? round.find_leftovers() : 0;
    if (parts_left == 0) {
      parts_left = round.examine_parts(deadline);
      if (round.gaps_are_out_of_date()) continue;
      if (parts_left == 0) parts_left = round.compare_lost_pieces(deadline);
      round.refuse_if_faulty();
    }
    if (parts_left == 0) return {0, round.digests(), assembly_of(upload)};
    if (now() > deadline) return {parts_left};
  }
}

std::map<Index, Digest> complete_of_named_pieces(Rpc& rpc, const Directory& directory, store::Store& store,
                                                 const pb::Job& upload, const MatrixParts& parts,
                                                 const std::vector<PieceRecord>& headers, Instant deadline) {
  const UploadKey key{upload.id(), parts, upload.generation()};
  Round round(rpc, directory, store, key,
              upload.rereadable() ? store::Redundancy::two_copies : store::Redundancy::full);
  if (round.find_leftovers() > 0) return {};
  const std::map<Index, Digest> digests = round.assemble_named(headers, deadline);
  round.refuse_if_faulty();
  return digests;
}

Index repeated_entries(Rpc& rpc, const Directory& directory, store::Store& store, const pb::Job& upload,
                       const MatrixParts& parts) {
  const UploadKey key{upload.id(), parts, upload.generation()};
  Round round(rpc, directory, store, key,
              upload.rereadable() ? store::Redundancy::two_copies : store::Redundancy::full);
  return round.count_repeated_entries();
}

double arrived_fraction(Rpc& rpc, const Directory& directory, const UploadKey& upload) {
  const std::vector<Member> workers = live_workers(directory);
  pb::AskArrivals question;
  question.set_upload(upload.name());
  double arrived = 0, due = 0;
  for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    const auto reply = rpc.call<pb::Arrivals>(workers[i].address, question, kArrivalsTimeout);
    if (reply) arrived += double(reply->message.arrived()), due += double(reply->message.due());
  }).value();
  return due > 0 ? std::clamp(arrived / due, 0.0, 1.0) : 0;
}

Bytes staged_bytes(Rpc& rpc, const Directory& directory, const pb::Job& upload, Bytes least_file) {
  const std::vector<Member> workers = live_workers(directory);
  pb::AskStaged question;
  question.set_job_id(upload.id());
  question.set_generation(upload.generation());
  Bytes sum = 0;
  for_each_index(std::ssize(workers), std::ssize(workers), [&](Index i) {
    const auto reply = rpc.call<pb::Staged>(workers[i].address, question, kStagedTimeout);
    if (reply) sum += std::max(reply->message.bytes(), reply->message.files() * least_file);
  }).value();
  return sum / 2;
}

}  // namespace farsolve::node
