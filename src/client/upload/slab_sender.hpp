#pragma once

#include "client/upload/slab_maker.hpp"
#include "client/upload/uploader.hpp"

namespace farsolve::client {

// Makes slabs and sends those that an upload needs. It remembers the cut and the sums from one opening of the
// upload to the next. Its calls throw Failure, and come from one thread at a time.
class SlabSender {
 public:
  // The uploader must outlive it.
  SlabSender(Uploader& uploader, const std::string& job_id, Coding coding);
  ~SlabSender();

  // Null until it has a cut.
  const SlabMaker* maker() const { return maker_.get(); }
  const std::string& cut_sha256() const { return cut_sha256_; }
  void take_cut(const std::string& bytes, bool by_columns);
  // Offers its cut, and takes the one that is in force. If a committed job has lost that, `find_lost` must
  // take it. Returns false if the matrix is not to go in slabs.
  bool agree_on_cut(bool by_columns, const std::function<void()>& find_lost);

  // Hears of each slab that is stored, from any thread, one at a time.
  using OnDone = std::function<void(Index slab, bool was_sent)>;
  // Before any of the rest. What was on its way is dropped.
  void begin(Bytes memory, codec::Effort cheapest, OnDone on_done);
  // All the lines, which are cheap to read in any order.
  void send(const RowSource& lines);
  // These strips of parts, in order, from rows that begin at `first_row` of A.
  void send(const RowSource& rows, Index first_row, std::span<const Index> strips);
  // Codes a strip of parts in the background, once the last is coded. Should this throw, it is not taken.
  void hand_over(Index strip, Buffer rows);
  // Returns once all that was handed over is stored.
  void drain();
  // Frees the memory for coding.
  void end();

  // The sums of the slabs that it has made.
  PartDigests digests() const;
  // What the commit says of a matrix whose sums are all known.
  Json describe() const;

 private:
  class Outbox;

  Part part_of(Index slab) const;
  bool is_to_code(Index slab) const;

  Uploader& uploader_;
  const std::string job_id_;
  const Coding coding_;
  std::unique_ptr<SlabMaker> maker_;
  std::string cut_bytes_, cut_sha256_;
  std::vector<Bytes> sizes_;        // of the slabs that it has sent
  std::unique_ptr<Outbox> outbox_;  // last, since its threads use all the rest
};

// These are of strips of parts.
RowRange rows_of_strip(const MatrixParts& matrix, Index strip);
// From rows that begin at `first_row` of A.
Buffer read_strip(const RowSource& rows, Index first_row, Index strip);
// What a sender of strips of parts holds at most, beside the slabs on their way.
Bytes memory_for_strips(const MatrixParts& matrix);

}  // namespace farsolve::client
