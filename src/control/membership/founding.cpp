#include "control/membership/founding.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "control/etcd/keys.hpp"
#include "control/membership/doubt.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeToAnswer{1}, kTimeToSave{10};
// Enough workers know all that a covered fault leaves. The others may only be slow to start, and would make
// up for more than that.
constexpr Seconds kPatienceWithAbsent{2};
constexpr Seconds kPulse{1}, kPatienceWithRival{4}, kFirstRest{0.25}, kLongestRest{16};
constexpr int kItemsPerKey = 64 * 1024;
constexpr Index kStandingsAtOnce = 16;

Error under_way() { return error(Code::unavailable, "the jobs are being restored; try again"); }

Names names_in(const Answers& answers) {
  const auto names = std::views::keys(answers);
  return {names.begin(), names.end()};
}

// Those that have yet to be carried out. A generation that is founded waits for nobody, so nothing is forced.
Orders remaining(Orders orders, const WorkerRows& listed, bool is_founded) {
  for (const Names& names : {orders.without, orders.imports}) {
    for (const std::string& name : names) {
      if (is_founded && !listed.contains(name))
        throw Failure(error(Code::not_found, "There is no worker {}.", name));
    }
  }
  std::erase_if(orders.imports, [&](const auto& name) {
    return !listed.contains(name) || !listed.at(name).record.given_up();
  });
  if (!is_founded) return orders;
  orders.force = false;
  std::erase_if(orders.without, [&](const std::string& name) {
    return listed.at(name).record.removed() || !listed.at(name).record.down();
  });
  return orders;
}

// All keys but those that say who is there, and how fast.
std::vector<KeyRange> keys_of_a_history() {
  std::vector<KeyRange> kept{
      kBeats.all(),    kCluster.all(),           kFences.all(), kWorkers.all(), kReceipts.all(),
      kExpiries.all(), KeyRange::under("voter/")};
  for (const char* key : {kDamagedKey, kEpochKey, kCorrectionsKey, kCalibrationKey})
    kept.push_back(KeyRange::only(key));
  std::ranges::sort(kept, {}, &KeyRange::begin);
  std::vector<KeyRange> others{KeyRange::only(kAccountsVersionKey)};
  std::string from = "\x01";
  for (const KeyRange& range : kept) others.push_back({std::exchange(from, range.end), range.begin});
  others.push_back({from, "\x7f"});
  return others;
}

void write_root(KeyValue& etcd, const pb::Root& root) {
  for (int first = 0; first == 0 || first < root.items_size(); first += kItemsPerKey) {
    pb::Root part;
    if (first == 0) part = root, part.clear_line(), part.clear_items();
    part.mutable_items()->Add(root.items().begin() + first,
                              root.items().begin() + std::min(root.items_size(), first + kItemsPerKey));
    etcd.commit({.puts = {{fmt::format("{}{:08x}", root_prefix(last_of(root.line())), first), encode(part)}}})
        .value();
  }
}

// One worker for each root, if some disk is not known to be of the best informed one's history.
Names spokesmen_of_rival_histories(const Survey& survey, const Names& except) {
  const std::string best = best_informed(survey, except);
  if (best.empty()) return {};
  const pb::Standing& known = survey.answers.at(best).standing();
  std::map<Ballot, std::string> by_root;
  bool are_rivals = false;
  for (const auto& [name, answer] : survey.answers) {
    const pb::Standing& disk = answer.standing();
    if (except.contains(name) || !has_past(disk)) continue;
    are_rivals |= disk.has_root() != known.has_root() || !descends_from(known.root().line(), disk.joined());
    if (!disk.has_root()) continue;
    std::string& latest = by_root[last_of(disk.root().line())];
    if (latest.empty() || is_later(disk, survey.answers.at(latest).standing())) latest = name;
  }
  const auto names = std::views::values(by_root);
  return are_rivals ? Names(names.begin(), names.end()) : Names();
}

