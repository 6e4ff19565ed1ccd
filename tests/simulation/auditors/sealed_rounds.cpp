#include "tests/simulation/auditors/sealed_rounds.hpp"

#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

using namespace job::low_rank;

void SealedRounds::add_link(Epoch epoch, const Tiling& tiling, Index number, const Buffer& link) {
  Plan& plan = plans_.try_emplace(epoch, origin_of(tiling), tiling.starts).first->second;
  if (number == std::ssize(plan.links())) plan.add(link);
  expect(plan.links().at(number).view() == link.view(), "epoch {} has two links {}", epoch, number);
}

void SealedRounds::note_results(const Need& need, const Buffer& joined, std::string_view whose) {
  if (need.task.kind != Kind::elimination || need.items != factors_of({}).items) return;
  const Results items = split_buffers(joined, std::ssize(need.items));
  const Buffer& factors = items[lu::skeleton::kFactors];
  const auto known = factors_.try_emplace(lu::skeleton::digest_in(items[lu::skeleton::kDigest]), factors);
  expect(known.first->second.view() == factors.view(), "{} has other factors under a known digest", whose);
}

void SealedRounds::check_sweep(Dtype dtype, const With<job::wire::SweepGroups>& asked, const Buffer& back,
                               std::string_view whose) const {
  const Plan& plan = plans_.at(asked.message.epoch());
  expect(asked.message.digest() == plan.digest(), "{} was asked to sweep with other links", whose);
  if (asked.message.rhs_count() == 0) return;
  std::vector<skeleton::GroupFactors> groups;
  for (const Index number : asked.message.groups()) {
    const auto sealed = factors_.find(plan.seals().at(number).digest);
    if (sealed == factors_.end()) return;  // they have never been sent
    groups.emplace_back(plan.level(plan.group_at(number).level), sealed->second);
  }
  expect(back.view() == swept(dtype, plan, groups, asked).view(),
         "{} swept shelf {} with other factors than the sealed ones", whose, asked.message.shelf());
  probe("audit.sweep_of_sealed_factors");
}

void SealedRounds::check_relied_on(Epoch epoch, PanelDigest panel, std::string_view whose) {
  if (!plans_.contains(epoch) || !plans_.at(epoch).root()) return;  // it has yet to take up the links
  std::vector<PanelDigest> chain{panel};
  while (previous_.contains(chain.back())) chain.push_back(previous_.at(chain.back()));
  if (chain.back() != plans_.at(epoch).digest()) {
    // Or else some panel on the way was reported to nobody but a new coordinator.
    const auto ends_there = [&](const auto& entry) { return entry.second.digest() == chain.back(); };
    return expect(std::ranges::none_of(plans_, ends_there), "{} of epoch {} follows on other links", whose,
                  epoch);
  }
  std::ranges::reverse(chain);
  std::vector<PanelDigest>& longest = longest_[epoch];
  if (chain.size() > longest.size()) chain.swap(longest);
  expect(std::ranges::mismatch(chain, longest).in1 == chain.end(), "epoch {} has two histories: see {}",
         epoch, whose);
  probe("audit.root_of_sealed_rounds");
}

}  // namespace farsolve::simulation
