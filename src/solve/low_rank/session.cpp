#include "solve/low_rank/session.hpp"

#include "core/probe.hpp"

namespace farsolve::solve::low_rank {

Session::Session(const Services& services, std::shared_ptr<Factors> factors, const wire::PrepareLowRank& plan,
                 Timeline& timeline)
    : EpochSession(services, {plan.job_id(), plan.epoch()},
                   {services.rpc, {plan.crew().begin(), plan.crew().end()}, plan.self()}, *factors,
                   {plan.matrix_bucket(), plan.n(), plan.rows_per_part(), plan.attempt().dtype()},
                   decode(plan.parts())),
      job_id_(plan.job_id()),
      factors_(std::move(factors)),
      timeline_(timeline),
      compressor_(services, peers_, plan.epoch(), input().rows(), *factors_) {
  demand(is_below(plan.self(), plan.crew_size()), "a worker is in its own crew");
  demand(plan.attempt().bits() == 16 || plan.attempt().bits() == 32, "numbers are packed in 16 or 32 bits");
  demand(is_below(plan.attempt().samples(), kSketchSamples + 1), "a sketch has few samples");
  demand(!factors_->analysis || factors_->tiling().n() == plan.n(), "an attempt keeps its matrix");
  factors_->keep_to(History(plan.origin(), {plan.history().data(), std::size_t(plan.history_size())}));
}

Session::~Session() {
  end_requests();
  if (!solved_ || !member_) return;
  const Shield shield;
  member_->keep_only_slabs();
  factors_->strips.clear();
  factors_->solved = true;
}

void Session::start(const wire::StartTeam& plan) {
  demand(!member_, "a team starts once in an epoch");
  factors_->attempt.set_compressed_bytes(plan.compressed_bytes());
  factors_->expected_bytes = 0;
  factors_->gathering.clear();
  member_.emplace(services_, peers_, *factors_, timeline_, plan);
  started_.notify();
}

TeamMember& Session::member() {
  started_.wait([this] { return member_.has_value(); });
  return *member_;
}

wire::SavedPanel Session::save(Index step) {
  const Panel panel = member().get_panel(step);
  Buffer bytes;
  offload(Lane::io, [&] { bytes = panel.encode(); });
  wire::SavedPanel saved;
  *saved.mutable_report() = report_of(factors_->tiling(), panel);
  *saved.mutable_blob() = save_blob(services_.store, job_id_, bytes, peers_);
  probe("low_rank.saved_panel");
  return saved;
}

With<wire::InputRead> Session::load(const wire::InputPass& request, const Buffer&) {
  demand(request.task() == wire::InputPass::SURVEY_TWICE, "a pass fits the attempt's method");
  return {{}, compressor_.survey()};
}

wire::Compressed Session::compress(const wire::Compress& request, const Buffer& payload) {
  if (request.shared().size() > 0) compressor_.adopt(input().broadcast().receive(request.shared(), payload));
  return compressor_.compress(request);
}

wire::Pulse Session::report(const wire::Poll& request, Seconds interval) {
  wire::Pulse pulse;
  // A large crew is polled seconds apart, and a short factorisation would end within that.
  const Instant due = now() + interval;
  if (started_.wait_for(interval, [this] { return member_.has_value(); }))
    member_->report(request, std::max<Seconds>(due - now(), {}), pulse);
  return pulse;
}

pb::Blob save_blob(store::Store& store, const std::string& job_id, const Buffer& bytes, Peers& peers) {
  pb::Blob blob;
  Bytes wan_bytes = 0;
  store
      .for_whole_cluster(
          [&] { blob = store.put_blob(bucket_name("panel", job_id), bytes, &wan_bytes).value(); })
      .value();
  peers.count_wan_bytes(wan_bytes);
  return blob;
}

}  // namespace farsolve::solve::low_rank
