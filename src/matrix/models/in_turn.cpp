#include "matrix/models/in_turn.hpp"

#include "farsolve/model.pb.h"

namespace farsolve::matrix {
namespace {

constexpr Seconds kBetweenPings{0.1}, kTimeToAnswer{0.2};
// One may be missed because this worker was paused.
constexpr Index kMissedInARow = 2;

}  // namespace

void await_silence(Rpc& rpc, const Address& worker) {
  for (Index missed = 0; missed < kMissedInARow;) {
    if (missed == 0) sleep_for(kBetweenPings);
    missed = rpc.call<pb::GetModelFile>(worker, pb::GetModelFile(), kTimeToAnswer) ? 0 : missed + 1;
  }
}

}  // namespace farsolve::matrix
