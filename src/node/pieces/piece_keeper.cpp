#include "node/pieces/piece_keeper.hpp"

#include "core/probe.hpp"
#include "node/jobs/loss_watch.hpp"
#include "node/pieces/homes.hpp"
#include "node/pieces/part_gathering.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kTimeForPass{3}, kTimeToCheck{2}, kTimeToAnswer{8}, kCallTimeout{30};
// A pass that outlasts its question answers the next.
constexpr Seconds kOutcomeLasts{10};
constexpr Seconds kLookInterval{5};
constexpr Index kPartsAtOnce = 16, kCopiesAtOnce = 2;

}  // namespace

Status ask_to_hand_over_pieces(Rpc& rpc, const Member& leaver, const std::set<std::string>& leaving) {
  pb::HandOverPieces request;
  request.mutable_leaving()->Assign(leaving.begin(), leaving.end());
  request.set_for_good(leaver.draining);
  const auto reply = rpc.call<pb::PiecesHeld>(leaver.address, request, kTimeToAnswer);
  // A worker of an earlier release must be able to stop for its upgrade.
  if (reply || (is_not_served(reply.error()) && !leaver.draining)) return {};
  return error(Code::unavailable, "{} has not handed over its blocks of open uploads: {}", leaver.name,
               reply.error().message);
}

PieceKeeper::PieceKeeper(Runtime& runtime, Rpc& rpc, const Directory& directory, StagedPieces& staged,
                         Uploads uploads)
    : rpc_(rpc),
      directory_(directory),
      staged_(staged),
      uploads_(std::move(uploads)),
      copying_(kCopiesAtOnce),
      scope_(runtime) {
  service_ = rpc.serve<pb::HandOverPieces, pb::PiecesHeld>([this](const pb::HandOverPieces& request, Buffer) {
    if (request.for_good() && !directory_.self().draining)
      throw Failure(error(Code::unavailable, "it has not heard of its drain yet"));
    request.leaving().empty() ? check_second_copies(request.membership()).value()
                              : hand_over({request.leaving().begin(), request.leaving().end()}).value();
    return With{pb::PiecesHeld()};
  });
  scope_.spawn([this] {
    after_each_loss(directory_, kLookInterval, [this] {
      bool done = true;
      for (const UploadKey& upload : uploads_(true)) done &= capture([&] { secure(upload, {}); }).ok();
      return done;
    });
  });
}

Status PieceKeeper::hand_over(const std::set<std::string>& leaving) {
  const bool drains = directory_.self().draining;
  for (const Instant deadline = now() + kTimeForPass;;) {
    if (!pass_ || (pass_->outcome && now() - pass_->ended_at > kOutcomeLasts)) {
      scope_.spawn([this, pass = pass_ = std::make_shared<Pass>(Pass{leaving, drains})] {
        pass->outcome = capture([&] {
          for (const UploadKey& upload : uploads_(false)) secure(upload, pass->leaving);
        });
        pass->ended_at = now();
        pass_ended_.notify();
      });
    }
    const std::shared_ptr<Pass> pass = pass_;
    if (!pass_ended_.wait_for(deadline - now(), [&] { return pass->outcome.has_value(); }))
      return error(Code::unavailable, "they are still being copied");
    if (pass_ == pass) pass_.reset();
    if (pass->leaving == leaving && pass->drains == drains) return *pass->outcome;
  }
}

// Pieces that come later have two copies before they are confirmed.
Status PieceKeeper::check_second_copies(std::uint64_t membership) {
  if (copies_seen_in_ != membership && !std::exchange(checks_copies_, true)) {
    scope_.spawn([this, membership] {
      const Status secured = capture([&] {
        for (const UploadKey& upload : uploads_(true)) secure(upload, {});
      });
      if (secured) copies_seen_in_ = membership;
      checks_copies_ = false;
      pass_ended_.notify();
    });
  }
  pass_ended_.wait_for(kTimeToCheck, [&] { return copies_seen_in_ == membership || !checks_copies_; });
  return copies_seen_in_ == membership ? Status() : error(Code::unavailable, "some pieces may have one copy");
}