// See Root.lineage.
void note_origin(pb::Root& root, const Survey& survey, KeyValue& etcd) {
  const pb::Standing& latest = survey.latest;
  root.set_lineage(latest.has_root() ? latest.root().lineage() : latest.lineage());
  Revision revision = latest.root().bookmark_revision();
  if (!latest.has_root() && has_past(latest)) {
    revision = etcd.commit({.reads = {{KeyRange::only("cluster/bookmark")}}})->single(0).modified;
    for (const auto& [name, answer] : survey.answers)
      revision = std::max(revision, answer.standing().bookmark_revision());
  }
  root.set_bookmark_revision(revision);
}

std::vector<pb::EndedShare> shares_ended_in(const Answers& answers) {
  std::vector<pb::EndedShare> all;
  for (const auto& [name, answer] : answers)
    std::ranges::copy(answer.standing().ended_shares(), std::back_inserter(all));
  return all;
}

// Whatever format has been active, one of the witnesses knows of it.
Index least_format_of(const pb::Generation& generation, const Answers& witnesses) {
  Index least = generation.least_format();
  for (const auto& [name, answer] : witnesses)
    least = std::max<Index>(least, answer.standing().least_format());
  if (least > kDataFormat) throw Failure(too_new("The cluster", least));
  return least;
}

// The median, since a minority may have been down for long, or have had a wrong clock. In an import, of the
// imported.
double served_at_s_by(const Answers& answers, const Names& imports) {
  std::vector<double> times_s;
  for (const auto& [name, answer] : answers) {
    if ((imports.empty() || imports.contains(name)) && answer.standing().served_at_s() > 0)
      times_s.push_back(answer.standing().served_at_s());
  }
  std::ranges::sort(times_s);
  return times_s.empty() ? 0 : times_s[times_s.size() / 2];
}

}  // namespace

bool is_passing_refusal(const Error& refusal) {
  return std::ranges::any_of(std::array{under_way(), generation_ended(), founding_pending()},
                             [&](const Error& passing) { return refusal.message == passing.message; });
}

bool Inheritance::counts(Ballot written_in, std::uint64_t item) const {
  const Ballot base = last_of(earlier.line());
  return written_in == base || (written_in > base && std::ranges::count(line, written_in) > 0) ||
         std::ranges::binary_search(earlier.items(), item);
}

struct Founder::Claim {
  pb::Generation generation;
  Fence fence;
};

Founder::Founder(Rpc& rpc, KeyValue& etcd, Generations& generations, WorkerRegistry& registry,
                 std::string self, Index sites, Index founding_workers)
    : rpc_(rpc),
      etcd_(etcd),
      generations_(generations),
      registry_(registry),
      self_(std::move(self)),
      sites_(sites),
      founding_workers_(founding_workers) {}

Status Founder::attempt(const Orders& given, const Restore& restore) {
  return capture([&] {
    const auto turn = turn_.acquire();
    const std::vector<Read> reads{{KeyRange::only(kGenerationKey)},
                                  {kFences.all()},
                                  {kWorkers.all()},
                                  {kJobs.all(), 1},
                                  {KeyRange::only(kPulseKey)},
                                  {KeyRange::only(kForebearsKey)}};
    const Outcome seen = etcd_.commit({.reads = reads}).value();
    const bool is_founded = is_founded_on(seen.cluster, generation_in(seen.single(0)));
    const Orders orders = remaining(given, rows_in(seen.reads[2]), is_founded);
    if (is_founded && orders.empty()) return;

    give_way(seen);
    const Survey heard = survey(seen, orders);
    const FoundingPlan plan = plan_founding(heard, orders, founding_workers_).value();
    if (orders.empty()) wait_for_the_absent(heard, plan);
    if (!etcd_.reaches_sites(sites_ / 2 + 1))
      throw Failure(error(Code::unavailable, "This worker cannot reach voters at most sites."));

    const Claim claimed = claim(seen, heard);
    const auto keep_pulsing = [&] {
      for (FencedEtcd etcd(etcd_, claimed.fence);;)
        sleep_for(kPulse), std::ignore = etcd.commit({.puts = {{kPulseKey, ""}}});
    };
    Status founded = race({[&] { found(claimed, heard, plan, orders, restore); }, keep_pulsing});
    // Workers that have promised a rival seem silent.
    if (!founded && founded.error().code == Code::unavailable) {
      const auto fenced = FencedEtcd(etcd_, claimed.fence).peek({});
      if (!fenced && is_passing_refusal(fenced.error())) founded = under_way();
    }
    latest_claim_ = founded;
    damaged_ = !founded && founded.error().code == Code::corrupt ? seen.cluster : 0;
    rest_ = founded ? Seconds(0) : std::clamp(2 * rest_, kFirstRest, kLongestRest);
    rests_until_ = now() + rest_;
    founded.value();
  });
}

