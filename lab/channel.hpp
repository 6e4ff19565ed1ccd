#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "core/error.hpp"
#include "lab/descriptor.hpp"

// How commands reach a cluster's keeper: one JSON request and one reply per connection, on a socket in the
// cluster's folder.
namespace farsolve::lab {

using Json = nlohmann::json;

// Code::unavailable means that no keeper listens.
Result<Json> ask_keeper(const std::filesystem::path& folder, const Json& request);

class Listener {
 public:
  explicit Listener(const std::filesystem::path& folder);

  const Descriptor& socket() const { return socket_; }
  // Waits for one request, and replies with what `handle` returns or throws.
  void answer(const std::function<Json(const Json&)>& handle) const;

 private:
  Descriptor socket_;
};

}  // namespace farsolve::lab
