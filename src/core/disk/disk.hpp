#pragma once

#include <functional>
#include <string>
#include <vector>

#include "core/buffer.hpp"
#include "core/error.hpp"

namespace farsolve {

// Whether the bytes will be read again soon, and so deserve the page cache.
enum class Reuse { soon, rarely };

// Is shown bytes a stretch at a time, off the loop. They are valid only during the call.
using Scanner = std::function<void(Bytes offset, const Buffer& stretch)>;

// The seam for a node's data folder. Paths are relative to it, and folders appear as needed.
// Calls wait in the calling fiber. A power loss keeps only what sync() has confirmed.
class Disk {
 public:
  struct Entry {
    std::string name;
    Bytes size;  // negative if the file cannot be examined now
  };
  struct Space {
    Bytes total;
    Bytes free;
  };

  virtual ~Disk() = default;

  // Writes the pieces end to end from `offset`, creating the file if need be. With Reuse::rarely,
  // writes whose offset is a multiple of 4 KiB bypass the cache, and are padded with zeros to one.
  virtual Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) = 0;
  // Makes the file's finished writes, and its name, durable.
  virtual Status sync(const std::string& path) = 0;
  // Fails with not_found if there is no such file, and with corrupt if it is too short.
  virtual Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) = 0;
  // Reads `stride` bytes at a time, few enough for the processor's cache. Offsets count from `offset`. In a
  // file of a set, the scanner may be shown the page cache itself: so check a stretch after using it.
  virtual Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
                      const Scanner& scanner) = 0;
  // Says that the file is one of a set that is read again and again, in large stretches. None of those is let
  // into the page cache at the cost of another, or a set a little too large would miss every time. Never
  // waits.
  virtual void add_to_set(const std::string& /*path*/, const std::string& /*set*/) {}
  // Brings a stretch into the page cache, if scan() would let it in, and has it count as just used.
  virtual Status read_ahead(const std::string& /*path*/, Bytes /*offset*/, Bytes /*size*/) { return {}; }
  // Atomic and durable.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // Removes a file or a whole folder, if it is there.
  virtual Status remove(const std::string& path) = 0;
  // Sorted by name; empty if there is no such folder.
  virtual Result<std::vector<Entry>> list(const std::string& folder) = 0;
  virtual Space space() = 0;

  // Zeroed memory that the kernel may page out to this disk. It does not survive the process.
  virtual Result<Buffer> spill_area(Bytes size) = 0;
};

}  // namespace farsolve
