#include "tests/simulation/auditors/rounds_replay.hpp"

#include "lu/skeleton/packed_rows.hpp"
#include "lu/skeleton/sweeps.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

using namespace job::low_rank;

RoundsReplay::RoundsReplay(const pb::Attempt& attempt, const Tiling& tiling, skeleton::TiledMatrix& matrix)
    : dtype_(attempt.dtype()), plan_(origin_of(tiling), tiling.starts) {
  const auto in_turn = [](Index count, const std::function<void(Index)>& work) {
    for (Index i = 0; i < count; ++i) work(i);
  };
  levels_ = job::with_scalar(attempt, [&]<class T>(T) {
    return skeleton::run_rounds<T>(skeleton_options(attempt), tiling, matrix, in_turn);
  });
}

std::optional<PanelDigest> RoundsReplay::root_origin() const {
  return plan_.root() ? std::optional(plan_.digest()) : std::nullopt;
}

void RoundsReplay::check_link(Index number, const Buffer& link, std::string_view whose) {
  if (number < std::ssize(plan_.links()))
    return expect(link.view() == plan_.links()[number].view(), "{} has another link {}", whose, number);
  plan_.add(link);
  expect(plan_.levels() == std::min(number + 1, std::ssize(levels_)), "link {} of {} has other levels",
         number, whose);
  expect(plan_.root() || plan_.level(number).encode().view() == levels_[number].level.encode().view(),
         "{} has planned level {} otherwise than the reference", whose, number);
  expect(
      number == 0 || plan_.merger(number - 1).encode().view() == levels_[number - 1].merger.encode().view(),
      "{} has other skeletons than the reference in link {}", whose, number);
  if (plan_.root()) probe(plan_.levels() > 1 ? "audit.root_of_two_levels" : "audit.root_of_one_level");
}

void RoundsReplay::check_results(const Need& need, const Buffer& joined, std::string_view whose) {
  const auto [kind, level, group] = need.task;
  for (Index i = 0; const Buffer& bytes : split_buffers(joined, std::ssize(need.items))) {
    const Index item = need.items[i++];
    const std::uint64_t sum = checksum(bytes.view());
    expect(checksums_.try_emplace({need.task, item}, sum).first->second == sum,
           "{} has other results for group {} of level {}", whose, group, level);
    if (kind != Kind::elimination || item != lu::skeleton::kFactors) continue;
    expect(bytes.view() == levels_.at(level).factors.at(group).bytes().view(),
           "{} has other factors than the reference for group {} of level {}", whose, group, level);
    probe(dtype_ == pb::COMPLEX128 ? "audit.complex_group_factors" : "audit.group_factors");
  }
}

void RoundsReplay::check_sweep(const With<job::wire::SweepGroups>& asked, const Buffer& back,
                               std::string_view whose) const {
  expect(asked.message.digest() == root_origin(), "{} was asked to sweep with other skeletons", whose);
  if (asked.message.rhs_count() == 0) return;
  std::vector<skeleton::GroupFactors> groups;
  for (const Index number : asked.message.groups()) {
    const auto [level, group] = plan_.group_at(number);
    groups.push_back(levels_[level].factors[group]);
  }
  expect(back.view() == swept(dtype_, plan_, groups, asked).view(), "{} swept shelf {} with other factors",
         whose, asked.message.shelf());
  probe(asked.message.adjoint() ? "audit.adjoint_sweep_of_shelf" : "audit.sweep_of_shelf");
}

Buffer swept(Dtype dtype, const Plan& plan, std::span<const skeleton::GroupFactors> groups,
             const With<job::wire::SweepGroups>& asked) {
  const job::wire::SweepGroups& request = asked.message;
  const Sweep sweep = request.forward() ? Sweep::forward : Sweep::backward;
  std::vector<Index> sent_starts{0}, back_starts{0};
  for (Index i = 0; const Index number : request.groups()) {
    const auto footprint = lu::skeleton::Footprint::of(plan.level(plan.group_at(number).level), groups[i++]);
    sent_starts.push_back(sent_starts.back() + footprint.rows(!request.forward()));
    back_starts.push_back(back_starts.back() + footprint.rows(request.forward()));
  }
  const auto sweep_in = [&]<class T>(T) {
    const std::vector<double> errors(request.errors().begin(), request.errors().end());
    const auto sent =
        lu::skeleton::unpack_rows<T>(asked.payload, sent_starts.back(), request.rhs_count(), !errors.empty());
    const numeric::Matrix<T> back(back_starts.back(), sent.cols);
    for (std::size_t i = 0; i < groups.size(); ++i) {
      lu::skeleton::sweep_group<T>(groups[i], request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain,
                                   sweep, sent.row_range(sent_starts[i], sent_starts[i + 1]),
                                   back.row_range(back_starts[i], back_starts[i + 1]));
    }
    return lu::skeleton::pack_rows<T>(back, errors);
  };
  return job::with_entry(
      dtype, [&]<class E>(E) { return with_rough_scalar<E>(plan.level(0).options.tiles, sweep_in); });
}

}  // namespace farsolve::simulation
