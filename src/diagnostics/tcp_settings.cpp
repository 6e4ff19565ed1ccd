#include "diagnostics/tcp_settings.hpp"

#include <fstream>

#include "core/units.hpp"

namespace farsolve::diagnostics {
namespace {

// Fills 2 Gbit/s at 40 ms, with room for the kernel's own share of the buffer.
constexpr Bytes kLeastBuffer = 16 * kMiB;

// The last of its words, which for a buffer is the limit. Empty if this system does not show it.
std::string setting(const std::string& name) {
  std::ifstream file("/proc/sys/net/ipv4/" + name);
  std::string last;
  for (std::string word; file >> word;) last = word;
  return last;
}

}  // namespace

std::vector<std::string> poor_tcp_settings() {
  std::vector<std::string> poor;
  const auto check = [&](const std::string& name, const auto& is_good) {
    const std::string value = setting(name);
    if (!value.empty() && !is_good(value)) poor.push_back(name + " = " + value);
  };
  for (const char* buffer : {"tcp_rmem", "tcp_wmem"})
    check(buffer, [](const std::string& limit) { return std::atoll(limit.c_str()) >= kLeastBuffer; });
  check("tcp_slow_start_after_idle", [](const std::string& value) { return value == "0"; });
  check("tcp_congestion_control", [](const std::string& value) { return value == "bbr"; });
  return poor;
}

}  // namespace farsolve::diagnostics
