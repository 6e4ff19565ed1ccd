#pragma once

#include "core/api/dtype.hpp"
#include "core/directory.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/assembly.pb.h"
#include "matrix/strip_surveys.hpp"

namespace farsolve::node {

// Passes a new cut from worker to worker. Otherwise all of them would fetch its megabyte from its two
// holders, with their first slabs. It crosses to each site once. A worker that misses it reads it from the
// store. With it, a worker knows the strips of which it gets only second copies, and surveys them too.
class CutRelay {
 public:
  CutRelay(Runtime& runtime, Rpc& rpc, const Directory& directory, store::Store& store,
           matrix::StripSurveys& surveys);

  // Never waits.
  void announce(const Buffer& cut, Index n, Dtype dtype, const std::string& bucket);

 private:
  void hear(const pb::CutNews& news, const Buffer& cut);
  void pass_on(pb::CutNews news, std::span<const std::string> names, const Buffer& cut);

  Rpc& rpc_;
  const Directory& directory_;
  store::Store& store_;
  matrix::StripSurveys& surveys_;
  Scope scope_;
  const Rpc::Registration listener_;
};

}  // namespace farsolve::node
