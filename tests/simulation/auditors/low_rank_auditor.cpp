#include "tests/simulation/auditors/low_rank_auditor.hpp"

#include "control/etcd/keys.hpp"
#include "numeric/low_rank/substitution.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {
namespace {

namespace wire = job::wire;
using namespace job::low_rank;

template <numeric::Scalar T>
Buffer sweep(const Tiling& tiling, const std::vector<const Panel*>& slab,
             const With<wire::SweepSlab>& asked) {
  const wire::SweepSlab& request = asked.message;
  const Positions positions = positions_for(tiling, {slab.front()->step(), slab.back()->step() + 1}, request);
  const auto y = numeric::Matrix<T>::copy_of(
      numeric::Matrix<T>(asked.payload, positions.end - positions.first, request.rhs_count()));
  const numeric::Op op = request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain;
  for (auto panel = slab.begin(); request.forward() && panel != slab.end(); ++panel)
    substitute<T>(tiling, **panel, op, Sweep::forward, y, positions.first);
  for (auto panel = slab.rbegin(); request.backward() && panel != slab.rend(); ++panel)
    substitute<T>(tiling, **panel, op, Sweep::backward, y, positions.first);
  return y.buffer();
}

}  // namespace

void LowRankAuditor::on_record(const pb::Job& job, const System& system, const codec::Cut* cut,
                               std::span<const control::Entry> log) {
  const pb::Attempt& attempt = *job.attempts().rbegin();
  epochs_[job.epoch()] =
      &attempts_.try_emplace(attempt.factors(), Attempt{system, attempt, cut}).first->second;
  const std::vector<PanelDigest> chain = chain_in(job, log);
  const Index steps = std::max<Index>(0, std::ssize(chain) - 1);
  expect(job.progress().checkpoint_step() == steps, "{} reports checkpoint {}, and its log has {} panels",
         job.id(), job.progress().checkpoint_step(), steps);

  Checkpoint& earlier = checkpoints_[{job.id(), attempt.factors(), job.attempts_size()}];
  expect(std::ranges::mismatch(earlier.chain, chain).in1 == earlier.chain.end(),
         "the checkpoint of {} in epoch {} does not extend the one before", job.id(), job.epoch());
  if (std::ssize(earlier.chain) > 1 && job.recoveries_size() > earlier.recoveries) {
    expect(job.recoveries().rbegin()->resumed_from_step() >= std::ssize(earlier.chain) - 1,
           "{} resumed before its checkpoint", job.id());
    probe("audit.resumed_from_low_rank_checkpoint");
  }
  earlier = {chain, job.recoveries_size()};
  if (steps > 0) check_one_history(job.epoch(), chain.back(), "the checkpoint");
}

void LowRankAuditor::forget_job_table() { checkpoints_.clear(), relied_on_.clear(); }

std::vector<PanelDigest> LowRankAuditor::chain_in(const pb::Job& job, std::span<const control::Entry> log) {
  std::vector<PanelDigest> chain;
  for (const control::Entry& stored : log) {
    const auto entry = control::decode<wire::LowRankEntry>(stored);
    expect(!entry.has_analysis() || chain.empty(), "the log of {} has two analyses", job.id());
    if (entry.has_links()) factoring_roots_.insert(job.epoch());
    if (entry.has_analysis())
      chain.push_back(entry.has_links() ? *entry.link_digests().rbegin() : entry.origin());
    for (const wire::SavedPanel& panel : entry.panels()) {
      const PanelId id = id_of(panel.report());
      expect(id.step == std::ssize(chain) - 1 && id.previous == chain.back(),
             "the log of {} is not one chain at step {}", job.id(), id.step);
      epochs_.at(job.epoch())->sealed.note_panel(id);
      if (!is_excused(job.epoch())) replay_of(job.epoch()).check(id, "the checkpoint");
      chain.push_back(id.digest);
    }
  }
  return chain;
}

LowRankReplay& LowRankAuditor::replay_of(Epoch epoch, bool rounds) {
  expect(epochs_.contains(epoch), "epoch {} has panels, and is in no job's record", epoch);
  Attempt& attempt = *epochs_.at(epoch);
  std::optional<LowRankReplay>& replay = rounds ? attempt.with_rounds : attempt.replay;
  if (!replay) replay.emplace(attempt.system, attempt.record, rounds, attempt.cut);
  return *replay;
}

// Twins may part, but all that an epoch saves or solves with lies on one chain.
void LowRankAuditor::check_one_history(Epoch epoch, PanelDigest digest, std::string_view whose) {
  if (is_excused(epoch) || (factoring_roots_.contains(epoch) && epochs_.at(epoch)->has_altered_band))
    epochs_.at(epoch)->sealed.check_relied_on(epoch, digest, whose);
  if (is_excused(epoch) || !relied_on_[epoch].insert(digest).second) return;
  for (const PanelDigest other : relied_on_[epoch])
    expect(!replay_of(epoch).conflict(digest, other), "epoch {} has two histories: see {}", epoch, whose);
}

