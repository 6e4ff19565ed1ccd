#include "job/worker/low_rank/team_member.hpp"

#include "core/probe.hpp"
#include "numeric/low_rank/signs.hpp"
#include "numeric/low_rank/substitution.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::low_rank::Band;
using numeric::low_rank::Bands;

// The epoch ends when no source is left, so a call that fails is simply made again until then.
constexpr Seconds kRetryInterval{0.2};
constexpr Index kPanelsInFlight = 4;

}  // namespace

TeamMember::TeamMember(const Services& services, Peers& peers, Factors& factors, Timeline& timeline,
                       const wire::StartTeam& plan, std::string job_id, FetchTiles fetch_strip)
    : services_(services),
      peers_(peers),
      factors_(factors),
      timeline_(timeline),
      plan_(plan),
      job_id_(std::move(job_id)),
      team_(decode_team(plan, tiling_.blocks(), peers.size())),
      fetch_strip_(std::move(fetch_strip)) {
  check_holdings();
  for (const wire::GroupMember& peer : peers.all()) worker_slots_.push_back({.site = peer.site()});
  const auto replica_of = [&](Index column) {
    const auto& twins = team_.holders[column];
    const auto place = std::ranges::find(twins, peers.self());
    return column < team_.finished || place == twins.end() ? std::nullopt
                                                           : std::optional(place - twins.begin());
  };
  engine_.keep_only([&](const ColumnState& column) { return replica_of(column.number).has_value(); });
  std::vector<Index> fresh;
  for (Index column = 0; column < tiling_.blocks(); ++column) {
    const auto replica = replica_of(column);
    own_columns_ += replica.has_value();
    if (replica && engine_.take_column(column, *replica)) fresh.push_back(column);
  }
  has_tiles_ = fresh.empty();
  if (!has_tiles_) spawn([this, fresh] { fetch_tiles(fresh); });
  spawn([this] { fetch_multipliers(); });
  for (Index thread = 0; thread < services.directory.self().threads; ++thread) spawn([this] { compute(); });
  const bool will_be_asked = plan.expects_helpers() || peers[peers.self()].site() == plan.home_site();
  for (Index i = 0; i < std::ssize(team_.slabs); ++i) {
    if (holds(team_.slabs[i]) || (will_be_asked && team_.slabs[i].is_with(peers.self()))) begin_filling(i);
  }
}

TeamMember::~TeamMember() = default;

// It may have restarted, or made room for another job, since it said what it had. Others would wait for ever.
void TeamMember::check_holdings() const {
  for (Index i = 0; i < team_.finished; ++i) {
    if (std::ranges::count(team_.holders[i], peers_.self()) > 0 && !factors_.panels.contains(i))
      throw Failure(error(Code::unavailable, "{} has lost its tiles", peers_[peers_.self()].name()));
  }
}

void TeamMember::spawn(std::function<void()> body) {
  scope_.spawn([this, body = std::move(body)] {
    if (const Status status = capture(body); !status && status_) status_ = status;
    changed_.notify();
  });
}

// Without it, this waits until the coordinator has heard and ends the epoch. Polls can be seconds apart.
void TeamMember::await_room(Bytes more) {
  if (factors_.claim_room(more)) return;
  changed_.notify();
  changed_.wait([] { return false; });
}

void TeamMember::fetch_tiles(const std::vector<Index>& columns) {
  // They stay as they came until the last is unpacked.
  const double packed = double(plan_.matrix_bytes()) * double(columns.size()) / double(tiling_.blocks());
  await_room(Bytes(std::clamp(packed * (1 + std::max(32.0 / factors_.attempt.bits(), 1.0)), 0.0, 0x1p60)));
  std::vector<std::vector<Buffer>> tiles(tiling_.blocks());  // by strip
  for_each_index(tiling_.blocks(), tiling_.blocks(), [&](Index strip) {
    tiles[strip] = fetch_strip_(strip, columns);
  }).value();
  for (std::size_t j = 0; j < columns.size(); ++j) {
    std::vector<PackedTiles> column;
    for (const std::vector<Buffer>& strip : tiles) column.emplace_back(strip[j]);
    engine_.supply(columns[j], std::move(column));
  }
  has_tiles_ = true;
}

void TeamMember::fetch_multipliers() {
  for (std::optional<Index> step;;) {
    changed_.wait([&] { return step || (step = engine_.next_wanted()); });
    spawn([this, step = *std::exchange(step, std::nullopt)] {
      if (will_have_panel(step) && step < team_.finished) {
        changed_.wait([&] { return factors_.panels.contains(step); });
        return engine_.receive(factors_.panels.at(step).lower);
      }
      const std::vector<Source> sources = sources_of_multipliers(team_, step, peers_.self());
      for (Index next = 0; next < engine_.bands().count(step);) {
        for (const Band& band : engine_.bands().split(step, next, PackedTiles(fetch(step, next, sources))))
          engine_.receive(band), ++next;
        changed_.notify();
      }
    });
  }
}

