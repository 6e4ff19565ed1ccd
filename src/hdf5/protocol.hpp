#pragma once

#include <sys/socket.h>

#include <array>

#include "core/units.hpp"

// What farsolve and farsolve-hdf5 say to each other, as it lies in memory: they are built and shipped
// together. A reply is its length and its bytes. A negative length precedes a refusal, which completes "<the
// file> ...".
//
//   read FILE DATASET matrix|rhs   replies with a Description, then with the elements of each Selection
//   write FILE DATASET             is sent a Description, then each Selection and its elements; replies with
//                                  nothing to each, and again once the file is closed
//   check FILE DATASET             replies with nothing if the file, if any, holds nothing else
//   unpack FILE npz|mat matrix|rhs replies with the number of its arrays, and with a Member for each; is sent
//                                  the index of one; replies with its size, and then with its bytes in pieces
//   pack FILE NAME                 replies with the size of a .npz of that .npy file, and with it in pieces
namespace farsolve::hdf5 {

inline constexpr int kSocket = 0;  // the helper's end
inline constexpr Bytes kLongestRefusal = 2000;

// A pair is in the file's own order, where the second index runs fastest. A vector has 1 as its second.
using Pair = std::array<Index, 2>;

enum class Element : Index { float64, complex128, int64, uint64 };

struct Description {
  bool operator==(const Description&) const = default;

  Index rank = 0;
  Pair size = {1, 1};
  Pair grain = {1, 1};  // a chunk, if reading any of it costs as much as all
  Element element = Element::float64;
  Index by_columns = 0;  // 1 if its writer means the transpose, as MATLAB does
  // Where its elements begin in the file, if they lie there end to end and need at most to be widened from
  // float32. Otherwise 0.
  Bytes flat_offset = 0;
  double rounding = 0;  // see client::RowSource
};

struct Selection {
  Pair first;
  Pair count;
};

// An array of an archive, as a .npy file.
struct Member {
  std::array<char, 256> name = {};
  std::array<char, 256> start = {};
  Bytes size = 0;
};
inline constexpr Bytes kUnpackedAtOnce = kMiB;
// Of a sparse b, with its zeros. It is held in memory.
inline constexpr Index kMostSparseEntries = 1 << 26;

// These return whether the other end is still there.
inline bool send_all(int socket, const void* bytes, Bytes size) {
  for (Bytes done = 0, sent = 0; done < size; done += sent) {
    sent = ::send(socket, static_cast<const char*>(bytes) + done, size - done, MSG_NOSIGNAL);
    if (sent <= 0) return false;
  }
  return true;
}

inline bool receive_all(int socket, void* out, Bytes size) {
  for (Bytes done = 0, got = 0; done < size; done += got) {
    got = ::recv(socket, static_cast<char*>(out) + done, size - done, MSG_WAITALL);
    if (got <= 0) return false;
  }
  return true;
}

}  // namespace farsolve::hdf5