void LowRankAuditor::follow_rounds(const Event& event) {
  const auto is_judged = [this](Epoch epoch) { return !epochs_.at(epoch)->rounds_excused; };
  if (const auto start = message_in<wire::StartRounds>(event)) running_rounds_.insert(start->epoch());
  if (const auto team = message_in<wire::StartTeam>(event)) {
    if (team->shelves().empty())
      factoring_roots_.erase(team->epoch());
    else
      factoring_roots_.insert(team->epoch());
  }
  if (const auto added = message_in<wire::AddLink>(event)) {
    const Epoch epoch = added->epoch();
    const Buffer& link = event.packet->payload;
    epochs_.at(epoch)->sealed.add_link(epoch, replay_of(epoch, false).tiling(), added->number(), link);
    if (is_judged(epoch)) replay_of(epoch, true).check_link(added->number(), link, event.from);
  }
  if (const auto asked = result_calls_.answered_by(event); asked && !asked->message.only_wait()) {
    const Epoch epoch = asked->message.epoch();
    epochs_.at(epoch)->rounds_excused |= event.packet_was_altered;
    epochs_.at(epoch)->sealed.note_results(need_in(asked->message), event.packet->payload, event.from);
    if (is_judged(epoch))
      replay_of(epoch, true)
          .rounds()
          .check_results(need_in(asked->message), event.packet->payload, event.from);
  }
  if (const auto asked = group_sweeps_.answered_by(event)) {
    const Epoch epoch = asked->message.epoch();
    const Attempt& attempt = *epochs_.at(epoch);
    is_judged(epoch)
        ? replay_of(epoch, true).rounds().check_sweep(*asked, event.packet->payload, event.from)
        : attempt.sealed.check_sweep(attempt.record.dtype(), *asked, event.packet->payload, event.from);
  }
}

void LowRankAuditor::on_event(const Event& event) {
  follow_rounds(event);
  if (const auto asked = tile_calls_.answered_by(event); asked && event.packet_was_altered) {
    epochs_.at(asked->message.epoch())->rounds_excused |= running_rounds_.contains(asked->message.epoch());
    replay_of(asked->message.epoch(), false).excuse(asked->message.columns(0));
  }
  if (const auto asked = panel_calls_.answered_by(event); asked && !asked->message.only_size())
    check_panel(event, asked->message);
  if (const auto asked = polls_.answered_by(event)) {
    const Epoch epoch = asked->message.epoch();
    const auto poll_reply = body_of<wire::PollReply>(event);
    for (const wire::PanelReport& report : poll_reply.panels()) {
      if (!is_excused(epoch)) replay_of(epoch).check(id_of(report), event.from);
      epochs_.at(epoch)->sealed.note_panel(id_of(report));
    }
  }
  if (const auto request = message_in<wire::SweepSlab>(event)) {
    slab_ends_[{request->epoch(), request->slab()}] = request->digest();
    check_one_history(request->epoch(), request->digest(), "a sweep");
  }
  if (const auto asked = sweeps_.answered_by(event)) check_sweep(event, *asked);
}

void LowRankAuditor::check_panel(const Event& reply, const wire::GetPanel& request) {
  if (is_excused(request.epoch())) return;
  LowRankReplay& replay = replay_of(request.epoch());
  const Buffer& bytes = reply.packet->payload;
  if (request.whole()) {
    const Panel panel = Panel::decode(replay.tiling(), bytes);
    reply.packet_was_altered ? replay.admit(panel) : replay.check(panel, reply.from);
  } else if (replay.bands().count(request.step()) > 1) {
    // A band is judged by the panels that are made of it. With which others an altered one is joined is not
    // known, so its step may have any digest. A panel that names a known history must still follow from that.
    if (reply.packet_was_altered) {
      replay.excuse(request.step());
      epochs_.at(request.epoch())->has_altered_band = true;
      probe("audit.altered_band");
    }
    probe("audit.band");
  } else {
    const Multipliers multipliers(replay.tiling(), bytes);
    reply.packet_was_altered ? replay.admit(multipliers) : replay.check(multipliers, reply.from);
  }
}

// Whichever twin answers, it has used the panels of the history that it was asked for, to the bit.
void LowRankAuditor::check_sweep(const Event& reply, const With<wire::SweepSlab>& asked) {
  const wire::SweepSlab& request = asked.message;
  if (is_excused(request.epoch())) return;
  const LowRankReplay& replay = replay_of(request.epoch());
  const auto slab = replay.between(slab_ends_[{request.epoch(), request.slab() - 1}], request.digest());
  if (slab.empty()) return probe("audit.sweep_not_judged");
  const Buffer expected = job::with_scalar(epochs_.at(request.epoch())->record, [&]<class T>(T) {
    return sweep<T>(replay.tiling(), slab, asked);
  });
  expect(reply.packet->payload.view() == expected.view(),
         "{} swept slab {} with other panels than those of epoch {}", reply.from, request.slab(),
         request.epoch());
  probe(request.slab() > 0 ? "audit.sweep_of_later_slab" : "audit.sweep");
}

}  // namespace farsolve::simulation
