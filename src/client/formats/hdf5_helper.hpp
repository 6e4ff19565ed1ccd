#pragma once

#include <string>
#include <vector>

#include "core/units.hpp"
#include "hdf5/protocol.hpp"

namespace farsolve::client {

// One running farsolve-hdf5, from the folder of this program. Every problem, its crash too, is a thrown
// Failure.
class Hdf5Helper {
 public:
  // As an argument, it names the file of `descriptor`, whatever has that file's name by now.
  static constexpr char kOpenFile[] = "/proc/self/fd/3";

  // `file` is for messages.
  Hdf5Helper(std::string file, std::vector<std::string> arguments, int descriptor = -1);
  Hdf5Helper(const Hdf5Helper&) = delete;
  ~Hdf5Helper();

  void send(const void* bytes, Bytes size);
  // A reply of exactly this size.
  void receive(void* out, Bytes size);

 private:
  [[noreturn]] void fail() const;

  const std::string file_;
  int socket_ = -1;
  int process_ = 0;
};

}  // namespace farsolve::client
