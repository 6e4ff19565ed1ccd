#include "control/voter/voter.hpp"

#include <unistd.h>

#include <csignal>

#include "control/etcd/etcd_client.hpp"
#include "control/voter/voter_certificates.hpp"
#include "control/voter/voter_supervisor.hpp"
#include "core/disk/folder_disk.hpp"
#include "core/runtime/event_loop.hpp"
#include "core/runtime/watchdog.hpp"
#include "net/tcp_network.hpp"
#include "net/tls/authority.hpp"
#include "net/tls/expiry.hpp"

namespace farsolve::control {
namespace {

void wait_for_one_of(const sigset_t& signals) {
  const timespec no_time{};
  while (sigtimedwait(&signals, nullptr, &no_time) < 0) sleep_for(Seconds(0.1));
}

void supervise(EventLoop& loop, const NodeConfig& config, const sigset_t& stop_signals) {
  EtcdProcess::locate().value();
  const auto network = net::listen_tcp(loop, supervisor_address(own_voter(config).value()),
                                       net::tls::Context::between_nodes(config.tls))
                           .value();
  Rpc rpc(loop, *network);
  FolderDisk disk(config.data_dir, 0);
  const auto transport = make_grpc_transport(loop, config.tls);
  VoterSupervisor supervisor(loop, config, rpc, disk, *transport);
  Scope beside(loop);
  if (!config.tls.certificate.empty()) {
    beside.spawn([&] {
      publish_expiry(*connect_to_etcd(loop, config), config.name,
                     net::tls::expiry_of(config.tls.certificate));
    });
  }
  race({[&] { supervisor.run(); }, [&] { wait_for_one_of(stop_signals); }}).value();
  supervisor.stop();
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
