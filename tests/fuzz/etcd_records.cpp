// Every kind of value in etcd, without its checksum: each is changed just after a worker has written it.
#include <deque>

#include "control/etcd/value_checksum.hpp"
#include "core/data_format.hpp"
#include "tests/fuzz/support/story.hpp"
#include "tests/fuzz/support/tamper.hpp"

namespace farsolve::fuzz {
namespace {

void rewrite_victims(node::Cluster& cluster, Trigger& trigger) {
  world::Node& rot = cluster.world.add_node("rot", "a");
  std::deque<control::Transaction> pending;
  Signal chosen;
  cluster.etcd.on_write([&](const Address& writer, const control::Entry& entry) {
    const std::string folder = entry.key.substr(0, entry.key.find('/'));
    Choices* choices =
        writer == rot.address() ? nullptr : trigger.sees(folder == "cluster" ? entry.key : folder);
    if (!choices) return;
    const std::string_view fields = control::without_checksum(entry);
    pending.push_back(
        {.puts = {{entry.key,
                   tampered_message(fields == entry.value ? entry.value : stamped(fields), *choices)}}});
    chosen.notify();
  });
  const std::shared_ptr<void> stop_observing(nullptr, [&](void*) { cluster.etcd.on_write({}); });
  rot.run([&] {
    for (const auto etcd = cluster.etcd.connect(rot);; pending.pop_front()) {
      chosen.wait([&] { return !pending.empty(); });
      std::ignore = etcd->commit(pending.front());
    }
  });
}

}  // namespace

void try_input(std::string_view input) { meddle_in_a_story(input, rewrite_victims); }

}  // namespace farsolve::fuzz
