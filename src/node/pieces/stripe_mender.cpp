#include "node/pieces/stripe_mender.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "node/pieces/assembler.hpp"
#include "store/coding/erasure.hpp"
#include "store/coding/piece.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kCallTimeout{30}, kTimeToRestore{5}, kRestoreTimeout{120};
constexpr Seconds kLeastLookInterval{5}, kLookIntervalPerWorker{0.25};
constexpr Seconds kRetryAfter{30};
constexpr Index kRenewalsAtOnce = 2;

}  // namespace

Index restore_stripes(Rpc& rpc, const Directory& directory, const UploadKey& upload) {
  const std::vector<Member> live = store::ClusterMap(directory.workers()).live();
  Index found = 0;
  for_each_index(std::ssize(live), std::ssize(live), [&](Index i) {
    pb::RestoreStripes request;
    request.mutable_which()->set_upload(upload.name());
    request.mutable_which()->set_shard(i);
    request.mutable_which()->set_shards(live.size());
    const auto reply =
        call_while_live<pb::StripesRestored>(rpc, directory, live[i].name, request, kRestoreTimeout);
    found += std::clamp<Index>(reply->message.found(), 0, upload.parts.count());
  }).value();
  return found;
}

StripeMender::StripeMender(Runtime& runtime, Rpc& rpc, const Directory& directory, StripeFragments& fragments,
                           HandOver hand_over)
    : rpc_(rpc),
      directory_(directory),
      fragments_(fragments),
      hand_over_(std::move(hand_over)),
      renewals_(kRenewalsAtOnce),
      scope_(runtime) {
  services_ = {rpc.serve<pb::RestoreStripes, pb::StripesRestored>([this](const auto& request, Buffer) {
                 pb::StripesRestored reply;
                 reply.set_found(mend(request.which(), Goal::restore, now() + kTimeToRestore));
                 return With{reply};
               }),
               rpc.listen<pb::StripesInDoubt>([this](const Address&, const auto& hint, Buffer) {
                 doubtful_.insert(hint.upload());
                 doubt_arose_.notify();
               })};
  scope_.spawn([this] { watch_workers(); });
  scope_.spawn([this] { mend_doubtful(); });
}

// The worker that looks after a stripe may have a new disk, and know nothing of the upload.
void StripeMender::watch_workers() {
  for (std::uint64_t membership = 0;;) {
    sleep_for(std::max(kLeastLookInterval, kLookIntervalPerWorker * double(directory_.workers().size())));
    const store::ClusterMap cluster_map(directory_.workers());
    const std::vector<Member> live = cluster_map.live();
    const std::uint64_t latest = cluster_map.membership_hash();
    if (std::exchange(membership, latest) == latest || live.empty()) continue;
    for (const auto& [upload, stripes] : fragments_.all()) {
      std::set<std::size_t> shards;
      for (const auto& [stripe, held] : stripes) shards.insert(stripe % live.size());
      pb::StripesInDoubt hint;
      hint.set_upload(upload);
      for (const std::size_t shard : shards) rpc_.tell(live[shard].address, hint, {}, Priority::urgent);
    }
  }
}

void StripeMender::mend_doubtful() {
  for (;;) {
    doubt_arose_.wait([&] { return !doubtful_.empty(); });
    const store::ClusterMap cluster_map(directory_.workers());
    const std::vector<Member> live = cluster_map.live();
    pb::ListStripes which;
    which.set_shard(std::ranges::find(live, directory_.self().name, &Member::name) - live.begin());
    which.set_shards(live.size());
    // As in the store, repair makes no very fat code. Whoever returns or is removed brings another look.
    const bool can_mend = which.shard() < which.shards() &&
                          cluster_map.tolerance_for(store::Purpose::repair) == cluster_map.wanted_tolerance();
    bool has_failed = false;
    for (const std::string& upload : std::exchange(doubtful_, {})) {
      which.set_upload(upload);
      if (can_mend && !capture([&] { mend(which, Goal::protect, Instant::max()); }))
        doubtful_.insert(upload), has_failed = true;
    }
    // Every worker sends its hint, each in its own time.
    sleep_for(std::max(has_failed ? kRetryAfter : kLeastLookInterval,
                       kLookIntervalPerWorker * double(live.size())));
  }
}

