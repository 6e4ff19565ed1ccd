#include "control/membership/founding_plan.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "control/membership/doubt.hpp"
#include "control/membership/generations.hpp"
#include "core/digest.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

Error must_wait(const std::string& reason, const Names& missing = {}) {
  probe("control.too_few_witnesses");
  return error(Code::unavailable,
               "recovery could miss jobs: {}. Start them with their disks. If those are gone for good, run "
               "`farsolve recover {}` with the client.toml and ca.key of `init`'s folder. That ends every "
               "share, and suspends all other tokens",
               reason, missing.empty() ? "--force" : fmt::format("--without {}", fmt::join(missing, " ")));
}

Error must_have_key() {
  return error(
      Code::denied,
      "the missing workers may know that this token is revoked, so giving them up takes the cluster's "
      "key. Run this with the client.toml in `init`'s folder, or name its ca.key with --key");
}

bool is_of_earlier_format(const pb::Standing& standing) { return has_past(standing) && !standing.has_root(); }

// No founder has claimed them since data format 1 or 2 wrote them.
bool has_keys_of_earlier_format(const Survey& survey) {
  return survey.generation.ballot() == 0 && survey.lists_jobs;
}

// A disk of an earlier format does not say whether it has missed the upgrade, or has gone on from a copy
// after it. Only its promise, or the voters, can tie it to a line of generations.
bool belongs_to(const Line& line, const pb::Standing& standing, const Survey& survey) {
  if (line.empty() || !is_of_earlier_format(standing)) return descends_from(line, standing.joined());
  const Line& voters = survey.generation.line();
  return std::ranges::count(line, standing.promise()) > 0 ||
         std::ranges::find_first_of(line, voters) != line.end();
}

// Whether the voters' keys are from that standing's history, and workers are there who have worked in it.
bool is_backed_by_voters(const pb::Standing& standing, const Survey& survey) {
  const Ballot hinted = last_of(survey.generation.line());
  Names workers;
  for (const auto& [name, answer] : survey.answers) {
    const pb::Standing& other = answer.standing();
    if (hinted == 0 ? is_of_earlier_format(other) : other.joined() == hinted) workers.insert(name);
  }
  if (hinted != 0) return !workers.empty() && descends_from(standing.root().line(), hinted);
  return has_keys_of_earlier_format(survey) && is_of_earlier_format(standing) &&
         Electorate(roster_in(standing.roster())).can_found(workers);
}

// Then its workers may be among the absent, and the latest answer may be of a history that was left.
bool voters_know_another_history(const Survey& survey) {
  const Line &own = survey.latest.root().line(), &voters = survey.generation.line();
  if (own.empty() || !survey.lists_jobs) return false;
  return has_keys_of_earlier_format(survey) ||
         (!descends_from(own, last_of(voters)) && !descends_from(voters, survey.latest.joined()));
}

// Data formats 1 and 2 did not order their rosters, so all of them count. Each worker has listed its own.
Roster earlier_roster(const Survey& survey) {
  if (survey.latest.has_root()) return roster_in(survey.latest.roster());
  Roster roster = roster_of(survey.listed, {.value = std::to_string(survey.listed.size())});
  for (const auto& [name, answer] : survey.answers) {
    if (answer.standing().has_root()) roster.erase(name);
  }
  roster.merge(roster_in(survey.latest.roster()));
  return roster;
}

// Those that may have confirmed something which no member holds.
Roster with_recent_members(Roster roster) {
  for (auto& [name, record] : roster) {
    if (record.may_have_records()) record.set_removed(false);
  }
  return roster;
}

// The root may lack their records. So they come back only by an import, which reads those.
void give_up_recent_members(Roster& roster) {
  for (auto& [name, record] : roster) {
    if (record.may_have_records()) record.set_given_up(true), record.clear_may_have_records();
  }
}

