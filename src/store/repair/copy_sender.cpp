#include "store/repair/copy_sender.hpp"

#include "core/api/compact.hpp"
#include "core/api/parts.hpp"
#include "core/busy_cores.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "store/coding/plan.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

// Those under way when a job starts still take its time. Those that are needed must fill three links.
constexpr Index kAtOnce = 2, kNeededAtOnce = 6;
// For each thread. A little over the mean, or a slow worker would soon hold up all the senders.
constexpr Index kMostAccepted = 8;
constexpr Index kMostWorkersTried = 4;
constexpr Seconds kReportInterval{3}, kNeededFor{2 * kReportInterval};
constexpr Seconds kOfferTimeout{30}, kAskAgainAfter{0.5};
// Hundreds may share one slow link. A worker that has gone is found out by its silence.
constexpr Seconds kWriteTimeout{1800};

}  // namespace

CopySender::CopySender(Runtime& runtime, Rpc& rpc, Peers& peers, LocalStore& local_store,
                       const BlockWriter& block_writer, const MaintenanceThrottle& throttle)
    : runtime_(runtime),
      peers_(peers),
      local_store_(local_store),
      block_writer_(block_writer),
      throttle_(throttle),
      scope_(runtime) {
  services_ = {serve<pb::StoreSendCopies>(rpc, [this](const auto& request) { return take_order(request); }),
               serve<pb::StoreOfferCopy>(rpc, [this](const auto& offer) { return consider(offer); })};
  scope_.spawn([this] { dispatch(); });
}

void CopySender::owe(const BlockId& id) {
  if (!local_store_.has_whole_copy(id) || !owed_.insert(id).second) return;
  line_[id.bucket].push_back(id);
  ++news_;
  changed_.notify();
}

std::vector<BlockId> CopySender::order(const std::vector<BlockId>& blocks, const Inventory& inventory,
                                       Haste haste) {
  std::vector<BlockId> others;
  std::map<std::string, pb::StoreSendCopies> by_holder;
  for (const BlockId& id : blocks) {
    const BlockHealth& health = inventory.block_health.at(id);
    health.awaits_second_copy() ? void(*by_holder[health.holders().front()].add_blocks() = to_message(id))
                                : others.push_back(id);
  }
  Scope holders;
  for (auto& [name, request] : by_holder) {
    request.set_needed(haste != Haste::none);
    request.set_wait(haste == Haste::awaited);
    holders.spawn([this, holder = inventory.cluster_map->find(name), &request = request] {
      order(*holder, std::move(request));
    });
  }
  holders.join();
  return others;
}

void CopySender::order(const Member& holder, pb::StoreSendCopies request) {
  while (!request.blocks().empty()) {
    const auto reply = peers_.call_until_lost<pb::StoreCopiesLeft>(holder, request, kOfferTimeout);
    if (!reply || !request.wait() || !all_below(reply->places(), request.blocks_size())) return;
    google::protobuf::RepeatedPtrField<pb::StoreBlock> left;
    for (const Index place : reply->places()) *left.Add() = request.blocks(int(place));
    request.mutable_blocks()->Swap(&left);
  }
}

pb::StoreCopiesLeft CopySender::take_order(const pb::StoreSendCopies& request) {
  std::erase_if(needed_until_, [](const auto& entry) { return entry.second <= now(); });
  std::vector<BlockId> blocks;
  for (const pb::StoreBlock& block : request.blocks()) {
    owe(blocks.emplace_back(from_message(block)));
    if (request.needed() && owed_.contains(blocks.back())) needed_until_[block.bucket()] = now() + kNeededFor;
  }
  ++news_;
  changed_.notify();
  const auto is_owed = [this](const BlockId& id) { return owed_.contains(id); };
  if (request.wait())
    changed_.wait_for(kReportInterval, [&] { return std::ranges::none_of(blocks, is_owed); });
  pb::StoreCopiesLeft left;
  for (Index place = 0; place < std::ssize(blocks); ++place) {
    if (is_owed(blocks[place])) left.add_places(place);
  }
  return left;
}

pb::StoreCopyAnswer CopySender::consider(const pb::StoreOfferCopy& offer) {
  validate(is_below(offer.size(), kLargestNumber) && is_below(offer.leave_free(), kLargestNumber),
           "a copy has a size");
  std::erase_if(accepted_, [this](const auto& entry) {
    return now() - entry.second > kOfferTimeout || local_store_.has_whole_copy(entry.first);
  });
  const BlockId id = from_message(offer.block());
  using Answer = pb::StoreCopyAnswer;
  Answer reply;
  reply.set_answer(local_store_.has_whole_copy(id)                                  ? Answer::HAS_IT
                   : !offer.needed() && !has_time()                                 ? Answer::LATER
                   : local_store_.room() < offer.size() + offer.leave_free()        ? Answer::NO_ROOM
                   : std::ssize(accepted_) >= kMostAccepted * peers_.self().threads ? Answer::ELSEWHERE
                                                                                    : Answer::SEND_IT);
  if (reply.answer() == Answer::SEND_IT) accepted_[id] = now();
  return reply;
}