Index StripeMender::mend(const pb::ListStripes& which, Goal goal, Instant deadline) {
  const UploadKey upload = UploadKey::parse(which.upload());
  const store::ClusterMap cluster_map(directory_.workers());
  std::vector<std::pair<std::uint64_t, Found>> wanting;
  for (auto& [stripe, found] : survey(which, cluster_map)) {
    const bool is_readable = found.needed > 0 && std::ssize(found.holders) >= found.needed;
    const bool is_weak = goal == Goal::protect && found.is_weak(cluster_map);
    if (is_readable && !found.is_underway && (!found.is_whole || is_weak))
      wanting.emplace_back(stripe, std::move(found));
  }
  for_each_index(std::ssize(wanting), kRenewalsAtOnce, [&](Index i) {
    if (i == 0 || now() < deadline) renew(upload, wanting[i].first, wanting[i].second);
  }).value();
  return std::ssize(wanting);
}

std::map<std::uint64_t, StripeMender::Found> StripeMender::survey(const pb::ListStripes& which,
                                                                  const store::ClusterMap& cluster_map) {
  const std::vector<Member> live = cluster_map.live();
  std::map<std::uint64_t, Found> stripes;
  for_each_index(std::ssize(live), std::max<Index>(1, std::ssize(live)), [&](Index i) {
    const pb::Stripes reply =
        call_while_live<pb::Stripes>(rpc_, directory_, live[i].name, which, kCallTimeout)->message;
    store::add_to(stripes, live[i], reply);
  }).value();
  return stripes;
}

// It does nothing if too many fragments turn out to be damaged, or have been dropped since the survey.
void StripeMender::renew(const UploadKey& upload, std::uint64_t stripe, const Found& found) {
  const auto turn = renewals_.acquire();
  pb::FetchFragment request;
  request.set_upload(upload.name());
  request.set_stripe(stripe);
  std::optional<pb::StripeFragment> header;
  std::map<int, Buffer> fragments;
  Status heard;
  for (std::span holders(found.holders); std::ssize(fragments) < found.needed;) {
    const Index lacking = found.needed - std::ssize(fragments);
    if (std::ssize(holders) < lacking) return heard.value();
    for_each_index(lacking, lacking, [&](Index i) {
      const auto reply =
          call_while_live<pb::StripeFragment>(rpc_, directory_, holders[i], request, kCallTimeout);
      if (!reply && reply.error().code != Code::not_found) heard = reply.error();
      if (!reply) return;
      if (!header) header = reply->message;
      validate(is_sound(reply->message) && reply->message.stripe_size() == header->stripe_size() &&
                   reply->payload.size() == store::fragment_size(header->stripe_size(), found.needed),
               "a stripe's fragments fit together");
      fragments[reply->message.number()] = reply->payload;
      if (store::checksum_of(reply->payload) != reply->message.checksum())
        throw Failure(error(Code::unavailable, "a fragment was damaged on its way"));
    }).value();
    holders = holders.subspan(lacking);
  }

  std::vector<PieceRecord> records;
  offload(Lane::io, [&] {
    // What was damaged before it got its parity is a gap, which the commit names.
    std::ignore = capture(
        [&] { records = PieceRecord::split(store::decode(fragments, header->stripe_size()), upload.parts); });
    std::erase_if(records, std::not_fn(&PieceRecord::is_intact));
  });
  // Or its maker would take these pieces to have their parity already.
  pb::DropStripe voiding;
  voiding.set_upload(upload.name());
  voiding.set_stripe(stripe);
  voiding.set_keeps_fragment(true);
  const store::ClusterMap cluster_map(directory_.workers());
  if (const Member* maker = cluster_map.find(header->maker()); maker && maker->live)
    call_while_live<pb::StripeDone>(rpc_, directory_, maker->name, voiding, kCallTimeout).value();
  hand_over_(upload, records);
  probe("node.stripe_renewed");
  drop_stripe(rpc_, directory_, upload.name(), stripe);
}

}  // namespace farsolve::node
