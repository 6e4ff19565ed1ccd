#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/etcd/etcd_transport.hpp"
#include "control/etcd/key_value.hpp"
#include "farsolve/etcd.pb.h"

namespace farsolve::control {

// Compares one voter's database with the others', a page at a time and round and round, so that damage which
// nobody reads does not add up. Calls wait in a fiber.
class DatabaseCheck {
 public:
  DatabaseCheck(EtcdTransport& transport, const NodeConfig& config);

  // Returns once a majority of all the voters have just agreed with each other, and not with this one.
  // Meanwhile it takes the lead from any voter that it sees outnumbered, this one included.
  void wait_for_damage();
  // For a database that has been replaced by a copy of the leader's. Never waits.
  void start_over() { starts_over_ = true; }

 private:
  bool page_is_damaged();
  Result<Outcome> read_page(const Address& voter, Revision at);
  std::optional<Outcome> page_of_majority(Revision at, const Result<Outcome>& mine);
  pb::etcd::StatusReply status_of(const Address& voter);
  void pass_lead(const std::vector<Address>& from, const Address& to);
  bool has_long_refused();
  void turn_page(const std::vector<Entry>& page);

  EtcdTransport& transport_;
  Address self_;
  std::vector<Address> others_;
  std::string first_key_;
  Index page_size_;
  bool is_first_round_ = true;
  bool starts_over_ = false;
  bool hurries_ = false;  // to the next page
  Bytes bytes_read_ = 0;  // since the last rest
  Index refusals_ = 0;    // by this voter, in a row
};

// Lets damaged voters leave one at a time.
class ReplacementTurn {
 public:
  explicit ReplacementTurn(std::string self) : self_(std::move(self)) {}

  // Whether this voter may leave now. `all_vote` asks whether no other is being replaced. Throws Failure.
  bool take(KeyValue& etcd, const std::function<bool()>& all_vote);

 private:
  std::string self_;
  Revision last_turn_ = 0;
  Instant noticed_at_;
};

}  // namespace farsolve::control
