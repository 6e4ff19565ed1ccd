#include "node/ingest/greeter.hpp"

#include <algorithm>

#include "farsolve/assembly.pb.h"

namespace farsolve::node {
namespace {

// With more workers than that, many compress nothing, and most pairs never meet.
constexpr Index kFewestWorkers = 32, kMostWorkers = 320;
// A smaller matrix has arrived before the greetings have.
constexpr Bytes kLeastShare = 256 * kMiB;
constexpr Seconds kBetweenGreetings{0.03};
// A worker's parts can be far apart, when one slow link feeds all.
constexpr Seconds kKeptAfterPart{90};

std::vector<Member> live_in(const Directory& directory) {
  std::vector<Member> workers = directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live; });
  return workers;
}

bool is_worth_it(Index workers, Bytes matrix_size) {
  return kFewestWorkers <= workers && workers <= kMostWorkers && matrix_size / workers >= kLeastShare;
}

}  // namespace

Greeter::Greeter(Runtime& runtime, Rpc& rpc, const Directory& directory)
    : runtime_(runtime),
      rpc_(rpc),
      directory_(directory),
      listener_(rpc.listen<pb::Greeting>([this](const Address&, const pb::Greeting& greeting, Buffer) {
        if (greeting.matrix_size() > 0)
          note_part(live_in(directory_), directory_.self().name, greeting.matrix_size());
      })),
      scope_(runtime) {}

void Greeter::note_part(const std::vector<Member>& workers, const std::string& self, Bytes matrix_size) {
  const Index count = std::ssize(workers);
  if (!is_worth_it(count, matrix_size)) return;
  last_part_ = runtime_.now();
  if (std::exchange(is_active_, true)) return;
  // Each begins with another, so that nobody is greeted by all at once.
  const Index own = std::ranges::find(workers, self, &Member::name) - workers.begin();
  std::vector<Address> peers;
  for (Index i = 1; i <= count; ++i) {
    if (const Member& peer = workers[(own + i) % count]; peer.name != self) peers.push_back(peer.address);
  }
  scope_.spawn([this, peers] { greet(peers), is_active_ = false; });
}

void Greeter::announce(Bytes matrix_size) {
  const std::vector<Member> workers = live_in(directory_);
  if (!is_worth_it(std::ssize(workers), matrix_size)) return;
  pb::Greeting greeting;
  greeting.set_matrix_size(matrix_size);
  for (const Member& worker : workers) rpc_.tell(worker.address, greeting, {}, Priority::urgent);
}

void Greeter::greet(const std::vector<Address>& peers) {
  const Rpc::Registration kept = rpc_.keep_connections();
  for (const Address& peer : peers) {
    for (const Priority priority : {Priority::urgent, Priority::bulk})
      rpc_.tell(peer, pb::Greeting(), {}, priority);
    sleep_for(kBetweenGreetings);
  }
  while (now() < last_part_ + kKeptAfterPart) sleep_for(last_part_ + kKeptAfterPart - now() + Seconds(1));
}

}  // namespace farsolve::node
