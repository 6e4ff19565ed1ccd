#include "control/voter/etcd_process.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "core/disk/posix_file.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

namespace fs = std::filesystem;

constexpr Seconds kTimeToHandOver{1.5}, kTimeToRestore{300};

// In the run folder. etcd wants a socket's name to look like host:port.
constexpr char kClientSocket[] = "client:0", kPeerSocket[] = "peer:0";
constexpr char kCaFile[] = "ca.pem", kIdentityFile[] = "node.pem";

std::string url(const Address& address, const Credentials& own) {
  return (own.ca.empty() ? "http://" : "https://") + address;
}

// Whoever can enter it can talk to etcd, so only our user may.
std::shared_ptr<const fs::path> make_run_folder(const EtcdLaunch& launch) {
  const auto remove = [](const fs::path& folder) {
    std::error_code ignored;
    remove_all(folder, ignored);
  };
  remove(launch.run_folder);
  if (mkdir(launch.run_folder.c_str(), S_IRWXU) != 0) throw_file_error(errno, "make", launch.run_folder);
  const auto& [ca, certificate, key] = launch.credentials;
  for (const auto& [name, text] : {std::pair(kCaFile, ca), std::pair(kIdentityFile, certificate + key)}) {
    PosixFile file(launch.run_folder / name, O_WRONLY | O_CREAT);
    chmod((launch.run_folder / name).c_str(), S_IRUSR | S_IWUSR);
    file.write(0, {Buffer::copy_of(text)});
  }
  return {new fs::path(launch.run_folder), [remove](const fs::path* folder) {
            remove(*folder);
            delete folder;
          }};
}

// What both etcd and etcdctl need to know of a new member.
std::vector<std::string> with_identity(std::vector<std::string> words, const EtcdLaunch& launch) {
  const std::string own_url =
      launch.is_alone() ? fmt::format("unix://{}", kPeerSocket) : peer_url(launch.self, launch.credentials);
  std::vector<std::string> members{launch.self.name + "=" + own_url};
  for (const VoterConfig& member : launch.members) {
    if (member.name != launch.self.name)
      members.push_back(member.name + "=" + peer_url(member, launch.credentials));
  }
  for (const std::string& url : launch.retired_urls)
    members.push_back(fmt::format("(retired-{})={}", members.size(), url));
  words.insert(words.end(), {"--name=" + launch.self.name, "--data-dir=" + launch.folder.string(),
                             "--initial-advertise-peer-urls=" + own_url,
                             fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                             fmt::format("--initial-cluster-token={:x}", launch.token)});
  return words;
}

void plant_seed(const EtcdLaunch& launch) {
  ChildProcess restore(
      with_identity({"etcdctl", "snapshot", "restore", launch.seed, "--skip-hash-check"}, launch),
      launch.run_folder, ChildProcess::Output::dropped);
  if (!restore.succeeds_within(kTimeToRestore))
    throw Failure(error(Code::unavailable,
                        "etcdctl could not restore {}. It is damaged, or the disk is full or failing.",
                        launch.seed.string()));
}

std::vector<std::string> command_line(const EtcdLaunch& launch) {
  const Credentials& own = launch.credentials;
  // Each heartbeat wakes every voter, and ten ride out a 2 s pause of the leader. Even a lone member waits
  // some before it elects itself.
  const int heartbeat_ms = launch.is_alone() ? 5 : 300;
  std::vector<std::string> words{
      "etcd",
      fmt::format("--listen-client-urls=unix://{}", kClientSocket),
      "--advertise-client-urls=" + url(launch.self.client_address, own),
      fmt::format("--listen-peer-urls=unix://{}", kPeerSocket),
      fmt::format("--initial-cluster-state={}", launch.joining ? "existing" : "new"),
      "--pre-vote",
      fmt::format("--heartbeat-interval={}", heartbeat_ms),
      fmt::format("--election-timeout={}", 10 * heartbeat_ms),
      // The check refuses any new member while another is unreachable, so two restarted voters would block
      // each other. We add only learners, which do not count towards the quorum that it protects.
      "--strict-reconfig-check=false",
      "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=2m",
      "--snapshot-count=10000",
      fmt::format("--quota-backend-bytes={}", launch.quota),
      "--enable-grpc-gateway=false",
      "--logger=zap",
      "--log-level=error",
  };
  if (launch.is_alone()) words.push_back("--backend-batch-limit=1");
  if (own.ca.empty()) return words;
  // With which it calls at other voters' proxies.
  words.insert(words.end(), {"--peer-trusted-ca-file", kCaFile, "--peer-cert-file", kIdentityFile,
                             "--peer-key-file", kIdentityFile});
  return words;
}

}  // namespace

std::string peer_url(const VoterConfig& voter, const Credentials& own) {
  return url(voter.peer_address, own);
}

EtcdProcess::EtcdProcess(EventLoop& loop, const EtcdLaunch& launch) : run_folder_(make_run_folder(launch)) {
  std::error_code ignored;
  require(!exists(launch.folder / kEtcdLog, ignored), "etcd never resumes from a disk");
  if (!launch.seed.empty()) plant_seed(launch);
  child_.emplace(with_identity(command_line(launch), launch), *run_folder_, ChildProcess::Output::logged);
  // A new member asks the others whether it has run before, and would lose a second on each that is still
  // asking too. That is over when it has a log.
  while (running() &&
         !(exists(launch.folder / kEtcdLog, ignored) && exists(*run_folder_ / kClientSocket, ignored)))
    sleep_for(Seconds(0.01));
  const auto tls = [&] { return net::tls::Context::for_etcd(launch.credentials); };
  client_proxy_.emplace(loop, launch.self.client_address, tls(), *run_folder_ / kClientSocket);
  if (launch.is_alone()) return;
  peer_proxy_.emplace(loop, launch.self.peer_address, tls(), *run_folder_ / kPeerSocket,
                      launch.knows_members);
}

void EtcdProcess::stop() {
  child_->ask_to_end();
  child_->succeeds_within(kTimeToHandOver);
}

}  // namespace farsolve::control
