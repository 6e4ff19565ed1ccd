#include "job/worker/dense/engine_driver.hpp"

#include "core/probe.hpp"
#include "job/protocol/hold_points.hpp"

namespace farsolve::job {
namespace {

// A task that took this long was paused, which says nothing about the worker's pace.
constexpr Seconds kPause{1};

constexpr Seconds kRetryInterval{0.25};
// Losses are normally reported by the network. This many silent intervals count as one all the same.
constexpr Index kSilentIntervals = 24;

const lu::Arithmetic& arithmetic_of(const Factors& factors) {
  return *with_scalar(factors.attempt, [](auto scalar) { return &lu::Arithmetic::of<decltype(scalar)>(); });
}

void encode(const lu::PieceId& id, wire::PieceName* name) {
  name->set_kind(int(id.kind));
  name->set_step(id.step);
  name->set_source(id.source);
  name->set_column(id.column);
}

lu::PieceId decode(const wire::PieceName& name) {
  return {lu::Kind(name.kind()), name.step(), name.source(), name.column()};
}

}  // namespace

EngineDriver::EngineDriver(const Services& services, Peers& peers, Factors& factors,
                           const wire::Prepare& plan, Timeline& timeline, ThreadScheduler& turns)
    : runtime_(services.runtime),
      peers_(peers),
      timeline_(timeline),
      job_id_(plan.job_id()),
      log_(factors.shard.log),
      epoch_(plan.epoch()),
      engine_(factors.shard, decode_placement(plan), peers.self(), arithmetic_of(factors),
              engine_window(factors, services.directory.self().memory)),
      claim_(turns, plan.seniority(), [this] { return launch_task(); }),
      scope_(services.runtime) {
  if (services.settings.lend_tiles == 0) engine_.forbid_steals();
}

EngineDriver::~EngineDriver() {
  const Shield shield;
  stopping_ = true;
  // It does not wait for its turn, so that another job cannot hold up a fence.
  progress_.wait([this] {
    while (launch_task()) claim_.took_thread();
    return running_ == 0 && !turn_posted_;
  });
}

void EngineDriver::start(numeric::Multiplication how) {
  if (std::exchange(started_, true)) return;
  engine_.set_multiplication(how);
  scope_.spawn([this] { repeat_lost_wants(); });
  wake();
}

void EngineDriver::on_wants(const wire::Wants& wants) {
  for (const auto& name : wants.pieces()) engine_.on_want(decode(name), wants.by());
  if (wants.ask_again()) engine_.ask_again(wants.by());
  wake();
}

void EngineDriver::on_piece(const wire::Piece& piece, const Buffer& bytes) {
  ++pieces_received_;
  timeline_.count_transfer(0, bytes.size());
  engine_.on_piece(decode(piece.name()), bytes);
  wake();
}

void EngineDriver::on_loss(WorkerId peer) { lossy_peers_.insert(peer); }

void EngineDriver::hold(bool held) {
  held_ = held;
  wake();
}

// Posted, so that one turn serves all the messages that arrived together.
void EngineDriver::wake() {
  if (!started_ || stopping_ || std::exchange(turn_posted_, true)) return;
  runtime_.post([this] {
    turn_posted_ = false;
    turn();
  });
}

void EngineDriver::turn() {
  if (!stopping_) send(engine_.advance());
  claim_.offer_threads();
  if (stopping_ || engine_.finished()) progress_.notify();
}

void EngineDriver::send(const lu::Outbox& outbox) {
  for (const auto& [to, pieces] : outbox.wants) {
    wire::Wants wants = new_wants();
    for (const lu::PieceId& id : pieces) encode(id, wants.add_pieces());
    peers_.tell(to, wants, {}, Priority::urgent);
  }
  wire::Piece piece;
  piece.set_epoch(epoch_);
  for (const auto& [to, id, bytes] : outbox.deliveries) {
    encode(id, piece.mutable_name());
    timeline_.count_transfer(bytes.size(), 0);
    peers_.tell(to, piece, bytes, engine_.urgent(id) ? Priority::urgent : Priority::bulk);
  }
}

bool EngineDriver::launch_task() {
  if (!started_) return false;
  const bool only_started = stopping_ || held_ || log_.steps() >= held_step(job_id_);
  auto task = only_started ? engine_.next_started_task() : engine_.next_task();
  if (!task) return false;
  ++running_;
  runtime_.offload(Lane::compute, task->work,
                   [this, task = *task, start_s = timeline_.clock_s(), began = runtime_.now()] {
                     timeline_.add(wire::Span::COMPUTE, task.name, task.step, start_s);
                     const Seconds took = runtime_.now() - began;
                     if (task.flops > 0 && took < kPause) {
                       timed_flops_ += task.flops;
                       timed_ += took;
                     }
                     task.done();
                     --running_;
                     claim_.give_back_thread(took);
                     turn();
                   });
  return true;
}

void EngineDriver::repeat_lost_wants() {
  for (Index silent = 0;;) {
    const Index received = pieces_received_;
    sleep_for(kRetryInterval);
    for (const WorkerId peer : std::exchange(lossy_peers_, {})) {
      probe("solve.asked_again_after_loss");
      wire::Wants nudge = new_wants();
      nudge.set_ask_again(true);
      peers_.tell(peer, nudge, {}, Priority::urgent);
      engine_.ask_again(peer);
    }
    silent = received == pieces_received_ && running_ == 0 && !engine_.finished() ? silent + 1 : 0;
    if (silent > 0 && silent % kSilentIntervals == 0) engine_.ask_again(std::nullopt);
    wake();
  }
}

wire::Wants EngineDriver::new_wants() const {
  wire::Wants wants;
  wants.set_epoch(epoch_);
  wants.set_by(peers_.self());
  return wants;
}

}  // namespace farsolve::job
