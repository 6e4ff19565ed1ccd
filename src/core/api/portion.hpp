#pragma once

namespace farsolve {

// How much of a bucket a worker gives up. The spares are all but the home copies.
enum class Portion { spares, everything };

}  // namespace farsolve