void TeamMember::compute() {
  for (;;) {
    std::optional<Task> task;
    // Between two tasks the columns are at rest, so the next epoch can go on from there.
    throw_if_cancelled();
    await_room();
    while (!(task = engine_.next_task(factor_below_)))
      changed_.wait([first = true]() mutable { return !std::exchange(first, false); });
    const Shield shield;
    const Instant began = now();
    const double start_s = timeline_.clock_s();
    const Status worked = capture([&] { offload(Lane::compute, task->work); });
    computed_ += now() - began;
    timeline_.add(wire::Span::COMPUTE, task->name, task->step, start_s);
    if (auto panel = task->done()) {
      reports_.push_back(report_of(tiling_, *panel));
      keep(std::move(*panel));
    }
    worked.value();
    changed_.notify();
  }
}

void TeamMember::keep(Panel panel) {
  const Index step = panel.step();
  factors_.panels.emplace(step, std::move(panel));
  changed_.notify();
}

void TeamMember::begin_filling(Index number) {
  if (!filling_.insert(number).second) return;
  spawn([this, &slab = team_.slabs[number]] {
    for_each_index(slab.end - slab.first, kPanelsInFlight, [&](Index i) {
      if (!factors_.panels.contains(slab.first + i)) await_room();
      keep(get_panel(slab.first + i));
    }).value();
  });
}

void TeamMember::await_own_panels(Seconds longest) {
  if (longest > Seconds(0))
    changed_.wait_for(longest, [this] { return std::ssize(reports_) == own_columns_; });
}

Panel TeamMember::get_panel(Index step) {
  validate(is_below(step, tiling_.blocks()), "a panel is in the matrix");
  const bool own = std::ranges::count(team_.holders[step], peers_.self()) > 0;
  const auto sources = sources_of_panel(team_, worker_slots_, step, peers_.self());
  std::optional<Buffer> bytes;
  const auto await_own = [&] { changed_.wait([&] { return factors_.panels.contains(step); }); };
  own ? await_own()
      : race({await_own,
              [&] { bytes = sources.empty() ? restore(step) : fetch(step, std::nullopt, sources); }})
            .value();
  if (!bytes) return await_own(), factors_.panels.at(step);
  std::optional<Panel> panel;
  offload(Lane::io, [&] { panel = Panel::decode(tiling_, *bytes); });
  validate(panel->step() == step, "a source sends the step that was asked for");
  return std::move(*panel);
}

Buffer TeamMember::fetch(Index step, std::optional<Index> band, const std::vector<Source>& sources) {
  wire::GetPanel request;
  request.set_epoch(plan_.epoch());
  request.set_step(step);
  request.set_whole(!band);
  request.set_band(band.value_or(0));
  for (;; sleep_for(kRetryInterval)) {
    const Result<Buffer> bytes = fetcher_.fetch(request, sources);
    if (!bytes) continue;
    timeline_.count_transfer(0, bytes->size());
    return bytes.value();
  }
}

std::optional<Buffer> TeamMember::restore(Index step) {
  validate(step < plan_.checkpoint_size(), "a panel that nobody has is in the checkpoint");
  for (;; sleep_for(kRetryInterval)) {
    const auto bytes = services_.store.get_blob(plan_.checkpoint(step));
    if (bytes) return probe("low_rank.restored_panel"), bytes.value();
    if (bytes.error().code == Code::unavailable) continue;
    checkpoint_lost_ = true;
    return std::nullopt;
  }
}

bool TeamMember::holds(const Slab& slab) const { return std::ranges::count(slab.holders, peers_.self()) > 0; }

bool TeamMember::will_have_panel(Index step) const {
  return holds(team_.slab_of(step)) || std::ranges::count(team_.holders[step], peers_.self()) > 0;
}

With<wire::PanelSize> TeamMember::serve(const wire::GetPanel& request) {
  const Index step = request.step();
  validate(is_below(step, tiling_.blocks()) && is_below(request.band(), engine_.bands().count(step)),
           "a panel is in the matrix");
  const auto relayed = [&] { return !request.whole() && !engine_.bands_of(step, request.band()).empty(); };
  changed_.wait([&] {
    const bool expected = will_have_panel(step) || (!request.whole() && engine_.will_have_multipliers(step));
    return relayed() || factors_.panels.contains(step) || !expected;
  });
  if (!relayed() && !factors_.panels.contains(step))
    throw Failure(error(Code::not_found, "{} does not keep step {}", peers_[peers_.self()].name(), step));

  With<wire::PanelSize> reply;
  if (request.whole()) {
    const Panel panel = factors_.panels.at(step);
    reply.message.set_size(panel.size());
    if (!request.only_size()) offload(Lane::io, [&] { reply.payload = panel.encode(); });
  } else if (request.only_size() && relayed()) {
    for (const Band& band : engine_.bands_of(step, request.band()))
      reply.message.set_size(reply.message.size() + band.bytes().size());
  } else if (request.only_size()) {
    reply.message.set_size(factors_.panels.at(step).lower.bytes().size());
  } else {
    // All that it has, so that a holder that is behind, or far away, catches up in one round trip.
    reply.payload = relayed()
                        ? Bands::tiles_of(engine_.bands_of(step, request.band())).bytes()
                        : engine_.bands().rest_of(factors_.panels.at(step).lower, request.band()).bytes();
    reply.message.set_size(reply.payload.size());
  }
  timeline_.count_transfer(reply.payload.size(), 0);
  return reply;
}

