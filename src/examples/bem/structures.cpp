#include "examples/bem/structures.hpp"

#include <algorithm>

namespace farsolve::examples::bem {
namespace {

struct Point {
  double x, z;
};

struct Section {
  // Each has the material on its left.
  std::vector<std::vector<Point>> outlines;
  // Convex and anticlockwise. Together they cover the material.
  std::vector<std::array<Point, 4>> cells;
};

std::array<Point, 4> rectangle(double left, double right, double bottom, double top) {
  return {{{left, bottom}, {right, bottom}, {right, top}, {left, top}}};
}

// The surface of the section drawn out from y = 0 to y = length, all of it free and unloaded.
std::vector<Face> extrude(const Section& section, double length) {
  const auto front = [](Point p) { return Vec{p.x, 0, p.z}; };
  const auto back = [&](Point p) { return Vec{p.x, length, p.z}; };
  std::vector<Face> faces;
  for (const std::vector<Point>& outline : section.outlines) {
    for (std::size_t k = 0; k < outline.size(); ++k) {
      const Point from = outline[k];
      const Point to = outline[(k + 1) % outline.size()];
      faces.push_back({Quad{{front(from), back(from), back(to), front(to)}}});
    }
  }
  for (const auto& [a, b, c, d] : section.cells) {
    faces.push_back({Quad{{front(a), front(b), front(c), front(d)}}});
    faces.push_back({Quad{{back(b), back(a), back(d), back(c)}}});
  }
  return faces;
}

bool looks(const Face& face, Vec direction) { return dot(face.quad.normal(), direction) > 0.999; }

// Draws nominal values, each off by up to a tenth.
auto variations(Noise noise) {
  return [noise, k = Index{0}](double nominal) mutable { return nominal * noise.between(k++, 0.9, 1.1); };
}

}  // namespace

Structure dam(Noise noise) {
  auto about = variations(noise);
  const double height = about(100);
  const double base = about(0.8 * height);
  const double crest = about(10);
  const double neck = height - about(12);
  const double water_level = height - about(5);
  const Section section{{{{0, height}, {0, 0}, {base, 0}, {crest, neck}, {crest, height}}},
                        {{{{0, 0}, {base, 0}, {crest, neck}, {0, neck}}}, rectangle(0, crest, neck, height)}};

  Structure dam{{about(30e9), about(0.2)}, extrude(section, about(60)), {crest, 25, height / 2}};
  for (Face& face : dam.faces) {
    face.supported = looks(face, {0, 0, -1});
    if (!looks(face, {-1, 0, 0})) continue;
    face.given = [=](Vec point, Vec normal) {
      return -kWaterPaPerM * std::max(0.0, water_level - point.z) * normal;
    };
  }
  return dam;
}

Structure bridge(Noise noise) {
  auto about = variations(noise);
  const double depth = about(3);
  const double edge = about(5.5);  // half the deck's width
  const double out = about(3);     // half the box's
  const double in = out - about(0.6);
  const double floor = about(0.4);
  const double roof = depth - about(0.4);
  const double traffic_pa = about(9e3);
  const std::vector<Point> outside{{edge, depth}, {-edge, depth}, {-edge, roof}, {-out, roof},
                                   {-out, 0},     {out, 0},       {out, roof},   {edge, roof}};
  const std::vector<Point> inside{{-in, floor}, {-in, roof}, {in, roof}, {in, floor}};
  const Section section{{outside, inside},
                        {rectangle(-edge, edge, roof, depth), rectangle(-out, -in, floor, roof),
                         rectangle(in, out, floor, roof), rectangle(-out, out, 0, floor)}};

  Structure bridge{{about(35e9), about(0.2)}, extrude(section, about(30)), {(in + out) / 2, 15, depth / 2}};
  for (Face& face : bridge.faces) face.supported = looks(face, {0, -1, 0}) || looks(face, {0, 1, 0});
  Face& deck = bridge.faces.front();
  deck.given = [=](Vec, Vec normal) { return -traffic_pa * normal; };
  return bridge;
}

Structure channel(Noise noise) {
  auto about = variations(noise);
  const double depth = about(0.2);
  const double flange = about(0.08);
  const double wall = about(0.004);
  const double top = depth - wall;
  const double shear_pa = about(2e6);
  const std::vector<Point> outline{{flange, depth}, {0, depth},   {0, 0},      {flange, 0},
                                   {flange, wall},  {wall, wall}, {wall, top}, {flange, top}};
  const Section section{
      {outline},
      {rectangle(0, flange, 0, wall), rectangle(0, wall, wall, top), rectangle(0, flange, top, depth)}};

  Structure channel{{about(210e9), about(0.3)}, extrude(section, about(1)), {wall / 2, 0.8, depth / 2}};
  for (Face& face : channel.faces) {
    face.supported = looks(face, {0, -1, 0});
    if (looks(face, {0, 1, 0})) face.given = [=](Vec, Vec) { return Vec{0, 0, -shear_pa}; };
  }
  return channel;
}

Structure adrift_dam(Noise noise) {
  Structure block = dam(noise);
  for (Face& face : block.faces) face.supported = false;
  return block;
}

Structure submerged_dam(Noise noise) {
  Structure block = adrift_dam(noise);
  for (Face& face : block.faces) face.given = [](Vec, Vec normal) { return -1e6 * normal; };
  return block;
}

}  // namespace farsolve::examples::bem
