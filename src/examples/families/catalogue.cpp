#include <algorithm>

#include "examples/example.hpp"
#include "examples/families/families.hpp"

namespace farsolve::examples {

std::span<const Family> catalogue(Dtype dtype) {
  if (dtype == pb::COMPLEX128) return complex_families();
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

std::vector<Family> all_families(Dtype dtype) {
  std::vector<Family> all(catalogue(dtype).begin(), catalogue(dtype).end());
  std::ranges::copy(engineering_models(dtype), std::back_inserter(all));
  return all;
}

Result<std::unique_ptr<Example>> make_example(std::string_view name, Index n, Seed seed) {
  std::vector<std::string_view> names;
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    for (const Family& family : all_families(dtype)) {
      names.push_back(family.name);
      if (family.name != name) continue;
      if (n >= family.min_n && n <= family.max_n) return family.make(n, Noise(seed));
      return error(Code::invalid, "The example '{}' needs an n from {} to {}, not {}.", name, family.min_n,
                   family.max_n, n);
    }
  }
  return error(Code::invalid, "There is no example called '{}'. Choose one of: {}.", name,
               fmt::join(names, ", "));
}

}  // namespace farsolve::examples
