#include "examples/bem/mesh.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::examples::bem {
namespace {

// A narrow face is one element wide, so its length counts rather than its area.
double element_size(const Quad& quad, Index count) {
  return std::max(std::sqrt(quad.area() / count), std::max(quad.width(), quad.length()) / count);
}

// Gives each further element to the face whose elements are largest.
std::vector<Index> share_out(const std::vector<Face>& faces, Index count) {
  std::vector<Index> shares(faces.size(), 1);
  std::vector<double> sizes;
  for (const Face& face : faces) sizes.push_back(element_size(face.quad, 1));
  for (Index given = std::ssize(faces); given < count; ++given) {
    const Index coarsest = std::ranges::max_element(sizes) - sizes.begin();
    sizes[coarsest] = element_size(faces[coarsest].quad, ++shares[coarsest]);
  }
  return shares;
}

// Constant elements need not meet corner to corner. So a face is laid like brickwork, in courses whose
// counts may differ by one, and can take any number of them.
void lay(const Face& face, Index count, Mesh& mesh) {
  const double square_courses = std::sqrt(count * face.quad.length() / face.quad.width());
  const Index courses = std::clamp<Index>(std::llround(square_courses), 1, count);
  const Vec normal = face.quad.normal();
  for (Index course = 0; course < courses; ++course) {
    const Index first = course * count / courses;
    const Index end = (course + 1) * count / courses;
    const double bricks = end - first;
    for (Index k = 0; k < end - first; ++k) {
      const Quad shape =
          face.quad.part(k / bricks, (k + 1) / bricks, double(first) / count, double(end) / count);
      const Vec centre = shape.centroid();
      mesh.shapes.push_back(shape);
      mesh.elements.push_back(
          {centre, normal, shape.area(), shape.diameter(), face.supported, face.given(centre, normal)});
    }
  }
}

}  // namespace

Mesh make_mesh(const Structure& structure, Index count) {
  require(count >= std::ssize(structure.faces), "every face gets an element");
  const std::vector<Index> shares = share_out(structure.faces, count);
  Mesh mesh;
  for (std::size_t f = 0; f < shares.size(); ++f) lay(structure.faces[f], shares[f], mesh);
  return mesh;
}

}  // namespace farsolve::examples::bem
