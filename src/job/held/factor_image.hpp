#pragma once

#include <vector>

#include "core/runtime/rpc.hpp"
#include "farsolve/held.pb.h"

namespace farsolve::job {

// The bytes of a resident's factors. A matrix's hosts pass them along a chain, block by block, in half of the
// time that one core would factor. Nothing is judged by factors, so a wrong copy costs only time.
class FactorImage {
 public:
  // Without a `source`, its host fills it.
  FactorImage(pb::solving::GetFactorBlock name, Address source)
      : name_(std::move(name)), source_(std::move(source)) {}

  const Buffer& allocate(Bytes size);
  // Returns whether all of it has come from the source. Waits in a fiber.
  bool fetch(Rpc& rpc);
  void note_filled();
  // Waits for a block that is on its way, and throws Failure for any other that is not there.
  Buffer serve(Index block);

 private:
  Buffer block(Index number) const;

  const pb::solving::GetFactorBlock name_;
  Address source_;  // until no more will come from it
  Buffer bytes_;
  std::vector<bool> is_there_;
  Signal changed_;
};

}  // namespace farsolve::job
