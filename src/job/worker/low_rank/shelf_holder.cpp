#include "job/worker/low_rank/shelf_holder.hpp"

#include "core/probe.hpp"
#include "job/worker/low_rank/short_work.hpp"
#include "lu/skeleton/packed_rows.hpp"
#include "numeric/low_rank/signs.hpp"

namespace farsolve::job::low_rank {
namespace {

using lu::skeleton::kEagerHolders;

constexpr Index kGroupsInFlight = 4;

}  // namespace

ShelfHolder::ShelfHolder(const Services& services, Peers& peers, Factors& factors, TaskHost& host,
                         Holders holders, bool expects_helpers)
    : services_(services), peers_(peers), factors_(factors), host_(host), holders_(std::move(holders)) {
  validate(holders_.size() == shelves_.size(), "a team has every shelf");
  for (Index shelf = 0; shelf < std::ssize(shelves_); ++shelf) {
    const auto place = std::ranges::find(holders_[shelf], peers.self());
    if (place != holders_[shelf].end() && (expects_helpers || peers.is_near(holders_[shelf][0]) ||
                                           place - holders_[shelf].begin() < kEagerHolders))
      begin_filling(shelf);
  }
}

void ShelfHolder::begin_filling(Index shelf) {
  if (!begun_.insert(shelf).second) return;
  unfilled_.insert(shelf);
  scope_.spawn([this, shelf] {
    if (const Status status = capture([&] { fill(shelf); }); !status && status_) status_ = status;
    changed_.notify();
  });
}

void ShelfHolder::fill(Index shelf) {
  const Plan& plan = host_.plan();
  // The one before it at this site, so that a shelf comes to a site only once.
  std::optional<WorkerId> partner;
  for (const WorkerId holder : holders_[shelf]) {
    if (holder == peers_.self()) break;
    if (peers_.is_near(holder)) partner = holder;
  }
  for_each_index(std::ssize(shelves_[shelf]), kGroupsInFlight, [&](Index i) {
    const Index number = shelves_[shelf][i];
    const GroupId id = plan.group_at(number);
    const Bytes more = factors_.rounds->has(factors_of(id)) ? 0 : plan.seals()[number].size;
    // The coordinator hears of it, and ends the epoch.
    const auto room = more > 0 ? factors_.claim_room(more) : nullptr;
    if (more > 0 && !room) changed_.wait([] { return false; });
    const Level& level = plan.level(id.level);
    lu::skeleton::GroupFactors factors(
        level, host_.obtain_factors(number, holders_[shelf], partner)[lu::skeleton::kFactors]);
    validate(factors.group() == id.group, "a source sends the group that was asked for");
    groups_.emplace(number, Group{factors, lu::skeleton::Footprint::of(level, factors)});
  }).value();
  unfilled_.erase(shelf);
}

void ShelfHolder::await_filling(Seconds longest) {
  if (longest > Seconds(0)) changed_.wait_for(longest, [this] { return unfilled_.empty(); });
}

std::vector<const ShelfHolder::Group*> ShelfHolder::await_groups(const wire::SweepGroups& request) {
  const Index shelf = request.shelf();
  validate(is_below(shelf, std::ssize(shelves_)) && std::ranges::count(holders_[shelf], peers_.self()) > 0,
           "a sweep goes to the shelf's holder");
  if (request.digest() != host_.plan().digest())
    throw Failure(error(Code::conflict, "{} has other skeletons", peers_[peers_.self()].name()));
  if (!begun_.contains(shelf)) probe("rounds.filled_shelf_when_asked");
  begin_filling(shelf);
  changed_.wait([&] { return !unfilled_.contains(shelf); });
  std::vector<const Group*> groups;
  for (const Index number : request.groups()) {
    validate(groups_.contains(number), "a group is on its shelf");
    groups.push_back(&groups_.at(number));
  }
  return groups;
}

Buffer ShelfHolder::footprints(const wire::SweepGroups& request) {
  std::vector<Buffer> encoded;
  for (const Group* group : await_groups(request)) encoded.push_back(group->footprint.encode());
  return join_buffers(encoded);
}

Buffer ShelfHolder::sweep(const wire::SweepGroups& request, const Buffer& rows) {
  const std::vector<const Group*> groups = await_groups(request);
  validate(request.rhs_count() > 0 && !groups.empty(), "a sweep has groups and right-hand sides");
  return with_scalar(factors_.attempt, [&]<class T>(T) { return sweep<T>(groups, request, rows); });
}

template <numeric::Scalar T>
Buffer ShelfHolder::sweep(const std::vector<const Group*>& groups, const wire::SweepGroups& request,
                          const Buffer& rows) {
  const Sweep sweep = request.forward() ? Sweep::forward : Sweep::backward;
  const numeric::Op op = request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain;
  std::vector<Index> sent_starts{0}, back_starts{0};
  for (const Group* group : groups) {
    sent_starts.push_back(sent_starts.back() + group->footprint.rows(lu::skeleton::sends_halo(sweep)));
    back_starts.push_back(back_starts.back() + group->footprint.rows(!lu::skeleton::sends_halo(sweep)));
  }
  const std::span<const double> errors(request.errors().data(), request.errors_size());
  numeric::Matrix<T> sent;
  run_for_entries(errors.empty() ? 0 : rows.size(), [&] {
    sent = lu::skeleton::unpack_rows<T>(rows, sent_starts.back(), request.rhs_count(), !errors.empty());
  });
  const numeric::Matrix<T> back(back_starts.back(), sent.cols);
  const Index threads = std::min(services_.directory.self().threads, std::ssize(groups));
  for_each_index(threads, threads, [&](Index thread) {
    offload(Lane::step, [&] {
      for (Index i = thread; i < std::ssize(groups); i += threads)
        lu::skeleton::sweep_group<T>(groups[i]->factors, op, sweep,
                                     sent.row_range(sent_starts[i], sent_starts[i + 1]),
                                     back.row_range(back_starts[i], back_starts[i + 1]));
    });
  }).value();
  Buffer packed;
  run_for_entries(errors.empty() ? 0 : back.rows * back.cols,
                  [&] { packed = lu::skeleton::pack_rows<T>(back, errors); });
  return packed;
}

bool ShelfHolder::is_negative(const wire::GetSign& request) {
  validate(factors_.attempt.dtype() == pb::FLOAT64, "only real factors have a sign");
  wire::SweepGroups shelf;
  shelf.set_shelf(request.number());
  shelf.set_digest(request.digest());
  await_groups(shelf);
  bool negative = false;
  for (const Index number : shelves_[request.number()]) {
    const Group& group = groups_.at(number);
    offload(Lane::compute, [&] { negative ^= numeric::low_rank::is_negative(group.factors); });
  }
  return negative;
}

void ShelfHolder::report(wire::PollReply& poll_reply) const {
  status_.value();
  if (!unfilled_.empty()) poll_reply.set_has_tiles(false);
}

}  // namespace farsolve::job::low_rank
