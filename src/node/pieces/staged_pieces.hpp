#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "core/api/buckets.hpp"
#include "core/api/matrix_pieces.hpp"
#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {

// Whose pieces they are.
struct UploadKey {
  std::string job_id;
  MatrixParts parts;
  std::uint64_t number = 0;  // see pb::Upload

  std::string bucket() const { return bucket_name("matrix", job_id, number); }
  std::string name() const;
  // Throws Failure unless it is the name of a possible upload.
  static UploadKey parse(std::string_view name);
};

// Fails with no_space unless this much fits beside the last of the disk.
void check_room_for_pieces(Disk& disk, Bytes size);

// The pieces that wait on this worker's disk for the rest of their parts. Those that arrive together share a
// file, which goes with the last of them. Calls wait in a fiber, and throw Failure.
class StagedPieces {
 public:
  // These bound the memory for listing them, which is about 150 bytes each.
  static constexpr Index kMostOfOneUpload = Index(1) << 20, kMostOfAll = 3 * kMostOfOneUpload / 2;
  // Overlapping pieces of one part may take so many times its size.
  static constexpr Index kMostCopies = 8;

  // Hears of a stripe whose last piece has gone into a stored part. It must not wait.
  using OnSpent = std::function<void(const UploadKey&, std::uint64_t stripe)>;

  // Reads what an earlier process left, in the background. Calls that need it wait.
  StagedPieces(Runtime& runtime, Disk& disk, OnSpent on_spent = {});

  // Returns once they are durable. The records are intact. Those that will be read soon stay in memory for a
  // while, if there is room.
  void add(const UploadKey& upload, const std::vector<PieceRecord>& records, Reuse reuse = Reuse::soon);
  // Whether it is here, or was until its part was stored. Only the header is needed.
  bool knows(const UploadKey& upload, const PieceRecord& record);
  // The headers of a part's pieces.
  std::vector<PieceRecord> list(const UploadKey& upload, Index part);
  // Shows the record to `use`, off the loop. If it is gone or damaged, it is forgotten instead.
  void read(const UploadKey& upload, const PieceRecord& header, const std::function<void(PieceRecord)>& use);
  // The same for many, in any order. Those in memory share one trip off the loop.
  void read_each(const UploadKey& upload, const std::vector<PieceRecord>& headers,
                 const std::function<void(PieceRecord)>& use);
  // How many entries are here of a part, and of each. Overlaps count twice.
  Index entries_of(const UploadKey& upload, Index part);
  std::map<Index, Index> entries_by_part(const UploadKey& upload);
  std::vector<UploadKey> uploads();
  // Of the files that hold an upload's pieces.
  std::vector<Bytes> file_sizes(const std::string& job_id, std::uint64_t number);

  // They are in a stored part now. Their space is freed, and they stay known.
  void absorb(const UploadKey& upload, const std::vector<PieceRecord>& headers);
  // Their space is freed, and they are no longer known.
  void forget(const UploadKey& upload, const std::vector<PieceRecord>& headers);
  void forget_absorbed(const UploadKey& upload, Index part);
  void drop(const UploadKey& upload);

  // Which stripe has a piece's parity: see piece_parity.hpp. A restart voids them all, and damage to a piece
  // voids its own.
  bool lacks_stripe(const UploadKey& upload, const PieceRecord& header);  // although it waits here
  void set_stripe(const UploadKey& upload, const std::vector<PieceRecord>& headers, std::uint64_t stripe);
  void void_stripe(const UploadKey& upload, std::uint64_t stripe);
  std::vector<std::uint64_t> stripes(const UploadKey& upload) const;

 private:
  struct FileState {
    std::string path;
    Buffer bytes = {};  // while they are kept in memory
  };
  using File = std::shared_ptr<FileState>;  // the last owner has it removed
  using Key = std::array<char, PieceRecord::kDigestSize>;
  struct Slot {
    MatrixPiece piece;
    File file;  // none once it is absorbed
    Bytes offset;
    std::uint64_t checksum;
    std::uint64_t stripe = 0;
  };
  struct Part {
    std::map<Key, Slot> slots;
    Index entries = 0;  // in files
  };
  struct Upload {
    std::string job_id;
    std::map<Index, Part> parts;
    Index pieces = 0;
    std::vector<std::pair<File::weak_type, Bytes>> files;
    std::map<std::uint64_t, Index> stripes;  // that are not void: how many of their pieces still wait
  };

  static Key key_of(const PieceRecord& record);
  void load(const Disk::Entry& entry);
  File own_file(std::string path);
  void check_room(const UploadKey& upload, const std::vector<PieceRecord>& records);
  bool keep_in_memory(const File& file, const Buffer& bytes);
  void write(const File& file, const Buffer& bytes, Reuse reuse);
  void enter(const UploadKey& upload, const std::vector<PieceRecord>& records,
             const std::vector<std::uint64_t>& checksums, const File& file);
  // These wait until the disk has been read, and return null if there is none.
  Part* find(const UploadKey& upload, Index part);
  Slot* find(const UploadKey& upload, const PieceRecord& record);
  void await_loading();

  Disk& disk_;
  const OnSpent on_spent_;
  std::vector<std::string> unused_files_;
  std::vector<File::weak_type> in_memory_;
  Signal changed_;
  bool loaded_ = false;
  std::map<std::string, Upload> uploads_;
  Scope scope_;
};

}  // namespace farsolve::node
