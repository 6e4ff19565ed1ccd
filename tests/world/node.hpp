#pragma once

#include <deque>
#include <functional>
#include <string>

#include "core/runtime/rpc.hpp"
#include "tests/world/links.hpp"
#include "tests/world/simulated_disk.hpp"

namespace farsolve::net {
class Router;
}

namespace farsolve::world {

// A simulated machine: a drive that lasts, and one process after another. Its address is its name.
class Node {
 public:
  Node(std::string name, std::string site, Timeline& timeline, const Conditions& conditions, Links& links);

  const std::string& name() const { return name_; }
  const std::string& site() const { return site_; }
  const Address& address() const { return name_; }
  Runtime& runtime() { return runtime_; }
  Drive& drive() { return drive_; }

  // The latest process's. Those of a dead process stay valid, but reach nothing.
  Network& network() { return processes_.back().port; }
  Disk& disk() { return processes_.back().disk; }
  net::Router* router() { return processes_.back().router.get(); }  // null unless the world is routed
  Rpc& rpc() { return processes_.back().rpc; }

  // Runs `main` in a fiber now, and again after each restart. It keeps the node's objects on its
  // stack and ends with sleep_forever(), so that a crash destroys them.
  void boot(std::function<void()> main);
  // A fiber that dies with the process. It starts once the previous process has unwound.
  void spawn(std::function<void()> body);
  // From a fiber: runs `body` on this node and waits. Fails with unavailable if the process dies first.
  Status try_run(const std::function<void()>& body);
  void run(const std::function<void()>& body) { try_run(body).value(); }

  // None of the faults waits.
  void crash();                       // SIGKILL: unsynced writes survive, and peers see a reset
  void lose_power(bool torn = true);  // peers hear only silence
  void wipe();                        // a crash and an empty drive
  void restart();                     // crashes first if need be
  void pause();
  void resume() { runtime_.resume(); }
  // The offset moves only the wall clock. At a rate of 1.1, timers ring a tenth early too.
  void skew_clock(Seconds offset, double rate = 1) { runtime_.skew_clock(offset, rate); }
  void set_slowdown(double factor) { runtime_.set_slowdown(factor); }  // of offloaded work

  bool up() const { return up_; }
  Index starts() const { return std::ssize(processes_); }
  bool paused() const { return runtime_.paused(); }
  // Whether no fiber started through this class is left.
  bool idle() const;
  void wait_until_idle();

 private:
  struct Process {
    explicit Process(Node& node);
    Port port;
    std::shared_ptr<net::Router> router;
    std::unique_ptr<Network> tap;
    SimulatedDisk disk;
    Rpc rpc;
    Scope fibers;
  };

  void stop(bool silently);

  const std::string name_;
  const std::string site_;
  Timeline& timeline_;
  const Conditions& conditions_;
  Links& links_;
  SimulatedRuntime runtime_;
  Drive drive_;
  std::function<void()> main_;
  std::deque<Process> processes_;
  bool up_ = true;
};

[[noreturn]] void sleep_forever();

}  // namespace farsolve::world
