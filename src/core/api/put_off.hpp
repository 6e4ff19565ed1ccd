#pragma once

#include "core/error.hpp"

// The refusal for now of a job in one request whose upload has begun. Like any upload, it waits out an
// outage.
namespace farsolve {

inline constexpr std::string_view kPutOff = "the commit is put off: ";

inline Error as_put_off(Error refusal) {
  if (refusal.code == Code::unavailable) refusal.message.insert(0, kPutOff);
  return refusal;
}

inline bool is_put_off(const Error& refusal) { return refusal.message.find(kPutOff) != std::string::npos; }

}  // namespace farsolve
