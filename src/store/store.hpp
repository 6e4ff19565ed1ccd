#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/buckets.hpp"
#include "core/config.hpp"
#include "core/digest.hpp"
#include "core/directory.hpp"
#include "core/disk.hpp"
#include "core/rpc.hpp"
#include "farsolve/job.pb.h"

namespace farsolve::store {

// A bucket is a set of blocks that are kept and dropped together. Blocks with one index and different
// digests coexist, so racing writers cannot spoil each other's data.
struct BlockId {
  std::string bucket;  // of [a-z0-9.-]
  Index index = 0;
  Digest digest;

  auto operator<=>(const BlockId&) const = default;
};

struct Receipt {
  std::vector<std::string> sites;  // that hold a whole copy
  Bytes wan_bytes = 0;
};

struct Holding {
  BlockId id;
  // The names of the workers with a whole copy, the home copy's first. Empty if only parity is left.
  std::vector<std::string> holders;
  bool protected_fully = false;  // as put() leaves it
  Bytes wan_bytes = 0;           // what its put() sent between sites
};

using farsolve::Retention;

// One worker's part of the store of immutable blocks, and its door to the rest. Calls wait in a fiber.
class Store {
 public:
  Store(Runtime& runtime, Rpc& rpc, Disk& disk, const Directory& directory, const Settings& settings);
  ~Store();

  // Reads what the disk holds, then serves it.
  Status open();

  // Returns once whole copies at two sites, and parity that outlives any minority of the workers,
  // are fsynced. `id.digest` is trusted. One copy goes to `home_site` if it can; empty means this one.
  Result<Receipt> put(const BlockId& id, Buffer bytes, const std::string& home_site = {});
  // Checked bytes, from this disk, else from `holders`, else from any copy, else from parity.
  Result<Buffer> get(const BlockId& id, const std::vector<std::string>& holders = {});
  // What the workers that answer in time hold of a bucket, sorted.
  Result<std::vector<Holding>> inventory(const std::string& bucket);
  // Best effort, for blocks that have been superseded.
  void erase(const BlockId& id);

  // Bytes of any size, as blocks 0, 1, ... of a bucket.
  Result<pb::Blob> put_blob(const std::string& bucket, Buffer bytes);
  Result<Buffer> get_blob(const pb::Blob& blob);

  // Starts collection, repair and scrubbing. `retention` may wait; when it fails, the bucket is kept.
  void maintain(std::function<Result<Retention>(const std::string& bucket)> retention);
};

}  // namespace farsolve::store
