#include "control/voter/voter_certificates.hpp"

#include "control/etcd/keys.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void publish_expiry(KeyValue& etcd, const std::string& voter, std::chrono::sys_seconds expiry) {
  constexpr Seconds kRetry{2};
  const Transaction note{.puts = {{kExpiries.key(voter), std::to_string(expiry.time_since_epoch().count())}}};
  while (!etcd.commit(note)) sleep_for(kRetry);
}

VoterExpiries voter_expiries(KeyValue& etcd, const std::vector<VoterConfig>& voters) {
  VoterExpiries expiries;
  if (const auto seen = etcd.peek({{kExpiries.all()}})) {
    for (const Entry& entry : seen->reads[0])
      expiries[kExpiries.name(entry)] = std::atof(entry.value.c_str());
  }
  std::erase_if(expiries, [&](const auto& each) {
    return std::ranges::count(voters, each.first, &VoterConfig::name) == 0;
  });
  return expiries;
}

}  // namespace farsolve::control
