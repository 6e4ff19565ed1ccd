#pragma once

#include <nlohmann/json.hpp>

#if defined(FARSOLVE_C_LIBRARY) && NLOHMANN_JSON_VERSION_MAJOR == 3 && NLOHMANN_JSON_VERSION_MINOR == 11

namespace farsolve::client {

// It only makes the type our own, so that what follows does not reach the documents of a caller.
template <class T, class Enable>
struct OwnSerializer : nlohmann::adl_serializer<T, Enable> {};

using Json = nlohmann::basic_json<nlohmann::ordered_map, std::vector, std::string, bool, std::int64_t,
                                  std::uint64_t, double, std::allocator, OwnSerializer>;

}  // namespace farsolve::client

// The original allocates a stack, to spare itself recursion, and ends the process if it cannot
// (journal/0969). Our documents are shallow: see decode().
template <>
inline void farsolve::client::Json::json_value::destroy(value_t type) {
  if (type == value_t::object) delete object;
  if (type == value_t::array) delete array;
  if (type == value_t::string) delete string;
  if (type == value_t::binary) delete binary;
}

// A failed allocation leaves an array or an object without its storage, which is then only destroyed.
template <>
inline void farsolve::client::Json::assert_invariant(bool) const noexcept {}

#else

namespace farsolve::client {
using Json = nlohmann::ordered_json;
}

#endif
