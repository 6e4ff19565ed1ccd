#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "hdf5/protocol.hpp"

namespace farsolve::hdf5 {

// A file of named arrays that can be read only from their beginnings. Each is shown as a .npy file. Problems
// are thrown as by refuse().
class Archive {
 public:
  // Fills its argument with the next bytes.
  using Reader = std::function<void(std::span<char>)>;

  virtual ~Archive() = default;

  virtual Index count() const = 0;
  virtual Member describe(Index member) const = 0;
  // A MAT-file may show only now what type and shape the member has.
  virtual Reader open(Index member) const = 0;
};

inline constexpr Index kMostMembers = 100'000;
// Of a MAT-file. It is held in memory whole.
inline constexpr Bytes kLargestVariable = 4096 * kMiB;

std::unique_ptr<Archive> open_npz(const std::string& path);
// Of versions 4 to 7. Loads may be sparse, and are then shown with their zeros. A row of them is a column.
std::unique_ptr<Archive> open_mat_file(const std::string& path, bool for_loads);

// A .npz file, in memory, whose only array is that .npy file. Returns its size, and its bytes.
std::pair<Bytes, Archive::Reader> pack_npz(const std::string& path, const std::string& name);

}  // namespace farsolve::hdf5