// Only so that founders do not keep interrupting each other.
void Founder::give_way(const Outcome& seen) {
  const pb::Generation generation = generation_in(seen.single(0));
  const std::pair pulse(generation.ballot(), seen.single(4).modified);
  if (std::exchange(rivals_pulse_, pulse) != pulse) rival_heard_at_ = now();
  const bool has_rival = generation.cluster() == seen.cluster && !generation.founded() &&
                         !generation.founder().empty() && generation.founder() != self_;
  if (has_rival && now() - rival_heard_at_ < kPatienceWithRival) throw Failure(under_way());
  if (now() < rests_until_) latest_claim_.value();
}

template <class Request>
Answers Founder::ask(const Roster& roster, const Names& names, const Request& request, Seconds timeout) {
  timeout += first_contact(std::ssize(roster));
  const Instant began = now();
  Answers answers;
  Scope calls;
  for (const std::string& name : names) {
    calls.spawn([&] {
      auto reply = rpc_.call<pb::StandingShown>(roster.at(name).address(), request, timeout);
      if (reply && reply->message.name() == name) answers[name] = std::move(reply->message);
    });
  }
  calls.join();
  // If this worker was frozen, the others' silence means nothing, and must not get them given up.
  if (now() - began > timeout + kTimeToAnswer) throw Failure(generation_ended());
  return answers;
}

Survey Founder::survey(const Outcome& seen, const Orders& orders) {
  Survey survey;
  survey.cluster = seen.cluster;
  survey.generation = generation_in(seen.single(0));
  survey.listed = rows_in(seen.reads[2]);
  survey.lists_jobs = !seen.reads[3].empty();
  survey.forebears = forebears_in(seen.single(5), seen.cluster);
  const Roster roster = roster_of(survey.listed, {});
  Names asked = Electorate(roster).all_but({});
  asked.insert(orders.imports.begin(), orders.imports.end());
  // A pause of a few seconds gets nobody given up.
  survey.answers = ask(roster, asked, pb::ShowStanding(), orders.empty() ? kTimeToAnswer : 4 * kTimeToAnswer);

  for (const std::string& name : orders.imports) {
    if (!survey.answers.contains(name) || survey.answers.at(name).cluster() != seen.cluster)
      throw Failure(
          error(Code::unavailable, "{} does not answer. Start it, so that it can be imported.", name));
  }
  const auto whole_standing_of = [&](const std::string& name) {
    pb::ShowStanding request;
    request.set_whole(true);
    const pb::Standing whole = ask(roster, {name}, request, kTimeToSave)[name].standing();
    if (is_later(survey.answers.at(name).standing(), whole))
      throw Failure(error(Code::unavailable, "{} does not answer", name));
    return whole;
  };
  for (const std::string& name : spokesmen_of_rival_histories(survey, orders.imports)) {
    const pb::Standing whole = whole_standing_of(name);
    survey.rosters[last_of(whole.root().line())] = roster_in(whole.roster());
  }
  if (const std::string knows_most = best_informed(survey, orders.imports); !knows_most.empty())
    survey.latest = whole_standing_of(knows_most);
  std::vector<std::string> behind;
  for (const auto& [name, answer] : survey.answers) {
    if (orders.imports.contains(name) || has_missed_a_founding(survey.latest.root(), name, answer.standing()))
      behind.push_back(name);
  }
  const auto add_roster = [&](Index i) {
    const pb::Standing whole = whole_standing_of(behind[i]);
    *survey.answers.at(behind[i]).mutable_standing()->mutable_roster()->mutable_workers() =
        whole.roster().workers();
  };
  if (!behind.empty()) for_each_index(std::ssize(behind), kStandingsAtOnce, add_roster).value();
  survey.hints_are_current = judge_hints(survey);
  return survey;
}

