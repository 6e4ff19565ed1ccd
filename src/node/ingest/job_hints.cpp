#include "node/ingest/job_hints.hpp"

#include "core/probe.hpp"

namespace farsolve::node {
namespace {

// Or a client could draw its request out, and store a part long after the job has ended.
constexpr Seconds kOldest{2};

}  // namespace

Result<pb::Job> JobHints::peek(const std::string& id, Instant asked_at) {
  std::erase_if(latest_, [](const auto& entry) { return now() - entry.second->began > kOldest; });
  if (const auto found = latest_.find(id); found != latest_.end() && found->second->began > asked_at) {
    probe("node.peek_shared");
    const auto shared = found->second;
    ended_.wait([&] { return shared->outcome.has_value(); });
    return *shared->outcome;
  }
  const auto own = latest_[id] = std::make_shared<Peek>(Peek{now()});
  const std::shared_ptr<void> on_exit(nullptr, [&](void*) {
    if (!own->outcome) own->outcome = error(Code::unavailable, "the request that peeked was cancelled");
    ended_.notify();
  });
  return own->outcome.emplace(table_.peek(id));
}

}  // namespace farsolve::node
