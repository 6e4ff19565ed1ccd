#include "store/repair/repairer.hpp"

#include <algorithm>

#include "core/probe.hpp"
#include "store/remote/local_store_service.hpp"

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
    return mend(request);
  });
}

Status Mender::mend_all(const std::vector<BlockId>& blocks, const Survey& survey, Pace pace,
                        Redundancy redundancy, Bytes& wan_bytes) {
  const Index workers = std::ssize(survey.roster->ring());
  const Index width =
      std::clamp<Index>(pace == Pace::throttled ? workers : 3 * workers, 1, kMostOrdersAtOnce);
  Status outcome;
  // When this many fail in a row, the cause is not the blocks, and the rest would only wait to fail too.
  Index failures_in_a_row = 0;
  for_each_index(std::ssize(blocks), width, [&](Index i) {
    if (failures_in_a_row >= width) return;
    const auto mended = order(blocks[i], survey, pace, redundancy);
    failures_in_a_row = mended ? 0 : failures_in_a_row + 1;
    mended ? void(wan_bytes += mended->wan_bytes()) : void(outcome = mended.error());
  }).value();
  return outcome;
}

Result<pb::StoreSent> Mender::order(const BlockId& id, const Survey& survey, Pace pace,
                                    Redundancy redundancy) {
  const auto& ring = survey.roster->ring();
  std::vector<const Member*> menders;
  const Cover& cover = survey.covers.at(id);
  for (const std::string& name : cover.holders()) menders.push_back(survey.roster->find(name));
  if (!ring.empty()) menders.push_back(ring[checksum(id.digest) % ring.size()]);
  menders.push_back(&peers_.self());

  pb::StoreMend request;
  *request.mutable_block() = to_message(id);
  request.set_throttled(pace == Pace::throttled);
  if (redundancy == Redundancy::two_copies) {
    request.set_only_copies(true);
    request.set_has_home(cover.has_home());
    for (const std::string& name : cover.holders()) request.add_holders(name);
  }
  Result<pb::StoreSent> reply = pb::StoreSent();
  for (const Member* mender : menders) {
    if (peers_.is_silent(*mender)) continue;
    reply = peers_.call_while_heard<pb::StoreSent>(*mender, request, kMendPatience);
    if (reply || reply.error().code != Code::unavailable) break;
  }
  return reply;
}

Placement Mender::find_pieces(const pb::StoreMend& request) {
  if (request.holders().empty())
    return fetcher_.locate(from_message(request.block()), Fetcher::Until::all_answer).placement;
  Placement held;
  for (const std::string& holder : request.holders()) held.copies[holder] = {.home = request.has_home()};
  return held;
}

pb::StoreSent Mender::mend(const pb::StoreMend& request) {
  const BlockId id = from_message(request.block());
  const Purpose purpose = request.only_copies() ? Purpose::copies
                          : request.throttled() ? Purpose::repair
                                                : Purpose::put;
  Placement held = find_pieces(request);
  const auto roster = peers_.roster();
  const Cover cover(held, *roster);
  if (!cover.needs_repair(*roster, purpose)) return {};
  const bool can_wait = 2 * cover.tolerance() > roster->wanted_tolerance();
  const LoadedPiece copy = fetcher_.fetch(id, held).value();
  // Reading may have shown pieces to be damaged.
  held = find_pieces(request);
  const auto spread =
      spreader_.spread({id, copy.bytes, copy.piece.label.checksum, {}, std::move(held), {}, purpose});
  const Bytes moved = spread->sent + copy.bytes.size();
  probe("store.block_repaired");
  if (request.throttled())
    sleep_for((can_wait ? upkeep_.slowdown() : 1) * Seconds(double(moved) / kThrottledBytesPerSecond));
  pb::StoreSent sent;
  sent.set_wan_bytes(spread->receipt.wan_bytes);
  return sent;
}

}  // namespace farsolve::store
