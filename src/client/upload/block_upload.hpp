#pragma once

#include <memory_resource>

#include "client/rows/array_view.hpp"
#include "client/upload/held_parts.hpp"
#include "client/upload/send_queue.hpp"
#include "client/upload/strip_upload.hpp"

namespace farsolve::client {

class DraftMemory;

// Uploads a matrix, or one sender's share of it, that is handed over in blocks of any shape and in any order.
// Blocks that make a whole part here are sent as that part, and the rest as pieces, many to a request.
// Any number of threads may call it. Calls throw Failure, and are safe to repeat.
class BlockUpload {
 public:
  // Creates the job if need be. `shape` is the document that does so. The upload is opened with the first
  // block.
  BlockUpload(Failover& cluster, std::string id, Json shape, UploadObserver observer = {});
  // Drops what has not been sent.
  ~BlockUpload() { closing_ = true; }

  const MatrixParts& cut() const { return cut_; }

  // Without an issued one, the run is private. It must come before the first block.
  void name_run(const std::string& run);
  bool has_blocks() const { return joined_; }
  // Tells the service that this sender cannot read its rows again, if `shape` said that it can.
  void declare_not_rereadable();
  // Copies the block, which is these rows and columns of A. If an entry is not finite, none is taken. Of
  // a block that is much larger than the memory for sending, the whole parts are stored before it returns.
  void put(const StridedRange& rows, const StridedRange& columns, const ArrayView& block);
  // For RowRun. The first is empty unless that strip, with so many from it on, may be coded, and the second
  // false if it is not after all. A sender that codes does not read its rows again before the commit.
  void set_coding(Coding coding) { coding_ = coding; }
  Buffer room_for_strip(Index strip, Index strips);
  bool put_strip(Index strip, const Buffer& rows);
  // Returns once the cluster has all that was put. If the job has been committed without that, it fails with
  // conflict, unless this is the whole of the job's matrix.
  void flush();
  // For a sender that will not commit, and so would not learn that the job has refused its whole matrix.
  void check_taken() const;
  // Voids what all senders of the run have sent.
  void abort();
  // For a job that lacks rows. It may have taken none for a while, being committed and not yet acknowledged.
  void send_again_what_is_put();
  // Fails with conflict unless the job, which somebody else has committed, has all that was put.
  void confirm();
  // Which parts the cluster has whole. It sends all first.
  std::vector<bool> stored_parts();

  // Flushes, and tells a commit from here which matrix it means.
  void prepare(Submission& submission);

  UploadCounts counts() const;

 private:
  struct Unzeroed : std::pmr::polymorphic_allocator<double> {
    using polymorphic_allocator::polymorphic_allocator;
    template <class>
    struct rebind {
      using other = Unzeroed;
    };
    void construct(double*) {}
    void construct(double* place, double number) { *place = number; }
  };
  struct Draft {
    MatrixPiece piece;
    std::vector<double, Unzeroed> numbers;

    Bytes cost() const { return Bytes(sizeof(Draft) + numbers.capacity() * kNumberBytes); }
    bool extend(const Draft& next);
  };
  struct Drafts {
    std::pmr::vector<Draft> of_part;
    Index entries = 0;
  };
  struct Home {
    std::map<Index, Drafts> parts;
    Bytes cost = 0;
  };

  // The part whose rows are being put one after another.
  struct OpenPart {
    Index index, rows;
    Buffer bytes;
  };

  void begin_taking();
  bool send_in_place(const std::vector<MatrixPiece>& pieces, const ArrayView& block);
  void allow_memory(Bytes taken);
  void take(const MatrixPiece& piece, const ArrayView& entries);
  void take_rows(const MatrixPiece& piece, const ArrayView& entries);
  void close_open_part();
  void draft(const MatrixPiece& piece, const ArrayView& entries);
  void learn_what_is_stored(Index if_begun);
  void note_sent(const Part& part);
  void make_room_for_a_draft();
  void keep(Draft draft);
  void send_if_whole(Home& home, Index part);
  void send_part(Index part, Buffer bytes);
  void send_some_drafts(Home& home);
  void enqueue(Bytes size, Bytes of_matrix, std::function<void()> send, Seconds delay = {});
  void send_everything();
  void despite_lost_strips(const std::function<void()>& step);
  bool is_closed() const;
  bool has_all_in_strips() const { return strips_ && strips_->is_whole_matrix(); }
  void compare(const Json& committed);
  void join();
  void refuse_two_contents() const;
  void finish();
  void hold_to(const Json& committed);
  void open_again();
  void despite_expiry(const std::function<void()>& request);

  Failover& cluster_;
  const std::string id_;
  Json shape_;
  std::atomic<bool> rereadable_, joined_ = false, closing_ = false;
  const UploadObserver observer_;
  Uploader uploader_;
  MatrixParts cut_;
  std::atomic<Index> offered_ = 0;  // parts and pieces

  std::mutex taking_;  // one block is copied at a time, which bounds the memory
  const std::shared_ptr<DraftMemory> draft_memory_;
  std::map<Index, Home> homes_;
  std::optional<OpenPart> open_part_;
  std::shared_ptr<HeldParts> held_parts_;  // the latest, which wait for more
  Bytes taken_ = 0, memory_;               // of A, and for sending
  bool knows_what_is_stored_ = false;
  // These hold until the next block is put.
  bool is_flushed_ = true;
  Json recognised_input_;         // of a job that somebody else has committed, with this whole matrix
  PartDigests recognised_parts_;  // of that, if it took a comparison to tell

  mutable std::mutex sending_;
  PartDigests digests_;  // of the parts that were sent whole
  Fingerprint fingerprint_;
  bool has_replaced_a_part_ = false;
  Bytes done_ = 0;
  std::atomic<Coding> coding_ = Coding::automatic;
  std::set<Index> strips_taken_;
  const std::shared_ptr<void> strips_held_ = std::make_shared<char>();  // each buffer has a share in it
  bool has_lost_strips_ = false;
  // Last, since their threads use all the rest.
  std::optional<StripUpload> strips_;
  SendQueue queue_;
};

}  // namespace farsolve::client