bool is_stranger(const std::string& name, const Survey& survey, const Roster& earlier) {
  const pb::Standing& standing = survey.answers.at(name).standing();
  return !is_blank(standing) &&
         ((earlier.contains(name) && earlier.at(name).given_up()) ||
          !descends_from(survey.latest.root().line(), standing.joined()) ||
          is_later(standing, survey.latest) || is_unread_by(survey.latest.root(), name, standing));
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
    record.set_may_have_records(was.may_have_records() && record.removed() && !record.given_up());
    record.set_draining(was.draining() && !record.removed());
    if (!plan.cluster_is_new) record.set_joining(!is_known || was.joining() || was.removed());
    if (is_refused && !was.removed() && !orders.force && !orders.without.contains(name))
      plan.absent.insert(name);
    if (!is_witness) continue;
    plan.witnesses.insert(name);
    const pb::Standing& standing = answer->second.standing();
    if (!is_import && !belongs_to(survey.latest.root().line(), standing, survey)) continue;
    // A roster that calls it joining may be old. Only its promise shows that its disk has not been wiped
    // since.
    const bool is_new = record.joining() && standing.promise() == last_of(survey.latest.root().line());
    if (has_past(standing) || standing.founder() || is_new) plan.intact.insert(name);
  }
}

// Whether they could found even if those that have left were removed since, of which no copy of the voters'
// keys would tell. Those were down until now, so after a covered fault the others are enough.
bool can_found_without_leavers(const Survey& survey, Roster roster, const Names& some) {
  for (const auto& [name, answer] : survey.answers) {
    if (answer.standing().has_left()) roster.erase(name);
  }
  return Electorate(roster).can_found(some);
}

// Their disks may only be unmounted. None if the voters vouch for the roster, and they and the absent are too
// few to have confirmed something.
Names too_many_empty_disks(const Survey& survey, const FoundingPlan& plan, const Roster& earlier) {
  const Electorate electorate(earlier);
  const Names members = electorate.all_but({});
  const bool is_vouched = voters_vouch_for_roster(survey);
  Names names;
  bool has_served = false;
  for (const std::string& name : plan.witnesses) {
    const pb::Standing& standing = survey.answers.at(name).standing();
    const bool is_empty = is_vouched ? is_blank(standing) : !has_past(standing);
    if (is_empty && !standing.founder() && members.contains(name)) names.insert(name);
    has_served |= standing.joined() != 0 || is_of_earlier_format(standing);
  }
  Names unheard = electorate.all_but(plan.witnesses);
  unheard.insert(names.begin(), names.end());
  return has_served && (!is_vouched || electorate.check_can_confirm(unheard)) ? names : Names();
}

// Until every worker has answered with its disk, or is given up.
Status check_none_awaited(const Survey& survey, const FoundingPlan& plan, const Names& empty,
                          const Orders& orders) {
  Names missing, silent, foreign;
  for (const std::string& name : plan.awaits_absent() ? plan.absent : Names())
    (plan.roster.at(name).given_up() ? foreign : silent).insert(name);
  std::vector<std::string> reasons;
  const auto name_them = [&](const char* reason, const Names& names) {
    if (!names.empty()) reasons.push_back(fmt::format(fmt::runtime(reason), fmt::join(names, ", ")));
    missing.insert(names.begin(), names.end());
  };
  name_them("no word from {}", silent);
  name_them("{} have disks of another history", foreign);
  name_them("{} have empty disks", empty);
  if (missing.empty()) return {};
  missing.insert(orders.without.begin(), orders.without.end());
  const auto has_left = [](const auto& answer) { return answer.second.standing().has_left(); };
  const char* cause = !voters_vouch_for_roster(survey)
                          ? "the voters do not know who the members are, so all are needed: "
                      : std::ranges::any_of(survey.answers, has_left)
                          ? "workers that were drained and stopped may have been removed, and do not count: "
                          : "";
  return must_wait(fmt::format("{}{}", cause, fmt::join(reasons, ", and ")), missing);
}

