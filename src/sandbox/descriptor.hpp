#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "sandbox/blame.hpp"

namespace farsolve::sandbox {

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor other) { return std::swap(number_, other.number_), *this; }
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int get() const { return number_; }

 private:
  int number_;
};

struct Pipe {
  Pipe() {
    int ends[2];
    checked(::pipe2(ends, O_CLOEXEC), "make a pipe");
    reader = Descriptor(ends[0]), writer = Descriptor(ends[1]);
  }

  Descriptor reader, writer;
};

}  // namespace farsolve::sandbox
