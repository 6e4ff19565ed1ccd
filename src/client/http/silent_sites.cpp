#include "client/http/silent_sites.hpp"

#include <fstream>
#include <utility>

#include "core/digest.hpp"

namespace farsolve::client {

namespace fs = std::filesystem;

fs::path SilentSites::usual_folder() {
  if (const char* cache = std::getenv("XDG_CACHE_HOME"); cache && *cache == '/')
    return fs::path(cache) / "farsolve";
  const char* home = std::getenv("HOME");
  return home && *home == '/' ? fs::path(home) / ".cache/farsolve" : fs::path();
}

SilentSites::SilentSites(const std::vector<Endpoint>& endpoints, const fs::path& folder) {
  for (const Endpoint& endpoint : endpoints) {
    if (endpoint.site.empty() || sites_.contains(endpoint.site)) continue;
    Site& site = sites_[endpoint.site];
    if (folder.empty()) continue;
    site.mark = folder / fmt::format("silent-site-{:016x}", checksum(endpoint.address));
    std::error_code ignored;
    site.is_silent = exists(site.mark, ignored);
  }
}

bool SilentSites::contains(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto site = sites_.find(name);
  return site != sites_.end() && site->second.is_silent;
}

void SilentSites::note_answer(const std::string& name) {
  const std::lock_guard lock(mutex_);
  Site& site = sites_[name];
  site.answered_at = std::chrono::steady_clock::now();
  std::error_code ignored;
  if (std::exchange(site.is_silent, false)) remove(site.mark, ignored);
}

void SilentSites::note_silence(const std::string& name, Instant since) {
  const std::lock_guard lock(mutex_);
  Site& site = sites_[name];
  if (name.empty() || site.answered_at > since || std::exchange(site.is_silent, true) || site.mark.empty())
    return;
  std::error_code ignored;
  create_directories(site.mark.parent_path(), ignored);
  std::ofstream{site.mark, std::ios::app};
}

}  // namespace farsolve::client
