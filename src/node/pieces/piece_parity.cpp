#include "node/pieces/piece_parity.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "farsolve/store.pb.h"
#include "node/pieces/assembler.hpp"
#include "store/coding/erasure.hpp"
#include "store/coding/plan.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kWriteTimeout{20}, kDropTimeout{5};
// While so many stripes are being sent, the pieces that arrive gather for the next, up to this size.
constexpr Index kStripesAtOnce = 8;
constexpr Bytes kGatheredStripe = 4 * kMiB;
// Of the stripes that are being sent. Their fragments take up to this many times as much.
constexpr Bytes kStripeMemory = 16 * kMiB;
constexpr Index kExpansionAtOnce = 3;
// A stripe can spare one worker in so many more than it must.
constexpr Index kWorkersPerSlack = 32;

// A minority of all the workers, or the holders at one site.
Index most_lost(const std::vector<const Member*>& holders, const store::ClusterMap& cluster_map) {
  std::map<std::string_view, Index> at_site;
  Index most = cluster_map.wanted_tolerance();
  for (const Member* holder : holders) most = std::max(most, ++at_site[holder->site]);
  return most;
}

// A fragment's file takes a page anyway, so smaller ones would save nothing.
int fragments_needed(Bytes size, Index holders, Index tolerance) {
  const Index most = std::max<Index>(1, holders - tolerance - holders / kWorkersPerSlack);
  return int(std::min(most, ceil_div(size, kPageSize * 3 / 4)));
}

}  // namespace

bool needs_stripes(const store::ClusterMap& cluster_map) { return cluster_map.wanted_tolerance() > 1; }

void drop_stripe(Rpc& rpc, const Directory& directory, const std::string& upload, std::uint64_t stripe) {
  pb::DropStripe request;
  request.set_upload(upload);
  request.set_stripe(stripe);
  const std::vector<Member> workers = directory.workers();
  for_each_index(std::ssize(workers), std::max<Index>(1, std::ssize(workers)), [&](Index i) {
    if (workers[i].live) std::ignore = rpc.call<pb::StripeDone>(workers[i].address, request, kDropTimeout);
  }).value();
}

double parity_per_piece(const store::ClusterMap& cluster_map) {
  const Index holders = cluster_map.width();
  return needs_stripes(cluster_map)
             ? double(holders) / fragments_needed(kGiB, holders, cluster_map.wanted_tolerance())
             : 0;
}

PieceParity::PieceParity(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory,
                         StagedPieces& staged)
    : rpc_(rpc),
      directory_(directory),
      staged_(staged),
      fragments_(disk),
      turns_(kStripesAtOnce),
      memory_(kStripeMemory),
      scope_(runtime) {
  services_ = {rpc.serve<pb::StripeFragment, pb::StripeDone>([this](const auto& header, Buffer bytes) {
                 fragments_.add(header, bytes);
                 // See drain_mark.hpp.
                 if (directory_.self().draining)
                   rpc_.call<pb::StoreDone>(rpc_.address(), pb::StoreDrained(), kWriteTimeout).value();
                 return With{pb::StripeDone()};
               }),
               rpc.serve<pb::FetchFragment, pb::StripeFragment>([this](const auto& request, Buffer) {
                 return fragments_.read(request.upload(), request.stripe());
               }),
               rpc.serve<pb::DropStripe, pb::StripeDone>([this](const pb::DropStripe& request, Buffer) {
                 underway_.erase(request.stripe());
                 staged_.void_stripe(UploadKey::parse(request.upload()), request.stripe());
                 if (!request.keeps_fragment()) fragments_.drop(request.upload(), request.stripe());
                 return With{pb::StripeDone()};
               }),
               rpc.serve<pb::ListStripes, pb::Stripes>(
                   [this](const auto& request, Buffer) { return With{list(request)}; })};
}

bool PieceParity::lacks_parity(const UploadKey& upload, const PieceRecord& header) {
  return staged_.lacks_stripe(upload, header) && needs_stripes(store::ClusterMap(directory_.workers()));
}

void PieceParity::protect(const UploadKey& upload, std::vector<PieceRecord> records, bool is_short) {
  while (needs_stripes(store::ClusterMap(directory_.workers()))) {
    const auto is_safe = [&](const PieceRecord& record) { return !staged_.lacks_stripe(upload, record); };
    std::erase_if(records, is_safe);
    if (records.empty()) return;
    Bytes size = 0;
    for (const PieceRecord& record : records) size += record.bytes().size();
    const std::shared_ptr<Stripe> stripe = stripe_for(upload, size, is_short);
    stripe->records.insert(stripe->records.end(), records.begin(), records.end());
    stripe->size += size;
    stripe->sent.wait([&] { return stripe->outcome.has_value(); });
    if (!std::ranges::all_of(records, is_safe)) stripe->outcome->value();
  }
  after_growth_.note_piece_without_stripe();
}

std::shared_ptr<void> PieceParity::note_storing(const UploadKey& upload, Index part) {
  return {nullptr,
          [this, own = parts_underway_.emplace(upload.name(), part)](void*) { parts_underway_.erase(own); }};
}

