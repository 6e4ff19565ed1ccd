#include "job/coordinator/low_rank/part_mender.hpp"

#include <ranges>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "matrix/manifest/manifest.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr std::size_t kMostParts = 512;
// On one worker outside the epoch. Stand-ins fetch them in every pass, so with more it had better join the
// next.
constexpr Index kMostPartsOutside = 4;
// In which a worker that answers again is taken back into the epoch, if it can be.
constexpr Seconds kTimeToReturn{0.2};

}  // namespace

bool PartMender::take_on_loss() {
  if (!job_.has_provisional()) return true;  // the parts have parity
  find_missing();
  if (job_.matrix().has_patched()) return std::exchange(missing_, {}).empty();  // its root has no sender
  changed_.notify();
  return missing_.size() <= kMostParts;
}

void PartMender::find_missing() {
  missing_.clear(), first_lacking_.reset();
  for (const PlacedPart& part : matrix_.parts()) {
    const auto is_lost = [this](WorkerId reader) { return worker_group_.is_lost(reader); };
    if (part.block.holders().empty() || outside_.contains(part.block.index())) continue;
    if (std::ranges::all_of(part.readers, is_lost)) missing_.insert(part.block.index());
  }
}

void PartMender::run() {
  for (;;) {
    changed_.wait([this] { return !missing_.empty(); });
    const Instant began = now();
    Scope watchers;
    for (const Member& worker : services_.directory.workers())
      watchers.spawn([this, worker] { watch(worker); });
    await_missing();
    found_.clear();
    if (!outsider_) {
      probe("low_rank.got_parts_again");
      JobLog{job_.id(), job_.epoch()}.info("The lost parts are back, after {:.2f} s",
                                           (now() - began).count());
    }
    std::ignore = capture([this] { request_.withdraw(); });
    job_.clear_reason();
    if (outsider_) {
      if (exclusions_.recalled.insert(*outsider_).second) exclusions_.absent.erase(*outsider_);
      throw Failure(error(Code::unavailable, "{} is back, with parts of A that no other has", *outsider_));
    }
  }
}

void PartMender::await_missing() {
  for (Instant got_one_at = now();; sleep_for(kBetweenLooksForParts)) {
    find_missing();
    std::vector<Index> changes;
    std::ranges::set_symmetric_difference(std::exchange(posted_, missing_), missing_,
                                          std::back_inserter(changes));
    std::vector<wire::StoredBlock> news;
    for (const Index part : changes) {
      news.push_back(matrix_.parts()[part].block);
      if (missing_.contains(part)) news.back().clear_holders();
    }
    if (!news.empty()) post(news), got_one_at = now();
    if (posted_.empty()) outsider_.reset();
    if (posted_.empty() || outsider_) return;
    if (request_.have_senders_stopped(got_one_at)) {
      exclusions_.waited_for_senders = now() - got_one_at;
      throw Failure(
          error(Code::unavailable, "{} parts of A were lost, and are not sent again", posted_.size()));
    }
    job_.set_reason(kWaitingForParts);
    const Status asked = capture([this] {
      std::set<Index> blocks;
      for (const matrix::Part& block : lacking()) blocks.insert(block.index);
      if (!blocks.empty()) request_.ask_for(blocks);
    });
    if (!asked && asked.error().code != Code::unavailable) asked.value();
  }
}

// A strip has up to a hundred slabs, and nearly all workers get none. So they are asked for one of each
// strip.
void PartMender::watch(const Member& worker) {
  const std::optional<WorkerId> id = worker_group_.find(worker.name);
  for (bool has_had_one = false;; sleep_for(kBetweenLooksForParts)) {
    if (!first_lacking_) first_lacking_ = request_for(lacking(/*most_of_part=*/1));
    const wire::AwaitParts request = has_had_one ? request_for(lacking()) : *first_lacking_;
    const auto reply = services_.rpc.call<wire::AwaitParts>(worker.address, request, kPatienceWithSenders);
    if (!reply) continue;
    if (!id || worker_group_.is_lost(*id)) sleep_for(kTimeToReturn);
    for (const matrix::Part& block : decode(reply->message.parts()))
      found_.try_emplace({block.index, matrix::raw_digest_of(block.digest)},
                         matrix::Part{block.index, block.digest, {worker.name}});
    if (!reply->message.parts().empty()) has_had_one = true, first_lacking_.reset(), take_found();
  }
}

wire::AwaitParts PartMender::request_for(std::span<const matrix::Part> blocks) const {
  wire::AwaitParts request;
  request.set_bucket(matrix_.shape().bucket);
  for (const matrix::Part& block : blocks) *request.add_parts() = encode(block);
  return request;
}

std::vector<matrix::Part> PartMender::blocks_of(Index part) const {
  std::vector<matrix::Part> blocks = matrix::blocks_of(decode(matrix_.parts()[part].block));
  for (matrix::Part& block : blocks) {
    const auto found = found_.find({block.index, matrix::raw_digest_of(block.digest)});
    found == found_.end() ? block.holders.clear() : void(block = found->second);
  }
  return blocks;
}

std::vector<matrix::Part> PartMender::lacking(std::size_t most_of_part) const {
  std::vector<matrix::Part> blocks;
  for (const Index part : missing_) {
    std::vector<matrix::Part> own = blocks_of(part);
    std::erase_if(own, [](const auto& block) { return !block.holders.empty(); });
    blocks.insert(blocks.end(), own.begin(), own.begin() + Index(std::min(own.size(), most_of_part)));
  }
  return blocks;
}

// A strip's slabs may turn up on several workers. The one with most of them reads it.
void PartMender::take_found() {
  std::map<std::string, std::vector<matrix::Part>> by_holder;
  for (const Index index : missing_) {
    const std::vector<matrix::Part> blocks = blocks_of(index);
    if (std::ranges::any_of(blocks, [](const auto& block) { return block.holders.empty(); })) continue;
    for (const matrix::Part& block : blocks) found_.erase({block.index, matrix::raw_digest_of(block.digest)});
    const matrix::Part part = matrix::part_of(index, blocks);
    by_holder[part.holders[0]].push_back(part);
  }
  for (const auto& [holder, parts] : by_holder) {
    const std::optional<WorkerId> id = worker_group_.find(holder);
    const bool may_stay_outside =
        std::ranges::count(std::views::values(outside_), holder) + std::ssize(parts) <= kMostPartsOutside;
    for (const matrix::Part& found : parts) {
      PlacedPart part = matrix_.parts()[found.index];
      part.block = encode(found);
      if (id && !worker_group_.is_lost(*id)) {
        matrix_.move({part.block, {*id}});
      } else if (may_stay_outside) {
        probe("low_rank.found_part_outside_epoch");
        matrix_.move(part), outside_[found.index] = holder;
      } else {
        outsider_ = holder;
      }
    }
  }
}

void PartMender::post(std::span<const wire::StoredBlock> parts) {
  wire::PostParts request;
  request.set_epoch(job_.epoch());
  assign(request.mutable_parts(), parts);
  worker_group_.peers().call<wire::Done>(worker_group_.self(), request).value();
}

}  // namespace farsolve::job::low_rank