// Before the first job, the planned workers count as soon as they are listed. So a roster from that time may
// lack some, and all that they have confirmed. A majority of the plan would know of them.
Status check_none_forgotten(const Survey& survey, const FoundingPlan& plan, const Roster& earlier,
                            Index founders) {
  if (survey.hints_are_current && survey.lists_jobs) return {};
  if (founders == 0) founders = plan_of(survey.listed) / 2 + 1;
  const Index heard = std::ssize(survey.hints_are_current ? plan.witnesses : plan.intact);
  if (std::ssize(earlier) >= 2 * (founders - 1) || heard >= founders) return {};
  return must_wait(
      fmt::format("only {} workers are known, {} of them with their disks, and founding_workers is {}",
                  plan.roster.size(), plan.intact.size(), founders));
}

void find_the_unheard(const Survey& survey, const Roster& earlier, bool may_have_forgotten,
                      FoundingPlan& plan) {
  if (is_founded_on(survey.cluster, survey.generation)) return;  // the voters know everything
  Names heard = plan.witnesses;
  std::erase_if(heard, [&](const auto& name) { return is_blank(survey.answers.at(name).standing()); });
  const Electorate recent(with_recent_members(earlier));
  const Electorate members(earlier);
  const bool are_enough =
      recent.can_found(heard) && members.can_found(heard) &&
      can_found_without_leavers(survey, earlier, heard) &&
      (voters_vouch_for_roster(survey) || (members.all_but(plan.witnesses).empty() && plan.emptied.empty()));
  const bool are_all_there = recent.all_but(plan.witnesses).empty() && plan.emptied.empty();
  plan.is_in_doubt = may_have_forgotten || !(are_enough || are_all_there);
  if (plan.is_in_doubt) plan.unread = recent.all_but(heard);
}

Roster roster_behind(const pb::Standing& standing, const Survey& survey) {
  const auto whole = survey.rosters.find(last_of(standing.root().line()));
  return whole == survey.rosters.end() ? roster_in(standing.roster()) : whole->second;
}

// Whether members of the one history have gone back to copies, and have gone on from there in the other, in
// which they are enough by themselves. The workers that came in between may well outnumber them.
bool was_left_for(const pb::Standing& one, const pb::Standing& other, const Survey& survey) {
  if (!one.has_root()) return false;
  const Names members = Electorate(roster_behind(one, survey)).all_but({});
  const Roster roster = roster_behind(other, survey);
  Names returned;
  bool have_gone_on = other.has_root() || one.root().lineage().empty();
  for (const auto& [name, answer] : survey.answers) {
    const pb::Standing& disk = answer.standing();
    if (!has_past(disk)) continue;
    if (belongs_to(one.root().line(), disk, survey)) {
      if (roster.contains(name) && roster.at(name).given_up()) return false;
    } else if (members.contains(name) && belongs_to(other.root().line(), disk, survey)) {
      returned.insert(name);
      have_gone_on |= disk.lineage() != one.root().lineage() || is_unread_by(one.root(), name, disk);
    }
  }
  return have_gone_on && Electorate(roster).can_found(returned);
}

}  // namespace

std::uint64_t item_of_etcd(ClusterId cluster) { return checksum(fmt::format("etcd/{}", cluster)); }

// After a power cut their keys may lack the last moments, and so a whole founding, even the first.
bool voters_vouch_for_roster(const Survey& survey) {
  const pb::Generation& generation = survey.generation;
  if (is_founded_on(survey.cluster, generation)) return true;
  Forebears known = survey.forebears;
  known.push_back(survey.cluster);
  const bool have_seen_root = std::ranges::any_of(known, [&](ClusterId cluster) {
    return std::ranges::binary_search(survey.latest.root().items(), item_of_etcd(cluster));
  });
  const bool keys_were_whole = generation.founded() || generation.vouches() || generation.ballot() == 0;
  const bool keys_are_whole = std::ranges::count(known, kUnnamedForebears) > 0 ||
                              (keys_were_whole && std::ranges::count(known, generation.cluster()) > 0);
  if (!have_seen_root && !keys_are_whole) return false;
  if (generation.vouches()) return true;
  if (generation.line().empty())
    return have_seen_root || (survey.hints_are_current && survey.lists_jobs);  // data format 1 or 2
  return survey.hints_are_current || descends_from(survey.latest.root().line(), last_of(generation.line()));
}

