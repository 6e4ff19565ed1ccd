#include "job/protocol/hold_points.hpp"

#include <charconv>
#include <cstdlib>
#include <fstream>
#include <limits>

#include "core/api/job_id.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kLookInterval{0.02};

const char* const kFolder = std::getenv("FARSOLVE_HOLDS");

std::string file_of(const std::string& job_id) { return fmt::format("{}/{}", kFolder, own_id(job_id)); }

std::string held_point(const std::string& job_id) {
  std::string point;
  if (kFolder) std::ifstream(file_of(job_id)) >> point;
  return point;
}

}  // namespace

Index held_step(const std::string& job_id) {
  const std::string point = held_point(job_id);
  Index step = std::numeric_limits<Index>::max();
  std::from_chars(point.data(), point.data() + point.size(), step);
  return step;
}

void wait_while_held(const std::string& job_id, std::string_view point, const std::string& worker) {
  if (held_point(job_id) != point) return;
  std::ofstream(file_of(job_id) + ".reached") << worker;
  while (held_point(job_id) == point) sleep_for(kLookInterval);
}

}  // namespace farsolve::job
