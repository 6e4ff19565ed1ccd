#include <algorithm>

#include "examples/example.hpp"
#include "examples/families/families.hpp"

namespace farsolve::examples {

std::span<const Family> catalogue() {
  static const std::vector<Family> families = [] {
    std::vector<Family> all;
    for (const auto chapter :
         {bem_families(), plain_families(), conditioned_families(), ranges_families(), slices_families(),
          growth_families(), classic_families(), singular_families()}) {
      all.insert(all.end(), chapter.begin(), chapter.end());
    }
    return all;
  }();
  return families;
}

Result<std::unique_ptr<Example>> make_example(std::string_view name, Index n, Seed seed) {
  const auto family = std::ranges::find(catalogue(), name, &Family::name);
  if (family == catalogue().end()) {
    std::vector<std::string_view> names;
    for (const Family& known : catalogue()) names.push_back(known.name);
    return error(Code::invalid, "There is no example called '{}'. Choose one of: {}.", name,
                 fmt::join(names, ", "));
  }
  if (n < 1 || n > family->max_n) {
    return error(Code::invalid, "The example '{}' needs an n from 1 to {}, not {}.", name, family->max_n, n);
  }
  return family->make(n, Noise(seed));
}

}  // namespace farsolve::examples
