#pragma once

#include <clocale>
#include <cstdlib>
#include <nlohmann/json.hpp>

#if defined(FARSOLVE_C_LIBRARY) && NLOHMANN_JSON_VERSION_MAJOR == 3 && NLOHMANN_JSON_VERSION_MINOR == 11

namespace farsolve::client {

// It only makes the type our own, so that what follows does not reach the documents of a caller.
template <class T, class Enable>
struct OwnSerializer : nlohmann::adl_serializer<T, Enable> {};

using Json = nlohmann::basic_json<nlohmann::ordered_map, std::vector, std::string, bool, std::int64_t,
                                  std::uint64_t, double, std::allocator, OwnSerializer>;
using JsonLexer =
    nlohmann::detail::lexer<Json, nlohmann::detail::iterator_input_adapter<std::string::const_iterator>>;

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

// The originals read numbers in the caller's locale, and end the process if its decimal point has two bytes
// (journal/0999).
template <>
inline char farsolve::client::JsonLexer::get_decimal_point() noexcept {
  return '.';
}

template <>
[[gnu::nonnull]] inline void farsolve::client::JsonLexer::strtof(double& number, const char* text,
                                                                 char** end) noexcept {
  const locale_t plain = newlocale(LC_ALL_MASK, "C", nullptr);  // built in, so it needs no memory
  number = strtod_l(text, end, plain);
  freelocale(plain);
}

#else

namespace farsolve::client {
using Json = nlohmann::ordered_json;
}

#endif