bool is_later(const pb::Standing& one, const pb::Standing& other) {
  const auto rank = [](const pb::Standing& standing) {
    return std::tuple(last_of(standing.root().line()), standing.roster().revision(), has_past(standing));
  };
  return rank(one) > rank(other);
}

std::string best_informed(const Survey& survey, const Names& except) {
  using Support = std::tuple<bool, bool, Index>;  // of the voters, of its first workers, and of how many
  const Answers& answers = survey.answers;
  std::map<Ballot, std::string> latest;  // by root
  for (const auto& [name, answer] : answers) {
    if (except.contains(name) || !has_past(answer.standing())) continue;
    std::string& best = latest[last_of(answer.standing().root().line())];
    if (best.empty() || is_later(answer.standing(), answers.at(best).standing())) best = name;
  }
  std::string best;
  Support most;
  for (const auto& [root, name] : latest) {
    const pb::Standing& standing = answers.at(name).standing();
    const auto follows = [&](const auto& other) {
      return !except.contains(other.first) &&
             belongs_to(standing.root().line(), other.second.standing(), survey);
    };
    const auto is_successor = [&](const auto& other) {
      return was_left_for(standing, answers.at(other.second).standing(), survey);
    };
    const Support support(is_backed_by_voters(standing, survey), std::ranges::none_of(latest, is_successor),
                          std::ranges::count_if(answers, follows));
    if (support >= most) best = name, most = support;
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
    if (founding_workers == 0 || std::ssize(plan.witnesses) < founding_workers) {
      if (!orders.force)
        return must_wait("no worker that answers has a past, and fewer than founding_workers do");
      if (orders.lacks_key) return must_have_key();
    }
    for (const std::string& name : plan.witnesses) plan.electors[name] = plan.roster.at(name);
    plan.intact = plan.witnesses;
    return plan;
  }

  std::erase_if(plan.intact, [&](const std::string& name) { return !earlier.contains(name); });
  // Once every worker has answered or is given up, there is nobody left to wait for.
  const bool may_miss_records = !Electorate(with_recent_members(earlier)).can_found(plan.intact);
  if (may_miss_records) give_up_recent_members(plan.roster);
  plan.needs_all_intact = may_miss_records || !Electorate(earlier).can_found(plan.intact) ||
                          !can_found_without_leavers(survey, earlier, plan.intact) ||
                          voters_know_another_history(survey) || !voters_vouch_for_roster(survey);
  plan.electors = plan.needs_all_intact ? plan.roster : earlier;
  plan.emptied = too_many_empty_disks(survey, plan, earlier);
  // An import only adds to a generation that is already serving, and `force` means nothing there.
  const bool waives_all =
      orders.force || (!orders.imports.empty() && is_founded_on(survey.cluster, survey.generation));
  Names empty = waives_all ? Names() : plan.emptied;
  std::erase_if(empty, [&](const std::string& name) { return orders.without.contains(name); });
  const Status whole = check_none_forgotten(survey, plan, earlier, founding_workers);
  // Naming the empty disks would not be enough then.
  if (!whole && !waives_all && !plan.awaits_absent()) return whole.error();
  if (const Status heard = check_none_awaited(survey, plan, empty, orders); !heard) return heard.error();
  find_the_unheard(survey, earlier, !whole, plan);
  if (plan.is_in_doubt && orders.lacks_key && !orders.empty()) return must_have_key();
  return plan;
}

}  // namespace farsolve::control
