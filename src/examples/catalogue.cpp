#include <algorithm>

#include "examples/example.hpp"
#include "examples/noise.hpp"

namespace farsolve::examples {
namespace {

class Random : public Example {
 public:
  Random(Index n, Seed seed) : Example(n), noise_(seed) {}

 private:
  void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const override {
    for (Index i = 0; i < std::ssize(b); ++i) {
      const Noise row = noise_.branch(first_row + i);
      row.fill(a.subspan(i * n(), n()));
      b[i] = row.uniform(n());
    }
  }

  Noise noise_;
};

std::unique_ptr<Example> random(Index n, Seed seed) { return std::make_unique<Random>(n, seed); }

constexpr Family kFamilies[] = {
    {"random", "independent entries, uniform between -1 and 1", Nature::regular, 10'000'000, random},
};

}  // namespace

std::span<const Family> catalogue() { return kFamilies; }

Result<std::unique_ptr<Example>> make_example(std::string_view name, Index n, Seed seed) {
  const auto family = std::ranges::find(kFamilies, name, &Family::name);
  if (family == std::end(kFamilies)) {
    std::vector<std::string_view> names;
    for (const Family& known : kFamilies) names.push_back(known.name);
    return error(Code::invalid, "There is no example called '{}'. Choose one of: {}.", name,
                 fmt::join(names, ", "));
  }
  if (n < 1 || n > family->max_n) {
    return error(Code::invalid, "The example '{}' needs an n from 1 to {}, not {}.", name, family->max_n, n);
  }
  return family->make(n, seed);
}

}  // namespace farsolve::examples
