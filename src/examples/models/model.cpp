#include "examples/models/model.hpp"

#include <algorithm>

namespace farsolve::examples::bem {

Sum operator+(Sum a, const Sum& b) {
  a.terms.insert(a.terms.end(), b.terms.begin(), b.terms.end());
  a.constant += b.constant;
  return a;
}

Sum operator*(double factor, Sum a) {
  if (factor == 0) return {};
  for (Sum::Term& term : a.terms) term.weight *= factor;
  a.constant *= factor;
  return a;
}

Field given(Vec value) { return {Sum{{}, value.x}, Sum{{}, value.y}, Sum{{}, value.z}}; }
Field operator+(const Field& a, const Field& b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }
Field operator*(double factor, const Field& a) { return {factor * a[0], factor * a[1], factor * a[2]}; }
Sum dot(Vec direction, const Field& a) {
  return direction.x * a[0] + direction.y * a[1] + direction.z * a[2];
}

Index Model::add_region(Solid solid, bool bounded) {
  regions.push_back({solid, bounded});
  return std::ssize(regions) - 1;
}

Sum Model::add_unknown(Index region, Kind kind, int component) {
  unknowns.push_back({place, component, region, kind});
  return {{{std::ssize(unknowns) - 1, 1}}};
}

Field Model::add_unknowns(Index region, Kind kind) {
  return {add_unknown(region, kind, 0), add_unknown(region, kind, 1), add_unknown(region, kind, 2)};
}

Index Model::add_element(Index region, const Quad& shape, Field displacement, Field traction,
                         Identity identity) {
  std::vector<Element>& elements = regions[region].elements;
  const Kind kind = identity == Identity::second_face ? Kind::traction : Kind::displacement;
  for (int axis = 0; axis < 3; ++axis)
    equations.push_back({{place, axis, region, kind}, std::ssize(elements)});
  elements.push_back({shape, std::move(displacement), std::move(traction), identity});
  return std::ssize(equations) - 3;
}

Index Model::add_equations(Index region, Kind kind, const Field& zero) {
  for (int axis = 0; axis < 3; ++axis)
    equations.push_back({{place, axis, region, kind}, std::nullopt, zero[axis]});
  return std::ssize(equations) - 3;
}

void Model::add_to_equations(Index first, const Field& more) {
  for (int axis = 0; axis < 3; ++axis)
    equations[first + axis].sum = std::move(equations[first + axis].sum) + more[axis];
}

Numbering Numbering::draw(const Model& model, Noise noise) {
  const bool by_component = noise.below(0, 4) == 0;
  const auto number = [&](const std::vector<Model::Label>& labels, Index way) {
    const auto key = [&](Index i) {
      const Model::Label& label = labels[i];
      const Index kind = Index(label.kind), component = by_component ? label.component : 0;
      const std::array<Index, 2> firsts[] = {
          {0, 0}, {label.region, 0}, {kind, label.region}, {-kind, label.region}, {label.region, kind}};
      return std::tuple(firsts[way], component, label.place);
    };
    std::vector<Index> order(labels.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, key);
    return order;
  };
  std::vector<Model::Label> of_equations;
  for (const Model::Equation& equation : model.equations) of_equations.push_back(equation.label);
  return {number(of_equations, noise.below(1, 5)), number(model.unknowns, noise.below(2, 5))};
}

}  // namespace farsolve::examples::bem
