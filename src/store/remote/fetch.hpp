#pragma once

#include "store/coding/block_health.hpp"
#include "store/local/local_store.hpp"
#include "store/remote/peers.hpp"

namespace farsolve::store {

// Reads blocks from wherever is cheapest.
class Fetcher {
 public:
  struct Located {
    Placement placement;
    bool conclusive = false;  // no worker that could hold more failed to answer
  };
  enum class Until { first_copy, all_answer };

  Fetcher(Peers& peers, LocalStore& local_store);

  // A whole copy: from this disk, else from `holders`, else from any worker, else from fragments.
  Result<LoadedPiece> fetch(const BlockId& id, const std::vector<std::string>& holders);
  Result<LoadedPiece> fetch(const BlockId& id, const Placement& placement);
  Located locate(const BlockId& id, Until until);

 private:
  struct Source {
    Member worker;
    Shape shape;
  };

  std::vector<std::string> guess_holders(const BlockId& id);
  std::optional<LoadedPiece> read_here(const BlockId& id);
  std::optional<LoadedPiece> read_copy(const BlockId& id, const std::vector<std::string>& holders);
  std::optional<LoadedPiece> rebuild(const BlockId& id, const std::vector<LoadedPiece>& fragments);
  // Pieces of `count` different shapes, or none. Sources that fail or lag are replaced by the next.
  std::vector<LoadedPiece> read_any(const BlockId& id, std::vector<Source> sources, Index count);
  Result<LoadedPiece> read_from(const BlockId& id, const Source& source);
  void sort_nearest_first(std::vector<Source>& sources);

  Peers& peers_;
  LocalStore& local_store_;
  Semaphore rebuilds_{2, 1};
};

}  // namespace farsolve::store
