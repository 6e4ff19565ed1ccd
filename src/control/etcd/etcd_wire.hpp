#pragma once

#include <vector>

#include "control/etcd/etcd_transport.hpp"
#include "control/etcd/key_value.hpp"
#include "farsolve/etcd.pb.h"

// KeyValue's transactions as etcd's messages.
namespace farsolve::control {

pb::etcd::Txn commit_request(const Transaction& transaction);
pb::etcd::Txn peek_request(const std::vector<Read>& reads, Revision at = 0);
Outcome outcome_of(const pb::etcd::TxnReply& reply);
Result<Outcome> outcome_of(const Result<std::string>& reply);

// Each voter judges a transaction's conditions by its own database. So a commit writes down how they came
// out, and any voter can then be asked whether it was applied at a revision, and with which outcome.
struct Receipt {
  std::string key;
  std::uint64_t number;  // of this commit alone

  std::string value(bool held) const;
  // The last read must be of the key.
  bool is_in(const Outcome& outcome) const;
};
pb::etcd::Txn commit_request(const Transaction& transaction, const Receipt& receipt);

// Waits in a fiber.
Result<std::string> call_voter(EtcdTransport& transport, const EtcdCall& call);

}  // namespace farsolve::control
