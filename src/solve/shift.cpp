#include "solve/shift.hpp"

#include "core/log.hpp"
#include "solve/handover.hpp"

namespace farsolve::solve {
namespace {

constexpr Seconds kPatchInterval{0.1};

// A crewmate is unreachable once losses have come for this long, none further apart than the second figure.
constexpr Seconds kTroubleToComplain{6};
constexpr Seconds kTroubleForgotten{25};

}  // namespace

Shift::Shift(const Services& services, std::shared_ptr<Factors> factors, wire::Prepare plan,
             Timeline& timeline, ComputeTurns& turns)
    : services_(services),
      plan_(std::move(plan)),
      factors_(std::move(factors)),
      peers_(services.rpc, {plan_.crew().begin(), plan_.crew().end()}, plan_.self()),
      input_(services, peers_, *factors_, plan_),
      bands_(BandSolver::create(services, peers_, *factors_, plan_)) {
  SavedTiles saved;
  std::vector<lu::TileId> missing = adopt_plan(*factors_, plan_, services);
  trim_warm_memory(*factors_, bands_->memory_needed());
  fetch_handovers(peers_, *factors_, plan_, missing);
  prepared_ = restore_tiles(services, *factors_, plan_, missing, saved);
  if (plan_.wants_scaling() && factors_->scaling)
    prepared_.set_scaling(std::string(encode(*factors_->scaling).view()));
  driver_ = std::make_unique<EngineDriver>(services, peers_, *factors_, plan_, timeline, turns);
  snapshotter_ =
      std::make_unique<Snapshotter>(services, peers_, *factors_, plan_, *driver_, std::move(saved));
  JobLog{plan_.job_id(), epoch()}.detail(
      "Holds {} tiles of {:.1f} MB in all, {} of them to be loaded and {} restored, and reads {} parts of A",
      factors_->shard.tiles.size(), double(factors_->bytes()) / 1e6, prepared_.empty_size(),
      prepared_.restored_size(), plan_.parts_size());
}

Shift::~Shift() {
  const Shield shield;
  ending_ = true;
  driver_->hold(true);
  changed_.notify();
  changed_.wait([this] { return handlers_ == 0; });
  factors_->last_used = now();
  trim_warm_memory(*factors_);
  JobLog{plan_.job_id(), epoch()}.detail(
      "Left the epoch, after {:.3g} Gflop in {:.2f} s, and {:.1f} MB to and from other sites",
      driver_->timed_flops() / 1e9, driver_->timed().count(), double(peers_.wan_bytes()) / 1e6);
}

void Shift::run(const std::function<void()>& handler) {
  ++handlers_;
  const std::shared_ptr<void> leave(nullptr, [this](void*) {
    --handlers_;
    if (ending_) changed_.notify();
  });
  const auto until_fenced = [this] {
    changed_.wait([this] { return ending_; });
    throw Failure(error(Code::fenced, "epoch {} has ended", epoch()));
  };
  race({handler, until_fenced}).value();
}

void Shift::start(const wire::Start& request) {
  drop_given_away(*factors_);
  driver_->start(request.split_products() ? numeric::Multiplication::split : numeric::Multiplication::full);
  // The tiles bear the mark into the jobs that reuse them.
  if (request.has_split_products()) factors_->attempt.set_split_products(request.split_products());
}

wire::Pulse Shift::poll(const wire::Poll& request) {
  snapshotter_->on_poll(request);
  // The coordinator's own worker keeps the job's record fresh.
  const Seconds interval = request.is_local() ? kLeastPollInterval : poll_interval(peers_.size());
  driver_->progress().wait_for(interval, [&] { return driver_->finished() && !request.seen_finished(); });
  // The coordinator then goes on without this worker, as after a crash.
  if (const Status& status = driver_->status(); !status) {
    JobLog{plan_.job_id(), epoch()}.write(spdlog::level::err,
                                          "The epoch cannot go on here: " + status.error().message);
    status.value();
  }

  const lu::Shard& shard = factors_->shard;
  wire::Pulse pulse;
  lu::Growth growth;
  for (const auto& [id, tile] : shard.tiles) {
    growth.include(tile.growth);
    pulse.set_flops(pulse.flops() + shard.layout.flops(id, tile.step));
  }
  *pulse.mutable_growth() = encode(growth);
  *pulse.mutable_later() = winners_since(shard.log, request.known_steps());
  pulse.set_finished(driver_->finished());
  pulse.set_timed_flops(driver_->timed_flops());
  pulse.set_timed_s(driver_->timed().count());
  pulse.set_wan_bytes(peers_.wan_bytes());
  for (const auto& [peer, trouble] : troubles_) {
    if (trouble.last - trouble.first > kTroubleToComplain) pulse.add_unreachable(peer);
  }
  return pulse;
}

lu::Growth Shift::gather(Index slab) {
  driver_->set_window(engine_window(*factors_, services_.directory.self().memory, bands_->memory_needed()));
  return bands_->gather(slab);
}

With<wire::Patch> Shift::patch(const wire::GetPatch& request) {
  // The driver signals only the end of its last tile.
  while (!driver_->progress().wait_for(kPatchInterval, [&] { return bands_->has_patch(request); })) continue;
  return bands_->patch(request);
}

void Shift::on_loss(const Address& address) {
  for (WorkerId peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].address() != address) continue;
    driver_->on_loss(peer);
    const Instant at = services_.runtime.now();
    Trouble& trouble = troubles_.try_emplace(peer, Trouble{at, at}).first->second;
    if (at - trouble.last > kTroubleForgotten) trouble.first = at;
    trouble.last = at;
  }
}

}  // namespace farsolve::solve
