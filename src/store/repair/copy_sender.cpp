#include "store/repair/copy_sender.hpp"

#include "core/api/compact.hpp"
#include "core/api/parts.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "store/coding/plan.hpp"
#include "store/remote/local_store_service.hpp"

namespace farsolve::store {
namespace {

// Those under way when they come to be needed may be sent twice. Those that are needed must fill three links.
constexpr Index kAtOnce = 2, kNeededAtOnce = 6;
// For each thread. A little over the mean, or a slow worker would soon hold up all the senders.
constexpr Index kMostAccepted = 8;
constexpr Index kMostWorkersTried = 4;
constexpr Seconds kReportInterval{3}, kNeededFor{2 * kReportInterval};
constexpr Seconds kOfferTimeout{30}, kAskAgainAfter{0.5};
// In which a copy that has come to be needed may still arrive in the class in which it set out.
constexpr Seconds kTimeToArrive{2};
// Hundreds may share one slow link. A worker that has gone is found out by its silence.
constexpr Seconds kWriteTimeout{1800};
constexpr Seconds kLongestAhead{120};
constexpr Seconds kLeastPutOff{2}, kLongestPutOff{60};

}  // namespace

CopySender::CopySender(Runtime& runtime, Rpc& rpc, Peers& peers, LocalStore& local_store,
                       const BlockWriter& block_writer)
    : runtime_(runtime),
      peers_(peers),
      local_store_(local_store),
      block_writer_(block_writer),
      scope_(runtime) {
  services_ = {serve<pb::StoreSendCopies>(rpc, [this](const auto& request) { return take_order(request); }),
               serve<pb::StoreOfferCopy>(rpc, [this](const auto& offer) { return consider(offer); })};
  scope_.spawn([this] { dispatch(); });
  scope_.spawn([this] { take_up_again(); });
}

void CopySender::owe(const BlockId& id) {
  if (!local_store_.has_whole_copy(id) || !owed_.insert(id).second) return;
  line_[id.bucket].push_back(id);
  ++news_;
  changed_.notify();
}

void CopySender::send_ahead() {
  if (owed_.empty()) return;
  probe("store.parity_waited_for_copies");
  const bool hurries = traffic_class() != TrafficClass::upkeep;
  waiting_to_pass_ += hurries, ++news_;
  const std::shared_ptr<void> until_it_returns(nullptr, [&](void*) { waiting_to_pass_ -= hurries; });
  changed_.notify();
  std::vector<BlockId> ahead(owed_.begin(), owed_.end());
  changed_.wait_for(kLongestAhead, [&] {
    while (!ahead.empty() && !owed_.contains(ahead.back())) ahead.pop_back();
    return ahead.empty();
  });
}

// Repair may have made the copy meanwhile, and somewhere else.
void CopySender::take_up_again() {
  for (Seconds pause = kLeastPutOff;; pause = std::min(2 * pause, kLongestPutOff)) {
    if (!owes_any()) pause = kLeastPutOff;
    changed_.wait([this] { return !put_off_.empty(); });
    sleep_for(pause);
    for (const auto& [bucket, blocks] : std::map(put_off_)) {
      const auto found = capture([&] { return take_inventory(peers_, bucket, {}); });
      if (!found) continue;
      for (const BlockId& id : blocks) {
        const auto health = found->block_health.find(id);
        if (health == found->block_health.end() || health->second.awaits_second_copy()) owe(id);
        put_off_[bucket].erase(id);
      }
      if (put_off_[bucket].empty()) put_off_.erase(bucket);
    }
  }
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
  auto& accepted = accepted_[offer.needed()];
  std::erase_if(accepted, [this](const auto& entry) {
    return now() - entry.second > kOfferTimeout || local_store_.has_whole_copy(entry.first);
  });
  const BlockId id = from_message(offer.block());
  using Answer = pb::StoreCopyAnswer;
  const Answer::Answer if_lagging = offer.needed() ? Answer::ELSEWHERE : Answer::LATER;
  Answer reply;
  reply.set_answer(local_store_.has_whole_copy(id)                                 ? Answer::HAS_IT
                   : local_store_.room() < offer.size() + offer.leave_free()       ? Answer::NO_ROOM
                   : std::ssize(accepted) >= kMostAccepted * peers_.self().threads ? if_lagging
                                                                                   : Answer::SEND_IT);
  if (reply.answer() == Answer::SEND_IT) accepted[id] = now();
  return reply;
}

bool CopySender::is_needed(const BlockId& id) const {
  const auto until = needed_until_.find(id.bucket);
  return until != needed_until_.end() && runtime_.now() < until->second;
}

void CopySender::dispatch() {
  for (;;) {
    while (const auto id = take_next()) {
      const bool needed = is_hurried(*id);
      ++underway_[needed];
      scope_.spawn([this, needed, id = *id] {
        const auto outcome = capture([&] { return needed ? send(id) : send_until_needed(id); });
        if (outcome && outcome.value() == Outcome::now_needed) {
          line_[id.bucket].push_front(id);
        } else if (outcome && outcome.value() == Outcome::later) {
          changed_.wait_for(kAskAgainAfter, [&, was = is_hurried(id)] { return is_hurried(id) > was; });
          line_[id.bucket].push_back(id);
        } else {
          owed_.erase(id);
          if (!outcome || outcome.value() == Outcome::not_taken) put_off_[id.bucket].insert(id);
        }
        --underway_[needed], ++news_;
        changed_.notify();
      });
    }
    const auto has_news = [this, before = news_] { return news_ > before; };
    line_.empty() ? changed_.wait(has_news) : void(changed_.wait_for(kGlance, has_news));
  }
}

std::optional<BlockId> CopySender::take_next() {
  const auto may_set_out = [this](const auto& entry) {
    const bool needed = is_hurried(entry.second.front());
    return underway_[needed] < (memory_is_short() ? 1 : needed ? kNeededAtOnce : kAtOnce);
  };
  auto bucket = std::find_if(line_.upper_bound(last_bucket_), line_.end(), may_set_out);
  if (bucket == line_.end()) bucket = std::ranges::find_if(line_, may_set_out);
  if (bucket == line_.end()) return std::nullopt;
  last_bucket_ = bucket->first;
  const BlockId id = std::move(bucket->second.front());
  bucket->second.pop_front();
  if (bucket->second.empty()) line_.erase(bucket);
  return id;
}

// Bytes that are on their way cannot change their class, and its least share may take a minute over them.
CopySender::Outcome CopySender::send_until_needed(const BlockId& id) {
  const InClass in_class(TrafficClass::upload);
  Outcome outcome = Outcome::now_needed;
  const auto await_need = [&] {
    changed_.wait([&] { return is_hurried(id); });
    sleep_for(kTimeToArrive);
    probe("store.second_copy_hurried");
  };
  race({[&] { outcome = send(id); }, await_need}).value();
  return outcome;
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
    if (assignments && assignments->size() != 1) return Outcome::done;
    if (!assignments) break;
    const Member& worker = *assignments->front().worker;
    const auto outcome = capture([&] { return send_to(worker, id, size); });
    if (outcome && outcome.value() != Outcome::elsewhere) return outcome.value();
    one_lags |= outcome.ok();
    tried.insert(worker.name);
  }
  if (one_lags) return Outcome::later;
  if (!local_store_.has_whole_copy(id)) return Outcome::done;
  probe("store.second_copy_put_off");
  return Outcome::not_taken;
}

CopySender::Outcome CopySender::send_to(const Member& worker, const BlockId& id, Bytes size) {
  pb::StoreOfferCopy offer;
  *offer.mutable_block() = to_message(id);
  offer.set_size(size);
  offer.set_needed(!yields(traffic_class()));
  // Only whoever needs it has claimed its room.
  offer.set_leave_free(offer.needed() && is_needed(id) ? 0 : block_writer_.promised_room());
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
  if (peers_.call_until_lost<pb::StoreWritten>(worker, request, kWriteTimeout, copy.bytes)->busy())
    return Outcome::later;
  probe("store.second_copy_sent");
  return Outcome::done;
}

}  // namespace farsolve::store