bool Founder::judge_hints(const Survey& survey) {
  const Ballot hinted = last_of(survey.generation.line());
  if (survey.cluster == damaged_ || hinted < last_of(survey.latest.root().line())) return false;
  if (hinted != 0) return descends_from(survey.generation.line(), survey.latest.joined());
  // Data formats 1 and 2 kept shares in etcd alone, so their keys must not lack a decision.
  if (survey.generation.unreconciled_size() > 0) return false;
  if (survey.latest.bookmark().empty()) return true;
  const Read bookmark{KeyRange::only("bookmark/" + survey.latest.bookmark())};
  return etcd_.commit({.reads = {bookmark}}).value().single(0).modified != 0;
}

void Founder::wait_for_the_absent(const Survey& survey, const FoundingPlan& plan) {
  if (enough_since_.first != survey.cluster) enough_since_ = {survey.cluster, now()};
  // One site can store nothing, so it loses nothing by waiting for workers that know the cluster's past.
  const auto is_elsewhere = [&](const auto& elector) {
    return elector.second.site() != plan.electors.begin()->second.site();
  };
  const bool is_whole =
      plan.cluster_is_new ? std::ranges::any_of(plan.electors, is_elsewhere) : plan.absent.empty();
  if (is_whole || now() >= enough_since_.second + kPatienceWithAbsent) return;
  throw Failure(
      error(Code::unavailable, "recovery waits {:.0f} s for more workers", kPatienceWithAbsent.count()));
}

Founder::Claim Founder::claim(const Outcome& seen, const Survey& survey) {
  Ballot highest = survey.generation.ballot();
  for (const auto& [name, answer] : survey.answers) highest = std::max(highest, answer.standing().promise());
  const Ballot ballot = Ballot(number_of(highest) + 1) << 32 | this_runtime().random() >> 32;
  Claim claim{{}, {survey.cluster, ballot}};
  claim.generation.set_cluster(survey.cluster);
  claim.generation.set_ballot(ballot);
  claim.generation.set_founder(self_);
  claim.generation.set_least_format(survey.generation.least_format());
  if (survey.hints_are_current) *claim.generation.mutable_line() = survey.generation.line();
  claim.generation.set_vouches(voters_vouch_for_roster(survey));

  Transaction transaction{
      .conditions = {{kGenerationKey, seen.single(0).modified}},
      .puts = {{kGenerationKey, encode_generation(claim.generation)}, {claim.fence.key(), ""}},
      .reads = {{KeyRange::only(claim.fence.key())}}};
  if (!survey.hints_are_current) transaction.erasures = keys_of_a_history();
  transaction.erasures.push_back(kRoot.all());
  for (const Entry& fence : seen.reads[1]) {
    transaction.conditions.push_back({fence.key, fence.modified});
    transaction.erasures.push_back(KeyRange::only(fence.key));
  }
  const Outcome claimed = etcd_.commit(transaction).value();
  claim.fence.revision = claimed.single(0).modified;
  if (claimed.cluster != survey.cluster || claim.fence.revision == 0) throw Failure(generation_ended());
  probe(survey.hints_are_current ? "control.hints_kept" : "control.hints_dropped");
  return claim;
}

