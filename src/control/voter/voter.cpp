#include "control/voter/voter.hpp"

#include <unistd.h>

#include <csignal>

#include "control/voter/etcd_host.hpp"
#include "control/voter/voter_supervisor.hpp"
#include "core/runtime/event_loop.hpp"
#include "core/runtime/watchdog.hpp"
#include "net/tcp_network.hpp"
#include "net/tls/expiry.hpp"

namespace farsolve::control {
namespace {

void wait_for_one_of(const sigset_t& signals) {
  const timespec no_time{};
  while (sigtimedwait(&signals, nullptr, &no_time) < 0) sleep_for(Seconds(0.1));
}

void supervise(EventLoop& loop, const NodeConfig& config, const sigset_t& stop_signals) {
  for (const char* program : {"etcd", "etcdctl"}) ChildProcess::locate(program).value();
  const VoterList voters(config);
  const auto network =
      net::listen_tcp(loop, supervisor_address(voters.self()), net::tls::Context::between_nodes(config.tls))
          .value();
  Rpc rpc(loop, *network);
  EtcdHost host(loop, config, voters);
  VoterSupervisor supervisor(rpc, voters, host);
  race({[&] { supervisor.run(); }, [&] { wait_for_one_of(stop_signals); }}).value();
  host.stop();
}

}  // namespace

Status run_voter(const NodeConfig& config) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  EventLoop loop(1);
  feed_watchdog(loop);
  net::tls::stop_at_expiry(loop, config.tls.certificate);
  return capture([&] { block_on(loop, [&] { supervise(loop, config, stop_signals); }); });
}

}  // namespace farsolve::control
