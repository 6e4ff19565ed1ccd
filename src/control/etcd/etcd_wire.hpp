#pragma once

#include <vector>

#include "control/etcd/key_value.hpp"
#include "farsolve/etcd.pb.h"

// KeyValue's transactions as etcd's messages.
namespace farsolve::control {

pb::etcd::Txn commit_request(const Transaction& transaction);
pb::etcd::Txn peek_request(const std::vector<Read>& reads);
Outcome outcome_of(const pb::etcd::TxnReply& reply);

}  // namespace farsolve::control