bool CopySender::has_time() const { return !throttle_.has_jobs() && !cores_are_busy(); }

bool CopySender::is_needed(const BlockId& id) const {
  const auto until = needed_until_.find(id.bucket);
  return until != needed_until_.end() && runtime_.now() < until->second;
}

void CopySender::dispatch() {
  for (;;) {
    while (const auto id = take_next()) {
      ++underway_;
      scope_.spawn([this, id = *id] {
        const auto outcome = capture([&] { return send(id); });
        if (outcome && outcome.value() == Outcome::later) {
          changed_.wait_for(kAskAgainAfter, [&, was = is_needed(id)] { return is_needed(id) > was; });
          line_[id.bucket].push_back(id);
        } else {
          owed_.erase(id);
        }
        --underway_, ++news_;
        changed_.notify();
      });
    }
    const auto has_news = [this, before = news_] { return news_ > before; };
    line_.empty() ? changed_.wait(has_news) : void(changed_.wait_for(kGlance, has_news));
  }
}

std::optional<BlockId> CopySender::take_next() {
  if (line_.empty() || (underway_ > 0 && memory_is_short())) return std::nullopt;
  auto bucket =
      std::ranges::find_if(line_, [this](const auto& one) { return is_needed(one.second.front()); });
  const bool needed = bucket != line_.end();
  if (needed ? underway_ >= kNeededAtOnce : underway_ >= kAtOnce || !has_time()) return std::nullopt;
  if (!needed) bucket = line_.begin();
  const BlockId id = std::move(bucket->second.front());
  bucket->second.pop_front();
  if (bucket->second.empty()) line_.erase(bucket);
  return id;
}

CopySender::Outcome CopySender::send(const BlockId& id) {
  std::set<std::string> tried;
  const auto usable = [&](const Member& worker) {
    return !tried.contains(worker.name) && !peers_.is_lost(worker) && !peers_.has_slow_disk(worker.name);
  };
  bool one_lags = false;
  Placement held;
  held.copies[peers_.self().name] = {.home = true};
  while (std::ssize(tried) < kMostWorkersTried && local_store_.has_whole_copy(id)) {
    const Bytes size = local_store_.pieces_of(id).front().label.block_size;
    const auto cluster_map = peers_.cluster_map();
    const auto assignments = plan({id, size, {}, usable, {}, Purpose::copies}, held, *cluster_map);
    // There are two if this worker drains, and then it is repair's business.
    if (!assignments || assignments->size() != 1) break;
    const Member& worker = *assignments->front().worker;
    const auto outcome = capture([&] { return send_to(worker, id, size); });
    if (outcome && outcome.value() != Outcome::elsewhere) return outcome.value();
    one_lags |= outcome.ok();
    tried.insert(worker.name);
  }
  if (one_lags) return Outcome::later;
  probe("store.second_copy_given_up");
  return Outcome::done;
}

CopySender::Outcome CopySender::send_to(const Member& worker, const BlockId& id, Bytes size) {
  pb::StoreOfferCopy offer;
  *offer.mutable_block() = to_message(id);
  offer.set_size(size);
  offer.set_needed(is_needed(id));
  offer.set_leave_free(offer.needed() ? 0 : block_writer_.promised_room());
  const auto answer = peers_.call_until_lost<pb::StoreCopyAnswer>(worker, offer, kOfferTimeout)->answer();
  if (answer == pb::StoreCopyAnswer::HAS_IT) return Outcome::done;
  if (answer == pb::StoreCopyAnswer::LATER) return probe("store.second_copy_yielded"), Outcome::later;
  if (answer == pb::StoreCopyAnswer::ELSEWHERE)
    return probe("store.second_copy_turned_away"), Outcome::elsewhere;
  if (answer != pb::StoreCopyAnswer::SEND_IT) throw Failure(error(Code::no_space, "{} is full", worker.name));

  LoadedPiece copy = local_store_.read(id, Shape{}).value();
  copy.piece.label.home = false;
  copy.piece.label.wan_bytes += size;
  pb::StoreWrite request;
  *request.mutable_piece() = to_message(copy.piece);
  request.set_leave_free(offer.leave_free());
  if (size <= kMaxPartBytes && size % kNumberBytes == 0) {
    offload(Lane::io, [&] {
      if (const auto shorter = compact(copy.bytes.view())) copy.bytes = *shorter, request.set_compact(true);
    });
  }
  const InClass in_class(offer.needed() ? TrafficClass::solve : TrafficClass::upload);
  if (peers_.call_until_lost<pb::StoreWritten>(worker, request, kWriteTimeout, copy.bytes)->busy())
    return Outcome::later;
  probe("store.second_copy_sent");
  return Outcome::done;
}

}  // namespace farsolve::store
