#pragma once

#include <set>

#include "control/voter/member_host.hpp"
#include "control/voter/seed_choice.hpp"
#include "control/voter/voter_gossip.hpp"

namespace farsolve::control {

// Lets the founders of a cluster compare their old databases, and copy the chosen one. Lives in a fiber.
class SeedExchange {
 public:
  SeedExchange(Rpc& rpc, const VoterList& voters, const VoterGossip& gossip, MemberHost& host);

  // This voter's database may be examined only while it is enlisted. Never waits.
  void set_enlisted(bool enlisted);
  // A caller may have gone on without waiting for it.
  void await_end_of_examination() { std::ignore = one_examination_.acquire(); }
  // For a caller: adds the number and the seed to a charter that has its founders.
  enum class Completion {
    sure,
    unsure,     // too few databases are sound to be sure that one has the last commit
    must_wait,  // see may_found()
  };
  Completion complete(pb::Charter& charter);
  // Throws Failure.
  Buffer read_seed(const pb::Charter& charter, Bytes offset, Bytes size);

 private:
  template <class Reply, class Request>
  Result<With<Reply>> ask(int voter, const Request& request);
  std::set<int> examine(Databases& databases);
  pb::DatabaseFacts examine_own(const pb::ExamineDatabase& request);
  Buffer read(const pb::ReadSeed& request);

  Rpc& rpc_;
  const VoterList& voters_;
  const VoterGossip& gossip_;
  MemberHost& host_;
  bool is_enlisted_ = false;
  std::unique_ptr<MemberHost::OldDatabase> open_;  // between two examinations
  Semaphore one_examination_{1};
  Rpc::Registration examiner_, reader_;
};

}  // namespace farsolve::control
