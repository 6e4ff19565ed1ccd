#include "control/voter/seed_exchange.hpp"

#include "control/voter/forebears.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeout{300};           // for reading gigabytes
constexpr Seconds kTimeForStragglers{20};  // whose disks may hang
constexpr Seconds kLookEvery{0.5};
constexpr int kTries = 5;  // connections break just when voters have restarted

}  // namespace

SeedExchange::SeedExchange(Rpc& rpc, const VoterList& voters, const VoterGossip& gossip, MemberHost& host)
    : rpc_(rpc),
      voters_(voters),
      gossip_(gossip),
      host_(host),
      examiner_(rpc.serve<pb::ExamineDatabase, pb::DatabaseFacts>(
          [this](const pb::ExamineDatabase& request, Buffer) { return With{examine_own(request)}; })),
      reader_(rpc.serve<pb::ReadSeed, pb::SeedPiece>([this](const pb::ReadSeed& request, Buffer) {
        return With<pb::SeedPiece>{{}, read(request)};
      })) {}

// It gives up as soon as the voter falls silent.
template <class Reply, class Request>
Result<With<Reply>> SeedExchange::ask(int voter, const Request& request) {
  validate(is_below(voter, std::ssize(voters_.all)), "a voter is on the list");
  const VoterConfig& other = voters_.all[voter];
  Result<With<Reply>> reply = error(Code::unavailable, "{} has fallen silent.", other.name);
  const auto await_silence = [&] {
    while (gossip_.is_in_touch_with(voter)) sleep_for(kLookEvery);
  };
  const auto call = [&] {
    for (int tries = 1;; ++tries, sleep_for(kLookEvery)) {
      reply = rpc_.call<Reply>(supervisor_address(other), request, kTimeout);
      if (reply || reply.error().code != Code::unavailable || tries == kTries) return;
    }
  };
  race({call, await_silence}).value();
  return reply;
}

void SeedExchange::set_enlisted(bool enlisted) {
  is_enlisted_ = enlisted;
  if (!enlisted) open_.reset();
}

SeedExchange::Completion SeedExchange::complete(pb::Charter& charter) {
  Databases databases;
  for (int voter = 0; voter < charter.founders_size(); ++voter) {
    if (charter.founders(voter) != 0) databases[voter] = {};
  }
  examine(databases);
  for (const auto& [voter, facts] : databases)
    charter.set_number(std::max(charter.number(), facts.charter().number() + 1));

  const Databases founders = std::exchange(databases, candidates_among(databases));
  Databases answers = founders;
  for (const int silent : examine(databases)) answers.erase(silent);
  if (!may_found(answers, candidates_among(databases), voters_.all.size())) return Completion::must_wait;
  const auto chosen = choose_seed(candidates_among(databases), voters_.all.size());
  const auto has_voted = [](const auto& founder) { return founder.second.charter().token() != 0; };
  const bool is_freshest =
      std::ranges::none_of(founders, has_voted) ||
      2 * sound_among(candidates_among(databases), voters_.all.size()).size() >= voters_.all.size();
  const Completion completion = is_freshest ? Completion::sure : Completion::unsure;
  if (!chosen) return completion;
  const pb::Charter& kept = databases[*chosen].charter();
  // One without a charter, beside one with, may be no more than a copy of a stale seed.
  const auto has_database = [&](const auto& founder) {
    return founder.second.revision() != 0 && (has_voted(founder) || kept.token() == 0);
  };
  if (2 * std::ranges::count_if(founders, has_database) < std::ssize(voters_.all)) {
    charter.mutable_seed()->set_may_be_stale(true);
  } else {
    for (const ClusterId cluster : forebears_after(kept)) charter.mutable_seed()->add_forebears(cluster);
  }
  charter.mutable_seed()->set_voter(*chosen);
  charter.mutable_seed()->set_size(databases[*chosen].size());
  charter.mutable_seed()->set_checksum(databases[*chosen].checksum());
  return completion;
}

// Asks each about the revisions that any of them is known to end at. Takes out those that do not
// answer, and returns them.
std::set<int> SeedExchange::examine(Databases& databases) {
  std::set<int> silent;
  for (const auto& [voter, facts] : databases) silent.insert(voter);
  pb::ExamineDatabase request;
  for (auto& [voter, facts] : databases) request.add_revisions(std::exchange(facts, {}).revision());
  const Instant began = now();
  std::size_t ended = 0;
  Signal one_ended;
  Scope calls;
  for (auto& each : databases) {
    calls.spawn([&] {
      if (const auto reply = ask<pb::DatabaseFacts>(each.first, request))
        each.second = reply->message, silent.erase(each.first);
      ++ended;
      one_ended.notify();
    });
  }
  one_ended.wait([&] { return 2 * ended >= databases.size(); });
  one_ended.wait_for(kTimeForStragglers + (now() - began), [&] { return ended == databases.size(); });
  calls.cancel();
  calls.join();
  for (const int voter : silent) databases.erase(voter);
  return silent;
}

pb::DatabaseFacts SeedExchange::examine_own(const pb::ExamineDatabase& request) {
  const auto turn = one_examination_.acquire();
  if (!is_enlisted_) throw Failure(error(Code::unavailable, "This voter is no longer enlisted."));
  auto database = open_ ? std::move(open_) : host_.open_old_database();
  const pb::DatabaseFacts facts = database->examine(request);
  if (is_enlisted_) open_ = std::move(database);
  return facts;
}

// Every founder is in touch with the caller, but perhaps not with every other.
Buffer SeedExchange::read_seed(const pb::Charter& charter, Bytes offset, Bytes size) {
  pb::ReadSeed request;
  request.set_voter(charter.seed().voter());
  request.set_offset(offset);
  request.set_size(size);
  if (gossip_.is_in_touch_with(request.voter())) return read(request);
  return ask<pb::SeedPiece>(charter.caller(), request)->payload;
}

Buffer SeedExchange::read(const pb::ReadSeed& request) {
  validate(request.offset() >= 0 && is_below(request.size() - 1, kSeedPiece), "a piece of a seed is small");
  if (request.voter() == voters_.me) return host_.read_old_database(request.offset(), request.size());
  return ask<pb::SeedPiece>(request.voter(), request)->payload;
}

}  // namespace farsolve::control
