#pragma once

#include <filesystem>

#include "client/http/failover.hpp"

namespace farsolve::client {

// Where a sweep leaves x-0000.npy, x-0001.npy and so on. Each file's header has a note with the key of its
// system, so the files themselves are all the state that a repetition needs. Calls throw Failure.
class ResultFolder {
 public:
  static constexpr Index kMostFiles = 10'000;

  // Makes the folder, and refuses one that cannot take these results.
  ResultFolder(std::filesystem::path path, std::vector<std::string> keys);

  std::string file(Index i) const;
  bool has(Index i) const;
  // Erases the results that are to be replaced. Those past the last key get the ending .old.
  void clear_of_other_results() const;
  Status download(Index i, Failover& cluster, const Json& solved) const;

 private:
  const std::filesystem::path path_;
  const std::vector<std::string> keys_;
};

}  // namespace farsolve::client
