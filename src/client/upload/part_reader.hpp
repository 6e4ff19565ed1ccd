#pragma once

#include <exception>

#include "client/upload/part.hpp"
#include "client/upload/part_body.hpp"
#include "client/upload/part_buffers.hpp"

namespace farsolve::client {

// Reads parts for the threads that send them, checks their numbers, and fills in their digests. It does so in
// batches, since neighbours are cheaper to hash together, and to fetch from columns (journal/1201).
//
// The last batch of A is given out only once its rows are known to have held still. So an upload that has a
// mixture of two matrices also has a gap, even if its sender dies.
class PartReader {
 public:
  struct Reading {
    // Of one b, and one A or one patch, at most. A b that comes after A is read after it.
    std::span<Part> parts;
    Bytes memory;
    // Whether one whose digest is known is to be read.
    std::function<bool(const Part&)> is_needed;
    const Fingerprint* fingerprint = nullptr;  // for the terms of A's parts
  };

  explicit PartReader(const Reading& reading);

  // Those that it reads, in order.
  const std::vector<Part*>& parts() const { return parts_; }
  // How many are worth taking at a time.
  Index takers() const { return takers_; }
  // Each once, and none before the earlier ones have been asked for. A piece is never compact.
  Body take(Index i);
  // For a source that can be read in any order. It waits for no body that take() has given out.
  Body read_again(const Part& part);
  // After the last take().
  void finish();

 private:
  struct Batch {
    Index first, end;  // of parts_
    bool has_begun = false, is_read = false, is_ready = false;
  };

  void choose_parts(const Reading& reading);
  void form_batches(Bytes memory);
  void watch_matrix(std::span<const Part> all);
  void prepare(Index number);
  std::vector<Buffer> read(std::span<const Part* const> parts, std::vector<Buffer> buffers) const;
  void await(const auto& condition);
  void announce(const auto& change);

  const Fingerprint* const fingerprint_;
  std::vector<Part*> parts_;
  std::optional<PartBuffers> buffers_;
  Index takers_ = 1;
  std::vector<std::unique_ptr<Watch>> watches_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Batch> batches_;
  Index last_of_matrix_ = -1;
  Index supplied_ = 0, read_ = 0;  // all batches before these have their buffers, and have been read
  std::vector<Body> bodies_;       // of the parts that are ready and not taken
  std::exception_ptr failure_;     // the first
};

}  // namespace farsolve::client
