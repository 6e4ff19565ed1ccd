#pragma once

#include <array>
#include <deque>
#include <functional>
#include <span>

#include "core/error.hpp"
#include "core/runtime/due.hpp"
#include "core/runtime/network.hpp"

// Packets as a stream of bytes. A frame, little-endian:
//
//   kind (4) | header size (4) | payload size (4) | check of those (4) | header | payload | checksum (8)
//
// The sizes have a check of their own, so that a damaged one is not waited for. The checksum of it all
// comes last, so that both ends compute it piece by piece, while the piece is in the cache.
namespace farsolve::net {

inline constexpr Bytes kLargestHeader = 64 * kMiB;
inline constexpr Bytes kLargestPayload = kGiB;

enum class FrameKind : std::uint32_t {
  hello = 0x504e5346,  // "FSNP". Comes first; see hello.hpp.
  packet = 1,
  goodbye = 2,   // nothing follows, and nothing was lost
  labelled = 3,  // a packet whose header is followed by its label, and the size of that (2)
};

struct Frame {
  FrameKind kind;
  Packet packet = {};
};

Frame frame_of(Packet packet);

// Each job's frames go in their order, and the jobs by their DueShares.
class FrameWriter {
 public:
  using Batch = std::array<std::string_view, 3>;

  static Bytes memory_of(const Frame& frame);

  void push(Frame frame);
  bool empty() const { return queue_.empty(); }
  Bytes queued() const { return queued_; }  // memory held
  // Of the job whose turn is next, which may have to wait for the end of another's frame.
  Due due() const { return empty() ? last_due_ : shares_.next(); }
  // The next bytes to write: many small frames, or a slice of a large one. They are valid until the next
  // call, or release_batch().
  Batch next_batch();
  void release_batch() { slice_ = {}; }

 private:
  void begin_frame();
  void stage(std::string_view bytes);
  void end_frame(std::string& out);

  std::deque<Frame> queue_;
  DueShares shares_{kMostBytesPassed};
  Due last_due_ = kNotDue;
  Bytes queued_ = 0;
  std::optional<Bytes> payload_sent_;  // of the first frame, once it has begun
  std::uint64_t checksum_ = 0;
  std::string staged_;
  Buffer slice_;
  std::string trailer_;
};

class FrameReader {
 public:
  FrameReader();
  FrameReader(const FrameReader&) = delete;

  // Where to read to next: a buffer for many small frames, or a large payload's final place.
  std::span<char> space();
  // How many bytes are sure to follow.
  Bytes awaited() const { return std::ssize(unfilled_); }
  // Takes `count` bytes read into space(), and passes on the frames that they complete. After a
  // failure the stream is useless.
  Status consume(Bytes count, const std::function<void(Frame)>& on_frame);

 private:
  enum class Part { prefix, header, payload, trailer };

  bool reads_in_place() const;
  void advance(Bytes count, const std::function<void(Frame)>& on_frame);
  void begin_frame();
  void end_frame(const std::function<void(Frame)>& on_frame);

  Buffer inbox_;
  std::array<char, 16> prefix_;
  std::array<char, 8> trailer_;
  Part part_ = Part::prefix;
  std::span<char> unfilled_ = prefix_;  // of the current part
  Frame frame_;
  std::uint64_t checksum_ = 0;
  bool greeted_ = false;
};

}  // namespace farsolve::net