void PieceKeeper::secure(const UploadKey& upload, const std::set<std::string>& leaving) {
  const std::map<Index, Index> entries = staged_.entries_by_part(upload);
  if (entries.empty()) return;
  std::vector<Member> staying = directory_.workers();
  std::erase_if(staying, [&](const Member& other) {
    return !other.live || other.draining || leaving.contains(other.name) ||
           other.name == directory_.self().name;
  });
  pb::AskLeftovers question;
  question.set_upload(upload.name());
  std::map<Index, std::vector<Member>> holders;
  for_each_index(std::ssize(staying), std::max<Index>(1, std::ssize(staying)), [&](Index i) {
    const auto reply =
        call_while_live<pb::Leftovers>(rpc_, directory_, staying[i].name, question, kCallTimeout);
    for (const auto& leftover : reply->message.parts()) holders[leftover.part()].push_back(staying[i]);
  }).value();

  const std::vector<Member> workers = takers(directory_);
  const std::vector<Index> homes = deal_homes(directory_.workers(), upload.parts);
  const std::vector<std::pair<Index, Index>> parts(entries.begin(), entries.end());
  for_each_index(std::ssize(parts), kPartsAtOnce, [&](Index i) {
    const Index part = parts[i].first;
    // From the part's home on, where its other pieces will come.
    std::vector<Member> line = staying;
    const std::string& home = workers[homes[part % homes.size()]].name;
    std::ranges::rotate(line, std::ranges::lower_bound(line, home, {}, &Member::name));
    secure_part(upload, part, holders[part], line);
  }).value();
}

// A piece has two copies, at two sites if it can. That on a draining worker is not one of them.
void PieceKeeper::secure_part(const UploadKey& upload, Index part, const std::vector<Member>& holders,
                              std::vector<Member> line) {
  const std::size_t wanted = directory_.self().draining ? 2 : 1;
  std::map<Digest, std::set<std::string>, std::less<>> keepers;  // of those that were here at first
  for (const PieceRecord& header : staged_.list(upload, part)) keepers[Digest(header.digest())];
  std::set<std::string> sites;
  if (wanted == 1) sites.insert(directory_.self().site);
  const auto note = [&](const Member& keeper, const std::vector<PieceRecord>& records) {
    for (const PieceRecord& record : records) {
      if (const auto own = keepers.find(record.digest()); own != keepers.end())
        own->second.insert(keeper.name), sites.insert(keeper.site);
    }
  };
  // Those that have gone into a stored part meanwhile are no longer listed.
  const auto with_fewer_than = [&](std::size_t copies, const std::string& but_for = {}) {
    std::vector<PieceRecord> headers = staged_.list(upload, part);
    std::erase_if(headers, [&](const PieceRecord& header) {
      const auto own = keepers.find(header.digest());
      return own == keepers.end() || own->second.size() >= copies || own->second.contains(but_for);
    });
    return headers;
  };
  pb::ListPieces question;
  question.set_upload(upload.name());
  question.set_part(part);
  for (const Member& holder : holders) {
    const auto reply = call_while_live<pb::Pieces>(rpc_, directory_, holder.name, question, kCallTimeout);
    note(holder, PieceRecord::split(reply->payload, upload.parts, PieceRecord::Form::header_only));
  }

  pb::HoldPieces request;
  request.set_upload(upload.name());
  std::string refusal = "no other worker stays";
  for (; !line.empty() && !with_fewer_than(wanted).empty(); line.erase(line.begin())) {
    std::ranges::stable_partition(line, [&](const Member& other) { return !sites.contains(other.site); });
    for (auto headers = with_fewer_than(wanted, line[0].name); !headers.empty();) {
      const auto turn = copying_.acquire();
      const Buffer records = read_records(staged_, upload, take_some(headers, upload.parts.dtype));
      if (records.empty()) continue;
      const auto held =
          call_while_live<pb::PiecesHeld>(rpc_, directory_, line[0].name, request, kCallTimeout, records);
      if (!held) {
        refusal = held.error().message;
        break;
      }
      probe("node.pieces_copied");
      note(line[0], PieceRecord::split(records, upload.parts));
    }
  }
  if (!with_fewer_than(1).empty())
    throw Failure(error(Code::unavailable, "those of job {} cannot be copied: {}", upload.job_id, refusal));
}

}  // namespace farsolve::node
