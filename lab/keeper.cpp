#include "lab/keeper.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "lab/cluster.hpp"

namespace farsolve::lab {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kLookAroundMs = 50;
constexpr Seconds kTimeoutForUp{30};

Descriptor catch_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return Descriptor(checked(signalfd(-1, &signals, SFD_CLOEXEC), "catch signals"));
}

bool deleted(const Descriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) != 0 || status.st_nlink == 0;
}

class Keeper {
 public:
  explicit Keeper(const std::filesystem::path& folder)
      : folder_(folder), lock_(lock_folder(folder)), listener_(folder) {}

  void run() {
    while (!deleted(lock_) && (cluster_ || Clock::now() < give_up_at_)) {
      std::array<pollfd, 3> events{
          {{listener_.socket().get(), POLLIN}, {stop_signals_.get(), POLLIN}, {owner_.get(), POLLIN}}};
      poll(events.data(), events.size(), kLookAroundMs);
      if (events[1].revents || events[2].revents) return;
      if (cluster_) cluster_->look_around();
      if (!events[0].revents) continue;
      listener_.answer([this](const Json& request) { return obey(request.at("verb"), request); });
    }
  }

 private:
  Json obey(const std::string& verb, const Json& request) {
    if (verb == "up") return build(request.at("spec"));
    if (!cluster_) throw Failure(error(Code::unavailable, "the cluster is not up yet"));
    if (verb == "info") return cluster_->describe();
    if (verb == "nodes") return cluster_->describe_nodes();
    if (verb == "namespace") {
      const auto number = site(request);
      return cluster_->on_loopback() ? Json() : Json(cluster_->wan().network_namespace(number).path());
    }

    spdlog::info("{}", request.dump());
    if (verb == "add") return cluster_->add_worker(site(request));
    change(verb, request);
    return {};
  }

  void change(const std::string& verb, const Json& request) {
    const Words names = request.value("names", Words());
    if (verb == "stop") return cluster_->stop(names);
    if (verb == "kill") return cluster_->kill(names);
    if (verb == "restart")
      return cluster_->restart(names, request.value("environment", Words()), request.value("program", ""));
    if (verb == "wipe") return cluster_->wipe(names);
    if (verb == "pause") return cluster_->pause(names);
    if (verb == "resume") return cluster_->signal(names, SIGCONT);
    if (verb == "cut") return cluster_->wan().cut(cut_of(names, request));
    if (verb == "heal") return cluster_->heal();
    if (verb == "shape") return reshape(request, names);
    if (verb == "down") return stop();
    throw Failure(error(Code::invalid, "this cluster's keeper does not know \"{}\"", verb));
  }

  Json build(const ClusterSpec& spec) {
    if (cluster_) throw Failure(error(Code::invalid, "a cluster is up in {} already", folder_.string()));
    give_up_at_ = Clock::now();
    if (spec.owner) owner_ = Descriptor(checked(syscall(SYS_pidfd_open, spec.owner, 0), "watch the owner"));
    return cluster_.emplace(folder_, spec).describe();
  }

  // Frees the folder before the reply, so that `up` may follow at once.
  void stop() {
    cluster_.reset();
    lock_ = Descriptor();
  }

  Cut cut_of(const Words& sites, const Json& request) const {
    Cut cut{.one_way = request.at("one_way"), .keep_clients = request.at("keep_clients")};
    for (const std::string& name : sites) cut.sites.insert(cluster_->site_number(name));
    return cut;
  }

  void reshape(const Json& request, const Words& sites) {
    const Json disk = request.value("disk", Json()), flap = request.value("flap", Json());
    if (!disk.is_null()) cluster_->cap_disk(disk.at(0), disk.at(1));
    if (!flap.is_null())
      cluster_->wan().flap(cut_of({flap.at(0).get<std::string>()}, request),
                           Seconds(flap.at(1).get<double>()));
    if (!request.at("changes").empty() || (disk.is_null() && flap.is_null()))
      reshape_links(request.at("changes"), sites);
  }

  void reshape_links(const Json& changes, const Words& sites) {
    std::optional<std::pair<int, int>> between;
    if (!sites.empty()) between = {cluster_->site_number(sites.at(0)), cluster_->site_number(sites.at(1))};
    if (between && between->first == between->second)
      throw Failure(error(Code::invalid, "--between takes two different sites"));
    cluster_->wan().reshape([&](const WanShape& shape) { return changed(shape, changes); }, between);
  }

  int site(const Json& request) const { return cluster_->site_number(request.at("site")); }

  const std::filesystem::path folder_;
  const Descriptor stop_signals_ = catch_stop_signals();
  Instant give_up_at_ = Clock::now() + kTimeoutForUp;  // if there is no cluster by then
  Descriptor lock_, owner_;
  const Listener listener_;
  std::optional<Cluster> cluster_;
};

}  // namespace

Descriptor lock_folder(const std::filesystem::path& folder) {
  Descriptor lock = open_file(folder / "keeper.lock", O_RDWR | O_CREAT);
  checked(flock(lock.get(), LOCK_EX | LOCK_NB), "be this folder's only keeper");
  return lock;
}

void keep_cluster(const std::filesystem::path& folder) {
  // Inherits a killed voter's etcd, so that it can wait for it too.
  checked(prctl(PR_SET_CHILD_SUBREAPER, 1), "adopt orphans");
  Keeper(folder).run();
}

}  // namespace farsolve::lab
