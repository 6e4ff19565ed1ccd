#pragma once

#include "core/error.hpp"

// The refusal of a request whose version is no longer current. After this conflict alone, a client asks
// again.
namespace farsolve {

inline Error overtaken() {
  return {Code::conflict, "another change has come since that version; ask for it again"};
}

inline bool is_overtaken(const Error& refusal) {
  return refusal.code == Code::conflict && refusal.message.find(overtaken().message) != std::string::npos;
}

}  // namespace farsolve
