#pragma once

#include "store/coding/plan.hpp"
#include "store/remote/eraser.hpp"
#include "store/remote/local_store_service.hpp"
#include "store/remote/parity_sender.hpp"
#include "store/repair/copy_sender.hpp"
#include "store/repair/hints.hpp"
#include "store/repair/repair_scanner.hpp"
#include "store/repair/trimmer.hpp"
#include "store/store.hpp"

// For the files that define Store.
namespace farsolve::store {

inline Purpose purpose_of(Redundancy redundancy) {
  if (redundancy == Redundancy::one_copy) return Purpose::one_copy;
  return redundancy == Redundancy::full ? Purpose::put : Purpose::copies;
}

struct Store::Parts {
  Runtime& runtime;
  Rpc& rpc;
  Disk& disk;
  Peers peers;
  LocalStore local_store{runtime, disk, peers.self().threads};
  Fetcher fetcher{peers, local_store};
  BlockWriter block_writer{runtime, peers, fetcher};
  Eraser eraser{runtime, peers};
  HintSender hints{runtime, peers};
  MaintenanceThrottle pace;
  std::weak_ptr<DropListener> drop_listener;
  // From open() on.
  std::optional<LocalStoreService> service;
  std::optional<Repairer> repairer;
  std::optional<Trimmer> trimmer;
  std::optional<CopySender> copy_sender;
  std::optional<ParitySender> parity_sender;
  // From maintain() on.
  AskRetention retention;
  std::optional<GarbageCollector> collector;
  std::optional<CacheKeeper> cache_keeper;
  std::optional<RepairScanner> repair_scanner;
  Scope background{runtime};
};

}  // namespace farsolve::store
