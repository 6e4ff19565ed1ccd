#pragma once

#include <fmt/format.h>

#include <optional>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace farsolve {

// The first five are the command line's exit codes.
enum class Code {
  failed = 1,
  invalid = 2,
  unavailable = 3,
  conflict = 4,
  not_found = 5,
  corrupt,
  no_space,
  fenced,  // a later epoch has taken over
  unauthenticated,
  denied,
  over_quota,
  incomplete,  // only in clients: the kind of invalid that more rows would cure
};

// The caller is not allowed to. The command line exits as for not_found.
constexpr bool is_refusal(Code code) {
  return code == Code::unauthenticated || code == Code::denied || code == Code::over_quota;
}

constexpr int exit_code_of(Code code) {
  if (is_refusal(code)) return int(Code::not_found);
  if (code == Code::incomplete) return int(Code::invalid);
  return int(code <= Code::not_found ? code : Code::unavailable);
}

struct Error {
  Code code;
  std::string message;
};

template <class... Args>
Error error(Code code, fmt::format_string<Args...> sentence, Args&&... args) {
  return {code, fmt::format(sentence, std::forward<Args>(args)...)};
}

// An Error on its way up to the nearest capture().
struct Failure : std::runtime_error {
  explicit Failure(Error cause) : std::runtime_error(cause.message), error(std::move(cause)) {}
  Error error;
};

template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::move(value)) {}
  Result(Error error) : state_(std::move(error)) {}

  bool ok() const { return state_.index() == 0; }
  explicit operator bool() const { return ok(); }
  const Error& error() const { return std::get<1>(state_); }

  // These throw Failure if there is no value.
  T& value() & { return raise(), std::get<0>(state_); }
  const T& value() const& { return raise(), std::get<0>(state_); }
  T value() && { return raise(), std::move(std::get<0>(state_)); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

 private:
  void raise() const {
    if (!ok()) throw Failure(error());
  }

  std::variant<T, Error> state_;
};

template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::move(error)) {}

  bool ok() const { return !error_; }
  explicit operator bool() const { return ok(); }
  const Error& error() const { return error_.value(); }
  void value() const {
    if (error_) throw Failure(*error_);
  }

 private:
  std::optional<Error> error_;
};

using Status = Result<void>;

// Runs `body`, which may call value() freely, and turns the first Failure back into a value.
template <class Body>
auto capture(Body&& body) -> Result<decltype(body())> {
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return {};
    } else {
      return body();
    }
  } catch (const Failure& failure) {
    return failure.error;
  }
}

[[noreturn]] void broken_invariant(std::string_view claim, std::source_location where);

// An assertion that stays on in production: a crashed node costs time, a confused one could cost more.
inline void require(bool holds, std::string_view claim,
                    std::source_location where = std::source_location::current()) {
  if (!holds) broken_invariant(claim, where);
}

}  // namespace farsolve
