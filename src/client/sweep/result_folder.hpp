#pragma once

#include <filesystem>

#include "client/http/failover.hpp"

namespace farsolve::client {

// Where a sweep leaves x-0000.npy, x-0001.npy and so on. Each file's header has a note with the key of its
// system, so the files themselves are all the state that a repetition needs. Calls throw Failure.
class ResultFolder {
 public:
  static constexpr Index kMostFiles = 10'000;

  // Makes the folder, and refuses one that cannot take these results, or whose results are among the
  // `inputs`.
  ResultFolder(std::filesystem::path path, std::vector<std::string> keys,
               const std::vector<std::filesystem::path>& inputs);

  std::string file(Index i) const;
  std::string note(Index i) const;
  bool has(Index i) const;
  // They get the ending .old. One is erased only when download() has written its replacement.
  void set_other_results_aside();
  Status download(Index i, Failover& cluster, const Json& solved) const;

 private:
  const std::filesystem::path path_;
  const std::vector<std::string> keys_;
  std::vector<std::string> set_aside_;
};

}  // namespace farsolve::client
