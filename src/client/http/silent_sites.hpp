#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "client/http/endpoints.hpp"

namespace farsolve::client {

// The sites that have left a request unanswered, and have answered none since. Later commands know them by
// empty files in ~/.cache/farsolve, if those can be written. Any number of threads may use it.
class SilentSites {
 public:
  explicit SilentSites(const std::vector<Endpoint>& endpoints,
                       const std::filesystem::path& folder = usual_folder());

  bool contains(const std::string& site) const;
  void note_answer(const std::string& site);
  void note_silence(const std::string& site, Instant since);

 private:
  struct Site {
    std::filesystem::path mark;  // empty if there is no folder
    bool is_silent = false;
    Instant answered_at = Instant::min();
  };

  static std::filesystem::path usual_folder();

  mutable std::mutex mutex_;
  std::map<std::string, Site> sites_;
};

}  // namespace farsolve::client