std::shared_ptr<PieceParity::Stripe> PieceParity::stripe_for(const UploadKey& upload, Bytes size,
                                                             bool is_short) {
  // Even on a short disk, since each worker's fragment takes a whole page.
  const Bytes most = !is_short ? kGatheredStripe
                               : std::min(kGatheredStripe, std::ssize(directory_.workers()) * kPageSize / 2);
  const auto open = gathering_.find(upload.name());
  if (open != gathering_.end() && open->second->size + size <= most) return open->second;
  const auto stripe = gathering_[upload.name()] = std::make_shared<Stripe>();
  scope_.spawn([this, upload, stripe] {
    const auto turn = turns_.acquire();
    std::erase_if(gathering_, [&](const auto& entry) { return entry.second == stripe; });
    stripe->outcome = capture([&] {
      const auto permit = memory_.acquire(stripe->size);
      std::erase_if(stripe->records,
                    [&](const PieceRecord& one) { return !staged_.lacks_stripe(upload, one); });
      if (!stripe->records.empty()) spread(upload, stripe->records);
    });
    stripe->sent.notify();
  });
  return stripe;
}

// It passes over the workers that fail, at the price of a fatter code on the others.
void PieceParity::spread(const UploadKey& upload, const std::vector<PieceRecord>& records) {
  Buffer bytes;
  offload(Lane::io, [&] { bytes = PieceRecord::join(records); });
  const store::ClusterMap cluster_map(directory_.workers());
  store::check_enough_live(cluster_map).value();
  pb::StripeFragment stripe;
  stripe.set_upload(upload.name());
  stripe.set_maker(directory_.self().name);
  stripe.set_stripe_size(bytes.size());
  for (std::vector<const Member*> usable = cluster_map.ring();;) {
    const Index lost = most_lost(usable, cluster_map), count = std::ssize(usable);
    stripe.set_stripe(this_runtime().random() | 1ULL << 63);
    stripe.set_needed(fragments_needed(bytes.size(), count, lost));
    std::vector<const Member*> holders = usable;
    std::ranges::rotate(holders, holders.begin() + stripe.stripe() % count);
    holders.resize(std::min(count, stripe.needed() + lost + count / kWorkersPerSlack));
    underway_.insert(stripe.stripe());
    const std::map<std::string, Error> refusals = send_fragments(stripe, bytes, holders);
    const bool is_being_replaced = underway_.erase(stripe.stripe()) == 0;
    if (std::ssize(holders) - std::ssize(refusals) >= stripe.needed() + lost) {
      probe("node.pieces_got_parity");
      if (!is_being_replaced) staged_.set_stripe(upload, records, stripe.stripe());
      return;
    }
    drop_stripe(rpc_, directory_, upload.name(), stripe.stripe());
    std::erase_if(usable, [&](const Member* worker) { return refusals.contains(worker->name); });
    const Index most_needed = std::ssize(usable) - most_lost(usable, cluster_map);
    if (most_needed * store::kMostExpansion >= std::max<Index>(1, std::ssize(usable))) continue;
    const Error& refusal = refusals.begin()->second;
    throw Failure(refusal.code == Code::no_space ? Error{Code::no_space, kNoRoomForParity}
                                                 : Error{Code::unavailable, refusal.message});
  }
}

std::map<std::string, Error> PieceParity::send_fragments(const pb::StripeFragment& stripe,
                                                         const Buffer& bytes,
                                                         const std::vector<const Member*>& holders) {
  std::map<std::string, Error> refusals;
  const Index at_once = std::max(kExpansionAtOnce * stripe.needed(),
                                 kGatheredStripe / store::fragment_size(bytes.size(), stripe.needed()));
  for (Index first = 0; first < std::ssize(holders); first += at_once) {
    std::vector<store::Shape> shapes;
    for (Index number = first; number < std::min(first + at_once, std::ssize(holders)); ++number)
      shapes.push_back({stripe.needed(), int(number)});
    std::vector<store::LoadedPiece> fragments;
    offload(Lane::io, [&] { fragments = store::fragments_of({}, bytes, shapes); });
    for_each_index(std::ssize(fragments), std::ssize(fragments), [&](Index i) {
      pb::StripeFragment header = stripe;
      header.set_number(shapes[i].number);
      header.set_checksum(fragments[i].piece.label.checksum);
      const std::string& holder = holders[first + i]->name;
      const auto held = call_while_live<pb::StripeDone>(rpc_, directory_, holder, header, kWriteTimeout,
                                                        fragments[i].bytes);
      if (!held) refusals.emplace(holder, held.error());
    }).value();
  }
  return refusals;
}

void PieceParity::note_spent(const UploadKey& upload, std::uint64_t stripe) {
  scope_.spawn([this, name = upload.name(), stripe] { drop_stripe(rpc_, directory_, name, stripe); });
}

pb::Stripes PieceParity::list(const pb::ListStripes& request) {
  validate(request.shard() < request.shards(), "a shard is one of them");
  const auto is_asked_for = [&](std::uint64_t stripe) {
    return stripe % request.shards() == request.shard();
  };
  pb::Stripes reply;
  const UploadKey upload = UploadKey::parse(request.upload());
  reply.set_owes_stripes(after_growth_.owes(upload) && !staged_.entries_by_part(upload).empty());
  for (const auto& [stripe, held] : fragments_.of(request.upload())) {
    if (is_asked_for(stripe)) (*reply.mutable_fragments())[stripe] = held.needed;
  }
  for (const std::uint64_t stripe : staged_.stripes(upload)) {
    if (is_asked_for(stripe)) reply.add_whole(stripe);
  }
  for (const std::uint64_t stripe : underway_) {
    if (is_asked_for(stripe)) reply.add_underway(stripe);
  }
  for (const auto& [name, part] : parts_underway_) {
    if (name == request.upload()) reply.add_parts_underway(part);
  }
  return reply;
}

}  // namespace farsolve::node
