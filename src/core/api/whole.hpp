#pragma once

#include "core/units.hpp"

namespace farsolve {

// A job can be submitted in one request if its numbers, and the document that follows them, are no larger.
inline constexpr Bytes kMostWholeBytes = 4 * kMiB, kMostWholeDocumentBytes = 64 * kKiB;

}  // namespace farsolve
