#include "core/release.hpp"

namespace farsolve {

const std::string_view kRelease = FARSOLVE_VERSION;
const Index kDataFormat = 6;

}  // namespace farsolve
