#include "control/membership/founding_plan.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/membership/generations.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

Error must_wait(const std::string& reason) {
  probe("control.too_few_witnesses");
  return error(Code::unavailable,
               "recovery could miss jobs: {}. Wait, or give up workers that are gone for good with `farsolve "
               "recover --without NAME`, or all that are down with --force",
               reason);
}

// Data formats 1 and 2 did not order their rosters, so all of them count. Each worker has listed its own.
Roster earlier_roster(const Survey& survey) {
  if (survey.latest.has_root()) return roster_in(survey.latest.roster());
  Roster roster = roster_of(survey.listed, {.value = std::to_string(survey.listed.size())});
  roster.merge(roster_in(survey.latest.roster()));
  return roster;
}

bool is_stranger(const std::string& name, const Survey& survey, const Roster& earlier) {
  const pb::Standing& standing = survey.answers.at(name).standing();
  return !is_blank(standing) && ((earlier.contains(name) && earlier.at(name).given_up()) ||
                                 !descends_from(survey.latest.root().line(), standing.joined()) ||
                                 is_later(standing, survey.latest));
}

// The earlier roster says who is a member, and etcd where each is now.
void choose_members(const Survey& survey, const Orders& orders, const Roster& earlier, FoundingPlan& plan) {
  plan.roster = roster_of(survey.listed, {});
  plan.roster.insert(earlier.begin(), earlier.end());
  const Names live = live_among(survey.listed);
  for (auto& [name, record] : plan.roster) {
    const auto answer = survey.answers.find(name);
    const bool answers = answer != survey.answers.end(), is_known = earlier.contains(name);
    const bool is_in_touch = answers && answer->second.cluster() == survey.cluster;
    const bool is_import = is_in_touch && orders.imports.contains(name);
    const bool is_refused = answers && !is_import && is_stranger(name, survey, earlier);
    const bool is_witness = is_import || (is_in_touch && !is_refused && live.contains(name));
    const pb::WorkerRecord was = is_known ? earlier.at(name) : record;
    const bool is_waived = !answers && !was.removed() && (orders.force || orders.without.contains(name));
    record.set_given_up(!is_witness && (was.given_up() || is_refused || is_waived));
    record.set_removed(!is_witness && (was.removed() || record.given_up()));
    record.set_draining(was.draining() && !record.removed());
    if (!plan.cluster_is_new) record.set_joining(!is_known || was.joining() || was.removed());
    if (is_refused && !was.removed() && !orders.force && !orders.without.contains(name))
      plan.absent.insert(name);
    if (!is_witness) continue;
    plan.witnesses.insert(name);
    const pb::Standing& standing = answer->second.standing();
    if (has_past(standing) || standing.founder() || record.joining()) plan.intact.insert(name);
  }
}

// Before the first job, the planned workers count as soon as they are listed. So a roster from that time may
// lack some, and all that they have confirmed. A majority of the plan would know of them.
Status check_none_forgotten(const Survey& survey, const FoundingPlan& plan, const Roster& earlier,
                            Index founders) {
  if (survey.hints_are_current && survey.lists_jobs) return {};
  founders = std::max(founders, plan_of(survey.listed) / 2 + 1);
  const Index heard = std::ssize(survey.hints_are_current ? plan.witnesses : plan.intact);
  if (std::ssize(earlier) >= 2 * (founders - 1) || heard >= founders) return {};
  return must_wait(
      fmt::format("only {} workers are known, {} of them with their disks, and founding_workers is {}",
                  plan.roster.size(), plan.intact.size(), founders));
}

}  // namespace

bool is_later(const pb::Standing& one, const pb::Standing& other) {
  const auto rank = [](const pb::Standing& standing) {
    return std::tuple(last_of(standing.root().line()), standing.roster().revision(), has_past(standing));
  };
  return rank(one) > rank(other);
}

std::string best_informed(const Answers& answers, const Names& except) {
  std::map<Ballot, Index> followers;  // by root
  std::string best;
  Index most = 0;
  for (const auto& [name, answer] : answers) {
    if (except.contains(name) || !has_past(answer.standing())) continue;
    const Line& line = answer.standing().root().line();
    const auto follows = [&](const auto& other) {
      return !except.contains(other.first) && descends_from(line, other.second.standing().joined());
    };
    Index& count = followers[last_of(line)];
    if (count == 0) count = std::ranges::count_if(answers, follows);
    if (best.empty() || count > most ||
        (count == most && is_later(answer.standing(), answers.at(best).standing())))
      best = name, most = count;
  }
  return best;
}

bool FoundingPlan::can_promise(const Names& some) const {
  Names counted;
  std::ranges::set_intersection(some, intact, std::inserter(counted, counted.end()));
  return needs_all_intact ? counted == intact : Electorate(electors).can_found(counted);
}

Result<FoundingPlan> plan_founding(const Survey& survey, const Orders& orders, Index founding_workers) {
  FoundingPlan plan;
  plan.cluster_is_new = !has_past(survey.latest) && !survey.lists_jobs;
  const Roster earlier = earlier_roster(survey);
  choose_members(survey, orders, earlier, plan);
  plan.absent.merge(Electorate(plan.roster).all_but(plan.witnesses));

  // Most workers have their disks, so of a majority one would have a past if the cluster had.
  if (plan.cluster_is_new) {
    if (!orders.force && (founding_workers == 0 || std::ssize(plan.witnesses) < founding_workers))
      return must_wait("no worker that answers has a past, and fewer than founding_workers do");
    for (const std::string& name : plan.witnesses) plan.electors[name] = plan.roster.at(name);
    plan.intact = plan.witnesses;
    return plan;
  }

  std::erase_if(plan.intact, [&](const std::string& name) { return !earlier.contains(name); });
  // Once every worker has answered or is given up, there is nobody left to wait for.
  plan.needs_all_intact = !Electorate(earlier).can_found(plan.intact);
  plan.electors = plan.needs_all_intact ? plan.roster : earlier;
  if (plan.needs_all_intact && !plan.absent.empty())
    return must_wait(fmt::format("no word from {}", fmt::join(plan.absent, ", ")));
  // An import only adds to a generation that is already serving, and `force` means nothing there.
  if (orders.force || (!orders.imports.empty() && is_founded_on(survey.cluster, survey.generation)))
    return plan;
  const Status whole = check_none_forgotten(survey, plan, earlier, founding_workers);
  if (!whole) return whole.error();
  return plan;
}

}  // namespace farsolve::control
