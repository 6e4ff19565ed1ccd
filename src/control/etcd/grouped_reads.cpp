#include "control/etcd/grouped_reads.hpp"

namespace farsolve::control {
namespace {

constexpr std::size_t kMostReads = 100;  // a transaction holds 128 operations

}  // namespace

Result<Outcome> GroupedReads::commit(const Transaction& transaction) {
  const bool only_reads =
      transaction.conditions.empty() && transaction.puts.empty() && transaction.erasures.empty();
  return only_reads ? join(commits_, transaction.reads) : etcd_.commit(transaction);
}

Result<Outcome> GroupedReads::join(std::shared_ptr<Group>& open, const std::vector<Read>& reads) {
  if (!open || open->reads.size() + reads.size() > kMostReads) {
    open = std::make_shared<Group>();
    scope_.spawn([this, slot = &open, group = open] {
      if (*slot == group) slot->reset();
      group->outcome = slot == &peeks_ ? etcd_.peek(group->reads) : etcd_.commit({.reads = group->reads});
      group->answered.notify();
    });
  }
  const std::shared_ptr<Group> group = open;
  const std::size_t first = group->reads.size();
  group->reads.insert(group->reads.end(), reads.begin(), reads.end());
  group->answered.wait([&] { return group->outcome.has_value(); });
  if (!group->outcome->ok()) return group->outcome->error();

  Outcome& all = group->outcome->value();
  Outcome own{.held = all.held, .revision = all.revision, .reads = {}, .cluster = all.cluster};
  for (std::size_t i = 0; i < reads.size(); ++i) own.reads.push_back(std::move(all.reads.at(first + i)));
  return own;
}

}  // namespace farsolve::control
