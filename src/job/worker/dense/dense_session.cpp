#include "job/worker/dense/dense_session.hpp"

#include "job/worker/dense/tile_migration.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kPatchInterval{0.1};

}  // namespace

DenseSession::DenseSession(const Services& services, std::shared_ptr<Factors> factors, wire::Prepare plan,
                           Timeline& timeline, ThreadScheduler& turns)
    : EpochSession(
          services, {plan.job_id(), plan.epoch()},
          {services.rpc, {plan.worker_group().begin(), plan.worker_group().end()}, plan.self()}, *factors,
          {plan.matrix_bucket(), plan.layout().n(), plan.layout().rows_per_part(), plan.attempt().dtype()},
          plan.source(), decode(plan.parts())),
      plan_(std::move(plan)),
      factors_(std::move(factors)),
      loader_(services, peers_, input().rows(), *factors_, plan_),
      bands_(BandSolver::create(services, peers_, *factors_, plan_)) {
  SavedTiles saved;
  std::vector<lu::TileId> missing = adopt_plan(*factors_, plan_, services);
  trim_warm_memory(*factors_, bands_->memory_needed());
  fetch_migrations(peers_, *factors_, plan_, missing);
  prepared_ = restore_tiles(services, *factors_, plan_, missing, saved);
  if (plan_.wants_scaling() && factors_->scaling)
    prepared_.set_scaling(std::string(encode(*factors_->scaling).view()));
  driver_ = std::make_unique<EngineDriver>(services, peers_, *factors_, plan_, timeline, turns);
  snapshotter_ =
      std::make_unique<Snapshotter>(services, peers_, *factors_, plan_, *driver_, std::move(saved));
  log_.detail(
      "Holds {} tiles of {:.1f} MB in all, {} of them to be loaded and {} restored, and reads {} parts of A",
      factors_->shard.tiles.size(), double(factors_->bytes()) / 1e6, prepared_.empty_size(),
      prepared_.restored_size(), plan_.parts_size());
}

DenseSession::~DenseSession() {
  driver_->hold(true);
  end_requests();
  trim_warm_memory(*factors_);
  log_.detail("Left the epoch, after {:.3g} Gflop in {:.2f} s, and {:.1f} MB to and from other sites",
              driver_->timed_flops() / 1e9, driver_->timed().count(), double(peers_.wan_bytes()) / 1e6);
}

void DenseSession::start(const wire::Start& request) {
  drop_given_away(*factors_);
  driver_->start(request.split_products() ? numeric::Multiplication::split : numeric::Multiplication::full);
  // The tiles bear the mark into the jobs that reuse them.
  if (request.has_split_products()) factors_->attempt.set_split_products(request.split_products());
}

With<wire::InputRead> DenseSession::load(const wire::InputPass& request, const Buffer& payload) {
  return loader_.load(request, payload);
}

wire::PollReply DenseSession::report(const wire::Poll& request, Seconds interval) {
  snapshotter_->on_poll(request);
  driver_->progress().wait_for(interval, [&] { return driver_->finished() && !request.seen_finished(); });
  driver_->status().value();

  const lu::Shard& shard = factors_->shard;
  wire::PollReply poll_reply;
  lu::Growth growth;
  for (const auto& [id, tile] : shard.tiles) {
    growth.include(tile.growth);
    poll_reply.set_flops(poll_reply.flops() + shard.layout.flops(id, tile.step));
  }
  *poll_reply.mutable_growth() = encode(growth);
  *poll_reply.mutable_later() = winners_since(shard.log, request.known_steps());
  poll_reply.set_finished(driver_->finished());
  poll_reply.set_timed_flops(driver_->timed_flops());
  poll_reply.set_timed_s(driver_->timed().count());
  return poll_reply;
}

lu::Growth DenseSession::gather(Index slab) {
  driver_->set_window(engine_window(*factors_, services_.directory.self().memory, bands_->memory_needed()));
  return bands_->gather(slab);
}

With<wire::Patch> DenseSession::patch(const wire::GetPatch& request) {
  // The driver signals only the end of its last tile.
  while (!driver_->progress().wait_for(kPatchInterval, [&] { return bands_->has_patch(request); })) continue;
  return bands_->patch(request);
}

void DenseSession::on_loss(WorkerId peer) { driver_->on_loss(peer); }

}  // namespace farsolve::job
