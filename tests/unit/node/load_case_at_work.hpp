#pragma once

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {

// Opens a load case, and has its client ask again and again. So it holds its matrix while the scope lasts.
[[nodiscard]] inline std::unique_ptr<Scope> keep_load_case_at_work(Cluster& cluster, const std::string& id,
                                                                   const Shape& shape,
                                                                   const std::string& matrix_of) {
  const auto open = [=](Worker& w) { return w.uploads().create(id, shape, matrix_of, {}, {}, {true}); };
  cluster.at("a1", open).value();
  auto scope = std::make_unique<Scope>();
  scope->spawn([&cluster, open] {
    for (;; sleep_for(Seconds(8))) std::ignore = cluster.at("a1", open);
  });
  return scope;
}

}  // namespace farsolve::node
