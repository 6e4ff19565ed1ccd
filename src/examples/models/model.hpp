#pragma once

#include <optional>

#include "examples/example.hpp"
#include "examples/models/elasticity.hpp"

// A system of boundary-element regions and sparse equations, as a general-purpose code assembles it.
namespace farsolve::examples::bem {

inline constexpr std::array<Vec, 3> kAxes{{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}};

// A linear function of the unknowns.
struct Sum {
  struct Term {
    Index unknown;
    double weight;
  };

  std::vector<Term> terms;
  double constant = 0;
};

Sum operator+(Sum a, const Sum& b);
Sum operator*(double factor, Sum a);

// A vector whose components are such functions.
using Field = std::array<Sum, 3>;

Field given(Vec value);
Field operator+(const Field& a, const Field& b);
Field operator*(double factor, const Field& a);
Sum dot(Vec direction, const Field& a);

// What an unknown is, or what an equation says. Codes number them by these.
enum class Kind { displacement, traction, nodal, constraint };

// The identity that holds at an element's centre. On a crack, the element after the first face's lies on it.
enum class Identity { displacement, first_face, second_face };

struct Model {
  struct Element {
    Quad shape;
    Field displacement, traction;
    Identity identity;
  };
  struct Region {
    Solid solid;
    bool bounded;  // by its elements
    std::vector<Element> elements = {};
  };
  struct Label {
    Index place;  // in the mesher's order
    int component;
    Index region;
    Kind kind;
  };
  // The identity of `element` in the label's region and along its component, if there is one, + sum = 0.
  struct Equation {
    Label label;
    std::optional<Index> element;
    Sum sum;
  };

  Index add_region(Solid solid, bool bounded = true);
  // These three belong to the current place.
  Sum add_unknown(Index region, Kind kind, int component);
  Field add_unknowns(Index region, Kind kind);
  // Returns the number of the first of its three equations.
  Index add_element(Index region, const Quad& shape, Field displacement, Field traction,
                    Identity identity = Identity::displacement);
  // Three that say `zero` = 0. Returns the number of the first.
  Index add_equations(Index region, Kind kind, const Field& zero);
  void add_to_equations(Index first, const Field& more);

  std::vector<Region> regions;
  std::vector<Label> unknowns;
  std::vector<Equation> equations;
  Index place = 0;
  double radians_per_s = 0;  // a harmonic model is complex
};

// For each row and column, the equation or unknown that it is.
struct Numbering {
  std::vector<Index> rows, columns;

  // By place, component, region or kind, in one of the ways that codes do it.
  static Numbering draw(const Model& model, Noise noise);
};

// The model must have as many equations as unknowns.
std::unique_ptr<Example> assemble(Model model, Numbering numbering);

}  // namespace farsolve::examples::bem
