#pragma once

#include "core/runtime/rpc.hpp"
#include "farsolve/stripes.pb.h"
#include "node/pieces/staged_pieces.hpp"

namespace farsolve::node {

bool is_sound(const pb::StripeFragment& header);

// This worker's fragments of stripes, at most one of each, and each in a file of its own. Calls wait in a
// fiber, and throw Failure.
class StripeFragments {
 public:
  struct Held {
    int needed = 0;
    Bytes file_size = 0;
  };
  using ByStripe = std::map<std::uint64_t, Held>;

  // The first call reads what an earlier process left.
  explicit StripeFragments(Disk& disk) : disk_(disk) {}

  // Returns once it is durable.
  void add(const pb::StripeFragment& header, const Buffer& bytes);
  // Fails with not_found if it is not here. One that is damaged is dropped first.
  With<pb::StripeFragment> read(const std::string& upload, std::uint64_t stripe);
  // By the upload's name. It is valid until the next wait.
  const std::map<std::string, ByStripe>& all();
  ByStripe of(const std::string& upload);
  void drop(const std::string& upload, std::uint64_t stripe);

 private:
  void load(const Disk::Entry& file);

  Disk& disk_;
  std::map<std::string, ByStripe> held_;
  bool loaded_ = false;
  Semaphore loading_{1};
};

}  // namespace farsolve::node
