#include "node/pieces/digest_queue.hpp"

#include "core/digest_lanes.hpp"
#include "core/probe.hpp"

namespace farsolve::node {

Digest DigestQueue::digest_of(const Buffer& bytes) {
  const auto own = std::make_shared<Request>(Request{bytes});
  waiting_.push_back(own);
  while (!own->digest) {
    changed_.wait([&] { return own->digest || (!own->taken && idle_threads_ > 0); });
    if (!own->digest) hash_some();
  }
  return *own->digest;
}

void DigestQueue::hash_some() {
  const Shield since_others_wait_for_it;
  std::vector<std::shared_ptr<Request>> batch;
  std::vector<std::string_view> views;
  for (; !waiting_.empty() && batch.size() < kDigestLanes; waiting_.pop_front()) {
    const auto request = waiting_.front().lock();
    if (!request) continue;
    request->taken = true;
    batch.push_back(request), views.push_back(request->bytes.view());
  }
  if (batch.size() > 1) probe("node.hashed_side_by_side");
  --idle_threads_;
  std::vector<Digest> digests;
  offload(Lane::io, [&] { digests = sha256_of_each(views); });
  ++idle_threads_;
  for (std::size_t i = 0; i < batch.size(); ++i) batch[i]->digest = std::move(digests[i]);
  changed_.notify();
}

}  // namespace farsolve::node
