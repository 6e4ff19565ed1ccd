#pragma once

namespace farsolve::control {

// A voter of 256 workers needs a quarter of a core, and needs it promptly. Beside a worker, a client and the
// network's own work, a fair share of one core is less. So this puts the voter before them, if it has the
// right. Threads and processes that the calling thread starts afterwards inherit that, and so etcd does.
void take_precedence();

}  // namespace farsolve::control