const Slab& TeamMember::await_slab(Index number, PanelDigest expected) {
  validate(is_below(number, std::ssize(team_.slabs)) && team_.slabs[number].is_with(peers_.self()),
           "a sweep goes to the slab's holder");
  const Slab& slab = team_.slabs[number];
  begin_filling(number);
  // Each digest covers the one before it, so the last vouches for the whole slab.
  for (Index step = slab.end - 1; step >= slab.first; --step) {
    changed_.wait([&] { return factors_.panels.contains(step); });
    const PanelId id = PanelId::of(factors_.panels.at(step).lower);
    if (id.digest != std::exchange(expected, id.previous))
      throw Failure(
          error(Code::conflict, "{} has other pivots for step {}", peers_[peers_.self()].name(), step));
  }
  return slab;
}

bool TeamMember::is_negative(const wire::GetSign& request) {
  validate(factors_.attempt.dtype() == pb::FLOAT64, "only real factors have a sign");
  const Slab& slab = await_slab(request.number(), request.digest());
  bool negative = false;
  for (Index step = slab.first; step < slab.end; ++step) {
    const Panel panel = factors_.panels.at(step);
    offload(Lane::compute, [&] { negative ^= numeric::low_rank::is_negative(panel); });
  }
  return negative;
}

Buffer TeamMember::sweep(const wire::SweepSlab& request, const Buffer& payload) {
  validate(request.rhs_count() > 0, "a sweep has right-hand sides");
  const Slab& slab = await_slab(request.slab(), request.digest());
  return with_scalar(factors_.attempt, [&]<class T>(T) { return sweep<T>(slab, request, payload); });
}

template <numeric::Scalar T>
Buffer TeamMember::sweep(const Slab& slab, const wire::SweepSlab& request, const Buffer& payload) {
  const Positions positions = positions_for(tiling_, slab, request);
  const numeric::Op op = request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain;
  const auto y = numeric::Matrix<T>::copy_of(
      numeric::Matrix<T>(payload, positions.end - positions.first, request.rhs_count()));
  std::vector<const Panel*> panels;
  for (Index step = slab.first; step < slab.end; ++step) panels.push_back(&factors_.panels.at(step));
  // In one turn, since a whole refinement waits for it.
  offload(Lane::step, [&] {
    for (auto panel = panels.begin(); request.forward() && panel != panels.end(); ++panel)
      substitute<T>(tiling_, **panel, op, Sweep::forward, y, positions.first);
    for (auto panel = panels.rbegin(); request.backward() && panel != panels.rend(); ++panel)
      substitute<T>(tiling_, **panel, op, Sweep::backward, y, positions.first);
  });
  return y.buffer();
}

void TeamMember::report(const wire::Poll& request, Seconds interval, wire::PollReply& poll_reply) {
  const Index limit =
      std::min(request.has_factor_below() ? request.factor_below() : tiling_.blocks(), held_step(job_id_));
  if (std::exchange(factor_below_, limit) != limit) changed_.notify();
  fetcher_.avoid({request.lost().begin(), request.lost().end()});
  const Index known = std::clamp<Index>(request.known_panels(), 0, std::ssize(reports_));
  // The coordinator waits for the last panels, and for all before them.
  changed_.wait_for(interval, [&] {
    return !status_ || (!told_of_shortage_ && factors_.shortage != Factors::Shortage::none) ||
           (known < std::ssize(reports_) && engine_.columns().empty());
  });
  status_.value();
  told_of_shortage_ = factors_.shortage != Factors::Shortage::none;
  for (const wire::PanelReport& report : std::span(reports_).subspan(known))
    *poll_reply.add_panels() = report;
  if (const auto step = engine_.disagreement()) poll_reply.set_disagreement_at(*step);
  poll_reply.set_has_tiles(has_tiles_);
  poll_reply.set_checkpoint_lost(checkpoint_lost_);
  poll_reply.set_timed_s(computed_.count());
}

void TeamMember::keep_only_slabs() {
  scope_.cancel();
  scope_.join();
  engine_.keep_only([](const ColumnState&) { return false; });
  std::erase_if(factors_.panels,
                [this](const auto& entry) { return !team_.slab_of(entry.first).is_with(peers_.self()); });
}

}  // namespace farsolve::job::low_rank
