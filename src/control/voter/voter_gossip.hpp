#pragma once

#include "control/voter/voter_view.hpp"
#include "core/config.hpp"
#include "core/runtime/rpc.hpp"

namespace farsolve::control {

// Where a voter's supervisor listens: on its peer address, 1,000 ports up.
Address supervisor_address(const VoterConfig& voter);

// The voters in the order of their names, by which supervisors number them.
struct VoterList {
  explicit VoterList(const NodeConfig& config);  // throws Failure unless this node is one of them

  const VoterConfig& self() const { return all[me]; }

  std::vector<VoterConfig> all;
  int me = 0;
};

// Exchanges news with the other supervisors. Lives in a fiber.
class VoterGossip {
 public:
  VoterGossip(Rpc& rpc, const VoterList& voters);

  VoterView view(const pb::VoterNews& own) const;
  bool is_in_touch_with(int voter) const;
  // Tells the others, unless they have just been told the same. Never waits.
  void publish(pb::VoterNews own);

  // Returns when another voter's news has changed, after stir(), or when it is time to publish again.
  void await_change();
  void stir();

 private:
  struct Dated {
    pb::VoterNews news;  // without its sequence
    Index sequence = 0;
    Instant at;
  };

  void receive(pb::VoterNews news);
  bool hears(int voter) const;

  Runtime& runtime_ = this_runtime();
  Rpc& rpc_;
  const VoterList& voters_;
  const std::uint64_t voter_list_, process_;
  std::map<int, Dated> received_;
  Dated published_;
  bool has_changed_ = false;
  Signal changed_;
  Rpc::Registration listener_;
};

}  // namespace farsolve::control
