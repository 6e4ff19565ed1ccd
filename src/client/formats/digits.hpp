#pragma once

#include "client/rows/files.hpp"
#include "core/digits.hpp"

namespace farsolve::client {

// Those of a text's numbers.
struct Digits : farsolve::Digits {
  void note_exponents(const ByteSource& text) {
    std::string end(std::min<Bytes>(text.size(), kKiB), ' ');
    text.read(text.size() - std::ssize(end), std::ssize(end), end.data());
    farsolve::Digits::note_exponents(std::move(end));
  }
};

}  // namespace farsolve::client
