#include "tests/world/node.hpp"

#include <algorithm>

#include "net/paths/router.hpp"

namespace farsolve::world {

Node::Process::Process(Node& node)
    : port(node.links_, node.runtime_, node.name_, node.site_),
      router(node.conditions_.routed ? std::make_shared<net::Router>(node.runtime_, port) : nullptr),
      tap(router ? std::make_unique<Tap>(node.links_, port, *router) : nullptr),
      disk(node.drive_, node.timeline_, node.conditions_),
      rpc(node.runtime_, tap ? *tap : port),
      fibers(node.runtime_) {}

Node::Node(std::string name, std::string site, Timeline& timeline, const Conditions& conditions, Links& links)
    : name_(std::move(name)),
      site_(std::move(site)),
      timeline_(timeline),
      conditions_(conditions),
      links_(links),
      runtime_(timeline, conditions),
      drive_(timeline) {
  processes_.emplace_back(*this);
}

void Node::boot(std::function<void()> main) {
  main_ = std::move(main);
  spawn(main_);
}

void Node::spawn(std::function<void()> body) {
  if (!up_) return;
  processes_.back().fibers.spawn([this, earlier = processes_.size() - 1, body = std::move(body)] {
    for (std::size_t process = 0; process < earlier; ++process) processes_[process].fibers.join();
    body();
  });
}

Status Node::try_run(const std::function<void()>& body) {
  bool finished = false;
  bool ended = false;
  std::exception_ptr thrown;
  Signal changed;
  Signal abandoned;
  bool caller_left = false;

  // Dropped with the fiber's captures, even if a crash keeps it from starting.
  std::shared_ptr<void> end_notice(nullptr, [&](void*) {
    ended = true;
    changed.notify();
  });
  spawn([&, end_notice = std::move(end_notice)] {
    const auto attempt = [&] {
      body();
      finished = true;
    };
    try {
      race({[&] { abandoned.wait([&] { return caller_left; }); }, attempt}).value();
    } catch (const std::exception&) {
      thrown = std::current_exception();
    }
  });
  try {
    changed.wait([&] { return ended; });
  } catch (const Cancelled&) {
    caller_left = true;
    abandoned.notify();
    const Shield shield;
    changed.wait([&] { return ended; });
    throw;
  }
  if (thrown) return capture([&] { std::rethrow_exception(thrown); });
  if (!finished) return error(Code::unavailable, "{} is down", name_);
  return {};
}

void Node::stop(bool silently) {
  up_ = false;
  Process& process = processes_.back();
  process.port.close(silently);
  process.disk.disconnect();
  process.fibers.cancel();
  resume();
}

void Node::crash() { stop(false); }

void Node::lose_power(bool torn) {
  stop(true);
  drive_.lose_power(torn);
}

void Node::wipe() {
  crash();
  drive_.wipe();
}

void Node::restart() {
  crash();
  processes_.emplace_back(*this);
  up_ = true;
  if (main_) spawn(main_);
}

void Node::pause() {
  if (up_) runtime_.pause();
}

bool Node::idle() const {
  return std::ranges::all_of(processes_, [](const Process& process) { return process.fibers.size() == 0; });
}

void Node::wait_until_idle() {
  for (std::size_t process = 0; process < processes_.size(); ++process) processes_[process].fibers.join();
}

void sleep_forever() {
  Signal().wait([] { return false; });
  broken_invariant("nothing ends an endless wait", std::source_location::current());
}

}  // namespace farsolve::world
