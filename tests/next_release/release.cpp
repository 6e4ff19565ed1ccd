// Takes the place of src/core/release.cpp in bin/farsolve-next.

#include "core/release.hpp"

namespace farsolve {

const std::string_view kRelease = "0.7.0";
const Index kDataFormat = 7;

}  // namespace farsolve
