#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include "control/voter/etcd_process.hpp"
#include "control/voter/own_etcd.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

// What it takes to run the real etcd of a single voter.
class LoneEtcd : public testing::Test {
 protected:
  LoneEtcd() { create_directories(folder); }
  ~LoneEtcd() override { remove_all(folder); }

  Result<Outcome> commit(const Transaction& transaction) {
    return capture([&] {
      return outcome_of(etcd.call<pb::etcd::TxnReply>(kTxnMethod, commit_request(transaction), Seconds(60)));
    });
  }

  static void until(const std::function<bool()>& condition) {
    for (const Instant deadline = now() + Seconds(120); !condition(); sleep_for(Seconds(0.02))) {
      if (now() > deadline) throw Failure(error(Code::failed, "the condition was not met in time"));
    }
  }

  // A loopback address of this process's own, so that any port is free.
  const std::string host =
      fmt::format("127.{}.{}.{}", 64 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  const VoterConfig voter{"voter1", "a", host + ":23792", host + ":23802"};
  const std::filesystem::path folder = std::filesystem::temp_directory_path() / ("farsolve-voter-" + host);
  EventLoop loop{1};
  const std::unique_ptr<EtcdTransport> transport = make_grpc_transport(loop, {});
  const OwnEtcd etcd{*transport, voter.client_address};
};

}  // namespace farsolve::control