void Founder::found(Claim claim, const Survey& survey, const FoundingPlan& plan, const Orders& orders,
                    const Restore& restore) {
  auto& [generation, fence] = claim;
  FencedEtcd etcd(etcd_, fence);

  pb::Promise promise;
  promise.set_cluster(fence.cluster);
  promise.set_ballot(fence.ballot);
  promise.set_cluster_is_new(plan.cluster_is_new);
  const Answers promises = ask(plan.roster, plan.witnesses, promise, kTimeToSave);
  const Names witnesses = names_in(promises);
  for (const auto& [name, answer] : promises) {
    const bool has_forgotten = is_later(survey.answers.at(name).standing(), answer.standing());
    if (has_forgotten || (!orders.imports.contains(name) && is_later(answer.standing(), survey.latest)))
      throw Failure(generation_ended());
  }
  if (!plan.can_promise(witnesses) || !std::ranges::includes(witnesses, orders.imports))
    throw Failure(error(Code::unavailable, "only {} workers could save a promise", witnesses.size()));

  generation.set_least_format(plan.cluster_is_new ? kDataFormat : least_format_of(generation, promises));
  pb::AcceptRoot proposal;
  proposal.set_least_format(generation.least_format());
  *proposal.mutable_roster() = saved_roster(plan.roster, 0);
  pb::Root& root = *proposal.mutable_root();
  Line& line = *root.mutable_line() =
      survey.hints_are_current ? generation.line() : survey.latest.root().line();
  validate(last_of(line) < fence.ballot, "a line of generations rises");
  if (!plan.cluster_is_new) {
    note_origin(root, survey, etcd_);
    note_the_unheard(root, fence.ballot, survey, plan, orders);
    impose_roster(etcd, plan.roster, orders.imports);
    registry_.read_all();
    const auto items = restore({etcd,
                                fence.ballot,
                                {witnesses.begin(), witnesses.end()},
                                orders.imports,
                                Electorate(plan.roster).most_absent(),
                                survey.latest.root(),
                                line,
                                root.doubt(),
                                shares_ended_in(promises),
                                served_at_s_by(promises, orders.imports)});
    root.mutable_items()->Add(items.begin(), items.end());
  }
  for (const auto& [name, record] : plan.roster) {
    if (!record.given_up() && !plan.emptied.contains(name)) root.add_items(item_of_worker(name));
  }
  root.add_items(item_of_etcd(fence.cluster));
  std::ranges::sort(*root.mutable_items());
  line.Add(fence.ballot);
  if (line.size() > kLongestLine) line.erase(line.begin());
  write_root(etcd, root);
  // Before any worker has the root, so that the keys are still current hints if this founding stops here.
  *generation.mutable_line() = line;
  etcd.commit({.puts = {{kGenerationKey, encode_generation(generation)}}}).value();

  const Names keepers = names_in(ask(plan.roster, witnesses, proposal, kTimeToSave));
  if (!Electorate(plan.electors).can_found(keepers) || !std::ranges::includes(keepers, orders.imports))
    throw Failure(
        error(Code::unavailable, "only {} workers could save the list of the records", keepers.size()));

  generation.set_founded(true);
  generation.set_active_format(generation.least_format());  // the keepers have it on disk
  const Transaction declare{.conditions = {fence.condition()},
                            .puts = {{kGenerationKey, encode_generation(generation)}, {fence.key(), ""}},
                            .reads = {{KeyRange::only(kGenerationKey)}}};
  const Outcome declared = etcd_.commit(declare).value();
  if (declared.cluster != fence.cluster || declared.single(0).value != declare.puts[0].value)
    throw Failure(generation_ended());
  probe(plan.cluster_is_new ? "control.cluster_founded" : "control.generation_founded");
  spdlog::info("Generation {} is founded, with {} workers", number_of(fence.ballot), keepers.size());
  generations_.announce(fence.ballot);
  generations_.follow(declared.single(0), declared.cluster);
}

}  // namespace farsolve::control
