#include "net/frame.hpp"

#include <algorithm>
#include <bit>
#include <boost/endian/buffers.hpp>
#include <utility>

#include "core/digest.hpp"

namespace farsolve::net {
namespace {

constexpr Bytes kLargestCopied = 16 * kKiB;  // beyond it a system call is cheaper than a copy
constexpr Bytes kStagingSize = 64 * kKiB;
constexpr Bytes kInboxSize = 32 * kKiB;
constexpr Bytes kSliceSize = 512 * kKiB;  // stays in the cache, and keeps each turn of the loop short
constexpr Bytes kLargestHello = 512;

using Trailer = boost::endian::little_uint64_buf_t;

template <class T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

struct Prefix {
  boost::endian::little_uint32_buf_t kind, header_size, payload_size, check;

  std::uint32_t proper_check() const { return checksum(bytes_of(*this).substr(0, offsetof(Prefix, check))); }
};

Prefix prefix_of(const Frame& frame) {
  Prefix prefix{};
  prefix.kind = std::uint32_t(frame.kind);
  prefix.header_size = frame.packet.header.size();
  prefix.payload_size = frame.packet.payload.size();
  prefix.check = prefix.proper_check();
  return prefix;
}

void expect(bool holds, std::string_view complaint) {
  if (!holds) throw Failure({Code::corrupt, std::string(complaint)});
}

using LabelSize = boost::endian::little_uint16_buf_t;

void split_label(Packet& packet) {
  std::string& header = packet.header;
  LabelSize size;
  expect(header.size() >= sizeof size, "a frame has no label");
  const std::size_t end = header.size() - sizeof size;
  header.copy(reinterpret_cast<char*>(size.data()), sizeof size, end);
  expect(size.value() <= end, "a frame's label is too large");
  packet.label = header.substr(end - size.value(), size.value());
  header.resize(end - size.value());
}

}  // namespace

Frame frame_of(Packet packet) {
  if (packet.label.empty()) return {FrameKind::packet, std::move(packet)};
  const std::string label = std::exchange(packet.label, {});
  packet.header.append(label).append(bytes_of(LabelSize(std::uint16_t(label.size()))));
  return {FrameKind::labelled, std::move(packet)};
}

Bytes FrameWriter::memory_of(const Frame& frame) {
  return Bytes(sizeof frame) + std::ssize(frame.packet.header) + frame.packet.payload.size();
}

void FrameWriter::push(Frame frame) {
  queued_ += memory_of(frame);
  shares_.add(frame.packet.due);
  queue_.push_back(std::move(frame));
}

FrameWriter::Batch FrameWriter::next_batch() {
  if (Bytes(staged_.capacity()) > 4 * kStagingSize) std::string().swap(staged_);
  staged_.clear();
  trailer_.clear();
  slice_ = {};
  while (!queue_.empty() && slice_.empty() && std::ssize(staged_) < kStagingSize) {
    if (!payload_sent_) begin_frame();
    const Packet& packet = queue_.front().packet;
    if (packet.payload.size() <= kLargestCopied) {
      stage(packet.payload.view());
      end_frame(staged_);
      continue;
    }
    const Bytes left = packet.payload.size() - *payload_sent_;
    slice_ = packet.payload.slice(*payload_sent_, std::min(left, kSliceSize));
    checksum_ = checksum(slice_.view(), checksum_);
    *payload_sent_ += slice_.size();
    if (slice_.size() == left) end_frame(trailer_);
  }
  return {staged_, slice_.view(), trailer_};
}

void FrameWriter::begin_frame() {
  last_due_ = shares_.next();
  const auto next = std::ranges::find(queue_, last_due_, [](const Frame& frame) { return frame.packet.due; });
  std::rotate(queue_.begin(), next, next + 1);
  stage(bytes_of(prefix_of(queue_.front())));
  stage(queue_.front().packet.header);
  payload_sent_ = 0;
}

void FrameWriter::stage(std::string_view bytes) {
  staged_ += bytes;
  checksum_ = checksum(bytes, checksum_);
}

void FrameWriter::end_frame(std::string& out) {
  out += bytes_of(Trailer(std::exchange(checksum_, 0)));
  payload_sent_.reset();
  shares_.remove(last_due_);
  shares_.charge(last_due_, double(memory_of(queue_.front())));
  queued_ -= memory_of(queue_.front());
  queue_.pop_front();
}

FrameReader::FrameReader() : inbox_(Buffer::allocate(kInboxSize)) {}

bool FrameReader::reads_in_place() const { return std::ssize(unfilled_) > kLargestCopied; }

std::span<char> FrameReader::space() {
  return reads_in_place() ? unfilled_.first(std::min(std::ssize(unfilled_), kSliceSize)) : inbox_.as<char>();
}

Status FrameReader::consume(Bytes count, const std::function<void(Frame)>& on_frame) {
  return capture([&] {
    if (reads_in_place()) return advance(count, on_frame);
    for (std::string_view rest = inbox_.view().substr(0, count); !rest.empty();) {
      const Bytes copied = rest.copy(unfilled_.data(), unfilled_.size());
      rest.remove_prefix(copied);
      advance(copied, on_frame);
    }
  });
}

void FrameReader::advance(Bytes count, const std::function<void(Frame)>& on_frame) {
  if (part_ != Part::trailer) checksum_ = checksum({unfilled_.data(), std::size_t(count)}, checksum_);
  unfilled_ = unfilled_.subspan(count);
  const auto expect_next = [this](Part part, std::span<char> place) { part_ = part, unfilled_ = place; };
  while (unfilled_.empty()) {
    switch (part_) {
      case Part::prefix:
        begin_frame();
        expect_next(Part::header, frame_.packet.header);
        break;
      case Part::header:
        expect_next(Part::payload, frame_.packet.payload.as<char>());
        break;
      case Part::payload:
        expect_next(Part::trailer, trailer_);
        break;
      case Part::trailer:
        end_frame(on_frame);
        expect_next(Part::prefix, prefix_);
        break;
    }
  }
}

void FrameReader::begin_frame() {
  const auto prefix = std::bit_cast<Prefix>(prefix_);
  const auto kind = FrameKind(prefix.kind.value());
  const Bytes header_size = prefix.header_size.value(), payload_size = prefix.payload_size.value();
  if (!std::exchange(greeted_, true)) {
    expect(kind == FrameKind::hello && header_size <= kLargestHello && payload_size == 0,
           "it does not speak farsolve's protocol");
  } else {
    expect(kind == FrameKind::packet || kind == FrameKind::labelled || kind == FrameKind::goodbye,
           "a frame's kind is damaged");
  }
  expect(prefix.check.value() == prefix.proper_check(), "a frame's sizes are damaged");
  expect(header_size <= kLargestHeader && payload_size <= kLargestPayload, "a frame is too large");
  frame_ = {kind, {std::string(header_size, '\0'), Buffer::allocate(payload_size)}};
}

void FrameReader::end_frame(const std::function<void(Frame)>& on_frame) {
  expect(std::bit_cast<Trailer>(trailer_).value() == std::exchange(checksum_, 0), "a frame is damaged");
  if (frame_.kind == FrameKind::labelled) split_label(frame_.packet);
  on_frame(std::move(frame_));
}

}  // namespace farsolve::net
