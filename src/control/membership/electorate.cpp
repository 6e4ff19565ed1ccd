#include "control/membership/electorate.hpp"

#include <algorithm>

namespace farsolve::control {
namespace {

struct Split {
  Split(const std::map<std::string, std::string>& workers, const Names& some) {
    for (const auto& [name, site] : workers) {
      ++(some.contains(name) ? ours : others);
      (some.contains(name) ? our_sites : other_sites).insert(site);
      sites.insert(site);
    }
  }

  bool can_confirm() const {
    return ours > 0 && ours >= others && (our_sites.size() > 1 || sites.size() == 1);
  }
  bool can_found() const {
    return ours > others || (can_confirm() && other_sites.size() == 1 && our_sites.size() < sites.size());
  }

  Index ours = 0, others = 0;
  std::set<std::string_view> our_sites, other_sites, sites;
};

}  // namespace

Electorate::Electorate(const Roster& roster) {
  for (const auto& [name, record] : roster) {
    if (record.removed()) continue;
    all_[name] = record.site();
    if (!record.joining()) settled_[name] = record.site();
  }
  if (settled_.empty()) settled_ = all_;
}

bool Electorate::can_found(const Names& some) const {
  return Split(all_, some).can_found() && Split(settled_, some).can_found();
}

Status Electorate::check_can_confirm(const Names& some) const {
  for (const Sites* workers : {&all_, &settled_}) {
    if (const Split split(*workers, some); !split.can_confirm()) {
      return error(
          Code::unavailable,
          "only {} of the {} workers{} have confirmed the voters' decision, and it takes more than a "
          "minority, at two sites",
          split.ours, workers->size(), workers == &all_ ? "" : " that are not joining");
    }
  }
  return {};
}

Index Electorate::most_absent() const {
  std::map<std::string, Index> sizes;
  for (const auto& [name, site] : all_) ++sizes[site];
  const auto is_half = [&](const auto& site) { return 2 * site.second == std::ssize(all_); };
  return (std::ssize(all_) - (sizes.size() > 2 && std::ranges::any_of(sizes, is_half) ? 0 : 1)) / 2;
}

Names Electorate::all_but(const Names& some) const {
  Names others;
  for (const auto& [name, site] : all_) {
    if (!some.contains(name)) others.insert(name);
  }
  return others;
}

}  // namespace farsolve::control
