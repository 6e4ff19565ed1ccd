#include "examples/bem/mesh_file.hpp"

#include <algorithm>

#include "examples/bem/structures.hpp"
#include "examples/example.hpp"

namespace farsolve::examples::bem {
namespace {

struct Body {
  std::string_view name;
  Structure (*build)(Noise);
  double density, damping;
};

constexpr Body kBodies[] = {
    {"dam", dam, 2400, 0.05}, {"bridge", bridge, 2500, 0.02}, {"thin-walled", channel, 7850, 0.01}};

}  // namespace

Result<std::vector<double>> mesh_file(std::string_view name, Index n, Seed seed) {
  const Body* body = std::ranges::find(kBodies, name, &Body::name);
  if (body == std::end(kBodies))
    return error(Code::invalid, "only dam, bridge and thin-walled come as models");
  const Structure structure = body->build(Noise(seed));
  const Index least = 3 * std::ssize(structure.faces), most = Family().max_n;
  if (n < least || n > most)
    return error(Code::invalid, "as a model, '{}' needs an n from {} to {}", name, least, most);

  const auto [young_pa, poisson] = structure.material;
  std::vector<double> numbers = {double(n), young_pa, poisson, body->density, body->damping};
  const auto append = [&](Vec v) { numbers.insert(numbers.end(), {v.x, v.y, v.z}); };
  append(structure.gauge);
  const Mesh mesh = make_mesh(structure, n / 3);
  for (Index e = 0; e < n / 3; ++e) {
    std::ranges::for_each(mesh.shapes[e].corners, append);
    numbers.push_back(mesh.elements[e].supported);
    append(mesh.elements[e].given);
  }
  return numbers;
}

}  // namespace farsolve::examples::bem
