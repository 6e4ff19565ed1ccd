#include "client/upload/held_parts.hpp"

namespace farsolve::client {

std::optional<Index> HeldParts::add(const Part& part, const Buffer& numbers) {
  const std::lock_guard lock(mutex_);
  if (is_closed_) return {};
  parts_.push_back({{part, {numbers}}});
  return std::ssize(parts_) - 1;
}

HeldParts::Ready HeldParts::prepare(Index number, const Fingerprint& fingerprint, const MatrixParts& cut) {
  (std::lock_guard(mutex_), is_closed_ = true);
  Held& held = parts_[number];
  if (held.is_ready) return held;
  if (const std::lock_guard lock(hashing_); held.part.sha256.empty()) {
    std::vector<Part*> parts;
    std::vector<Buffer> numbers;
    for (Held& each : parts_) {
      if (each.part.sha256.empty() && !each.body.bytes.empty())
        parts.push_back(&each.part), numbers.push_back(each.body.bytes);
    }
    examine(parts, numbers, cut.n, &fingerprint);
  }
  held.body = Body::in_place_of(held.body.bytes);
  held.is_ready = true;
  return held;
}

void HeldParts::drop(Index number) {
  const std::scoped_lock lock(hashing_, mutex_);
  parts_[number].body = {};
}

}  // namespace farsolve::client
