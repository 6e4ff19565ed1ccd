#include "net/rate_limited_log.hpp"

#include <spdlog/spdlog.h>

#include <map>

namespace farsolve::net {

void warn_rate_limited(Instant now, const std::string& sentence) {
  constexpr Seconds kMemory{60};
  constexpr std::size_t kMostRemembered = 64;
  thread_local std::map<std::string, Instant> said;
  std::erase_if(said, [&](const auto& entry) { return now - entry.second > kMemory; });
  if (said.size() < kMostRemembered && said.emplace(sentence, now).second) spdlog::warn("{}", sentence);
}

}  // namespace farsolve::net
