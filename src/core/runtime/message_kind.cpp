#include "core/runtime/message_kind.hpp"

#include <string_view>
#include <utility>

#include "core/digest.hpp"

namespace farsolve {
namespace {

// Of the requests, and the whole packages, that have been renamed. Without its line here, nodes of an earlier
// release would not know one. Replies need none, since they do not say what they are.
constexpr std::pair<std::string_view, std::string_view> kFirstNames[] = {
    {"farsolve.pb.AskUtilisations", "farsolve.pb.AskEfforts"},
    {"farsolve.pb.RingPing", "farsolve.pb.Hail"},
    {"farsolve.pb.StoreInventory", "farsolve.pb.StoreSurvey"},
    {"farsolve.pb.StoreRepair", "farsolve.pb.StoreMend"},
    {"farsolve.pb.solving.EndEpoch", "farsolve.pb.solving.Dismiss"},
    {"farsolve.diagnostics.", "farsolve.checkup."},
};

}  // namespace

std::uint64_t message_kind(std::string full_name) {
  for (const auto& [name, first_name] : kFirstNames) {
    if (name.ends_with('.') ? full_name.starts_with(name) : full_name == name)
      return checksum(full_name.replace(0, name.size(), first_name));
  }
  return checksum(full_name);
}

}  // namespace farsolve
