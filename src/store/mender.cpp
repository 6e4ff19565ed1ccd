#include "store/mender.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/shelf_service.hpp"

namespace farsolve::store {
namespace {

// About an eighth of a small worker's network.
constexpr double kThrottledBytesPerSecond = 16.0 * kMiB;
constexpr Seconds kMendPatience{300};
constexpr Index kMostOrdersAtOnce = 512;

}  // namespace

Mender::Mender(Rpc& rpc, Peers& peers, Fetcher& fetcher, Spreader& spreader, const UpkeepPace& upkeep)
    : peers_(peers), fetcher_(fetcher), spreader_(spreader), upkeep_(upkeep) {
  service_ = serve<pb::StoreMend>(rpc, [this](const pb::StoreMend& request) {
    const auto turn = (request.throttled() ? throttled_turns_ : turns_).acquire();
    const Seconds rest =
        mend(from_message(request.block()), request.throttled() ? Purpose::repair : Purpose::put);
    if (request.throttled()) sleep_for(rest);
    return pb::StoreDone();
  });
}

Status Mender::mend_all(const std::vector<BlockId>& blocks, const Survey& survey, Pace pace) {
  const Index workers = std::ssize(survey.roster->ring());
  const Index width =
      std::clamp<Index>(pace == Pace::throttled ? workers : 3 * workers, 1, kMostOrdersAtOnce);
  Status outcome;
  // When this many fail in a row, the cause is not the blocks, and the rest would only wait to fail too.
  Index failures_in_a_row = 0;
  for_each_index(std::ssize(blocks), width, [&](Index i) {
    if (failures_in_a_row >= width) return;
    const Status mended = order(blocks[i], survey, pace);
    failures_in_a_row = mended ? 0 : failures_in_a_row + 1;
    if (!mended) outcome = mended;
  }).value();
  return outcome;
}

Status Mender::order(const BlockId& id, const Survey& survey, Pace pace) {
  const auto& ring = survey.roster->ring();
  std::vector<const Member*> menders;
  for (const std::string& name : survey.covers.at(id).holders()) menders.push_back(survey.roster->find(name));
  if (!ring.empty()) menders.push_back(ring[checksum(id.digest) % ring.size()]);
  menders.push_back(&peers_.self());

  pb::StoreMend request;
  *request.mutable_block() = to_message(id);
  request.set_throttled(pace == Pace::throttled);
  Status outcome;
  for (const Member* mender : menders) {
    if (peers_.is_silent(*mender)) continue;
    const auto reply = peers_.call_while_heard<pb::StoreDone>(*mender, request, kMendPatience);
    if (reply) return {};
    outcome = reply.error();
    if (reply.error().code != Code::unavailable) break;
  }
  return outcome;
}

Seconds Mender::mend(const BlockId& id, Purpose purpose) {
  Placement held = fetcher_.locate(id, Fetcher::Until::all_answer).placement;
  const auto roster = peers_.roster();
  const Cover cover(held, *roster);
  if (!cover.needs_repair(*roster, purpose)) return {};
  const bool can_wait = 2 * cover.tolerance() > roster->wanted_tolerance();
  const LoadedPiece copy = fetcher_.fetch(id, held).value();
  // Reading may have shown pieces to be damaged.
  held = fetcher_.locate(id, Fetcher::Until::all_answer).placement;
  const auto spread =
      spreader_.spread({id, copy.bytes, copy.piece.label.checksum, {}, std::move(held), {}, purpose});
  const Bytes moved = spread->sent + copy.bytes.size();
  probe("store.block_repaired");
  return (can_wait ? upkeep_.slowdown() : 1) * Seconds(double(moved) / kThrottledBytesPerSecond);
}

}  // namespace farsolve::store
