#pragma once

#include "core/runtime/rpc.hpp"
#include "store/local/local_store.hpp"

namespace farsolve::store {

inline constexpr int kMostFragmentsAtOnce = 64;

// Serves this worker's local store to the others.
class LocalStoreService {
 public:
  // `on_write` comes between a write and its confirmation. It may wait, and throw Failure.
  LocalStoreService(
      Rpc& rpc, LocalStore& local_store, std::function<void()> on_write = [] {});

 private:
  pb::StoreWritten write(const pb::StoreWrite& request, Buffer bytes);
  pb::StoreWritten write(const pb::StoreWriteFragments& request, const Buffer& bytes);
  bool is_busy(Bytes most_waiting) const;
  void check_and_write(const std::vector<LoadedPiece>& pieces, LocalStore::Terms terms);
  void offer_and_write(const LoadedPiece& loaded, LocalStore::Terms terms);
  Result<Buffer> from_neighbour(const pb::StoreWrite& request);
  Buffer cut(const pb::StoreCut& request);
  With<pb::StorePiece> read(const pb::StoreRead& request);
  pb::StoreMark answer_roll_call();
  pb::StorePieces locate(const pb::StoreLocate& request) const;
  pb::StoreRoom room(const pb::StoreAskRoom& request) const;
  pb::StoreBuckets list(const pb::StoreList& request) const;

  Rpc& rpc_;
  LocalStore& local_store_;
  const std::function<void()> on_write_;
  std::multimap<BlockId, Buffer> arriving_;  // whole copies, until they are on the disk
  Signal arrived_;
  Bytes waiting_for_disk_ = 0;
  Semaphore reads_{4, 2};
  // Every worker asks for a blob at the same moment, and their replies queue up here. They share its bytes.
  std::optional<LoadedPiece> last_read_;
  Instant last_read_at_{};
  std::vector<Rpc::Registration> services_;
};

// Serves a call that has no bulk bytes either way.
template <class Request, class Handler>
Rpc::Registration serve(Rpc& rpc, Handler handler) {
  using Reply = std::invoke_result_t<Handler, const Request&>;
  return rpc.serve<Request, Reply>(
      [handler](const Request& request, Buffer) { return With<Reply>{handler(request)}; });
}

}  // namespace farsolve::store
