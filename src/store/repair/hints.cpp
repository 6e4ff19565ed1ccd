#include "store/repair/hints.hpp"

#include "farsolve/hints.pb.h"

namespace farsolve::store {

void HintSender::add(const std::string& bucket) {
  if (unsent_.empty()) scope_.spawn([this] { send(); });
  unsent_.insert(bucket);
}

void HintSender::send() {
  const std::set<std::string> buckets = std::exchange(unsent_, {});
  if (buckets.size() == 1) {
    pb::StoreReconsider hint;
    hint.set_bucket(*buckets.begin());
    return peers_.tell_everyone(hint);
  }
  pb::StoreReconsiderAll hints;
  hints.mutable_buckets()->Assign(buckets.begin(), buckets.end());
  peers_.tell_everyone(hints);
}

Rpc::Registration listen_for_hints(Rpc& rpc, const std::function<void(const std::string& bucket)>& hear) {
  return std::make_shared<std::pair<Rpc::Registration, Rpc::Registration>>(
      rpc.listen<pb::StoreReconsider>(
          [hear](const Address&, const auto& hint, Buffer) { hear(hint.bucket()); }),
      rpc.listen<pb::StoreReconsiderAll>([hear](const Address&, const auto& hints, Buffer) {
        std::ranges::for_each(hints.buckets(), hear);
      }));
}

}  // namespace farsolve::store
