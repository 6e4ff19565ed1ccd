#include "node/pieces/staged_pieces.hpp"

#include <charconv>
#include <cstring>

#include "core/api/job_id.hpp"
#include "core/digest.hpp"
#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "node/jobs/admission.hpp"
#include "store/repair/stripe_census.hpp"

namespace farsolve::node {
namespace {

// A file in it is named for its upload, and a random number.
const std::string kFolder = "pieces";
// As in the store, the last of a disk is for recording the ends of jobs.
constexpr Bytes kMostSpared = 256 * kMiB, kDiskPerSpared = 64;
// Most pieces wait only a moment for the rest of their parts. The page cache would cost twenty times as much
// as to write them past it, and keep them in memory meanwhile.
constexpr Bytes kLargeFile = 256 * kKiB, kMostInMemory = 128 * kMiB;
constexpr Seconds kLongestInMemory{10};

std::string_view take_last_field(std::string_view& name) {
  const std::size_t dot = name.rfind('.');
  if (dot == name.npos) return std::exchange(name, {});
  return std::exchange(name, name.substr(0, dot)).substr(dot + 1);
}

}  // namespace

std::string UploadKey::name() const { return store::upload_name(job_id, parts, number); }

UploadKey UploadKey::parse(std::string_view name) {
  Shape shape;
  shape.dtype = shape.matrix_dtype = parse_dtype(take_last_field(name)).value();
  const std::string_view n = take_last_field(name);
  std::from_chars(n.begin(), n.end(), shape.n);
  check_shape(shape).value();
  std::uint64_t number = 0;
  const std::size_t dash = name.find('-');
  if (dash != name.npos) std::from_chars(name.begin() + dash + 1, name.end(), number, 16);
  const std::string id = from_hex(name.substr(0, dash)).value();
  check_job_id(id).value();
  return {id, shape.parts(), number};
}

void check_room_for_pieces(Disk& disk, Bytes size) {
  const Disk::Space space = disk.space();
  if (space.free - size < std::min(kMostSpared, space.total / kDiskPerSpared))
    throw Failure(error(Code::no_space, "a worker has no room for more pieces"));
}

StagedPieces::StagedPieces(Runtime& runtime, Disk& disk, OnSpent on_spent)
    : disk_(disk), on_spent_(std::move(on_spent)), scope_(runtime) {
  scope_.spawn([this] {
    if (const auto files = disk_.list(kFolder)) {
      for (const Disk::Entry& file : files.value()) std::ignore = capture([&] { load(file); });
    }
    loaded_ = true;
    changed_.notify();
    for (;;) {
      changed_.wait([&] { return !unused_files_.empty(); });
      for (const std::string& path : std::exchange(unused_files_, {})) std::ignore = disk_.remove(path);
    }
  });
}

// A file that was being written when the worker died is removed whole: nobody was told that it is here.
void StagedPieces::load(const Disk::Entry& entry) {
  if (entry.size < 0) return;  // the next start may be able to examine it
  const File file = own_file(kFolder + "/" + entry.name);
  std::string_view name = entry.name;
  take_last_field(name);
  const UploadKey upload = UploadKey::parse(name);
  if (entry.size > kMaxPiecesBytes) return;
  const Buffer bytes = disk_.read(file->path, 0, entry.size).value();
  std::vector<PieceRecord> records;
  std::vector<std::uint64_t> checksums;
  offload(Lane::io, [&] {
    records = PieceRecord::split(bytes, upload.parts);
    for (const PieceRecord& record : records) checksums.push_back(checksum(record.bytes().view()));
    if (!std::ranges::all_of(records, &PieceRecord::is_intact)) records.clear();
  });
  probe(records.empty() ? "node.pieces_damaged" : "node.pieces_reloaded");
  enter(upload, records, checksums, file);
}

StagedPieces::File StagedPieces::own_file(std::string path) {
  return {new FileState{std::move(path)}, [this](const FileState* unused) {
            unused_files_.push_back(unused->path);
            changed_.notify();
            delete unused;
          }};
}

void StagedPieces::add(const UploadKey& upload, const std::vector<PieceRecord>& records, Reuse reuse) {
  std::vector<PieceRecord> fresh;
  Bytes size = 0;
  for (const PieceRecord& record : records) {
    if (!knows(upload, record)) fresh.push_back(record), size += record.bytes().size();
  }
  if (fresh.empty()) return;
  check_room(upload, fresh);
  const File file = own_file(fmt::format("{}/{}.{:x}", kFolder, upload.name(), this_runtime().random()));
  const Buffer bytes = Buffer::allocate(size);
  std::vector<std::uint64_t> checksums;
  offload(Lane::io, [&] {
    for (std::byte* end = bytes.data(); const PieceRecord& record : fresh) {
      checksums.push_back(checksum(record.bytes().view()));
      end = std::copy_n(record.bytes().data(), record.bytes().size(), end);
    }
  });
  const bool skips_the_cache = size >= kLargeFile && (reuse == Reuse::rarely || keep_in_memory(file, bytes));
  write(file, bytes, skips_the_cache ? Reuse::rarely : Reuse::soon);
  enter(upload, fresh, checksums, file);
}

bool StagedPieces::keep_in_memory(const File& file, const Buffer& bytes) {
  std::erase_if(in_memory_, [](const auto& kept) { return kept.expired() || kept.lock()->bytes.empty(); });
  Bytes size = bytes.size();
  for (const auto& kept : in_memory_) size += kept.lock()->bytes.size();
  if (size > kMostInMemory || memory_is_short()) return false;
  file->bytes = bytes;
  scope_.spawn([kept = in_memory_.emplace_back(file)] {
    sleep_for(kLongestInMemory);
    if (!kept.expired()) kept.lock()->bytes = {};
  });
  return true;
}

// A file ends with its last record, so only whole pages go past the cache.
void StagedPieces::write(const File& file, const Buffer& bytes, Reuse reuse) {
  const Bytes direct = reuse == Reuse::rarely ? bytes.size() / kPageSize * kPageSize : 0;
  Status written;
  if (direct > 0) written = disk_.write(file->path, 0, {bytes.slice(0, direct)}, Reuse::rarely);
  if (written)
    written = disk_.write(file->path, direct, {bytes.slice(direct, bytes.size() - direct)}, Reuse::soon);
  if (written) written = disk_.sync(file->path);
  if (!written && written.error().code != Code::no_space)
    throw Failure({Code::unavailable, written.error().message});
  written.value();
}

void StagedPieces::check_room(const UploadKey& upload, const std::vector<PieceRecord>& records) {
  Bytes size = 0;
  std::map<Index, Index> arriving;
  for (const PieceRecord& record : records) {
    size += record.bytes().size();
    arriving[record.piece().part(upload.parts)] += record.piece().entries();
  }
  for (const auto& [part, entries] : arriving) {
    if (entries_of(upload, part) + entries <= kMostCopies * upload.parts.rows(part) * upload.parts.n)
      continue;
    throw Failure(error(
        Code::invalid, "rows {}-{} of A have been sent {} times over, in different pieces; begin another run",
        upload.parts.first_row(part), upload.parts.first_row(part + 1) - 1, kMostCopies));
  }
  const std::string owner = owner_of(upload.job_id);
  Index own = std::ssize(records), of_owner = own, of_others = 0;
  for (const auto& [name, other] : uploads_)
    (owner_of(other.job_id) == owner ? of_owner : of_others) += other.pieces;
  if (const auto found = uploads_.find(upload.name()); found != uploads_.end()) own += found->second.pieces;
  if (own > kMostOfOneUpload) {
    throw Failure(error(Code::invalid,
                        "a worker takes {} pieces of one matrix; hand it over in larger blocks",
                        kMostOfOneUpload));
  }
  // Each user leaves a third of what the others have left. A full list says nothing of the disks.
  if (const Index most = std::max<Index>(0, kMostOfAll - of_others) * kMostOfOneUpload / kMostOfAll;
      of_owner > most) {
    throw Failure(error(Code::over_quota,
                        "a worker takes {} pieces of the uploads of {} now; hand the matrix over in larger "
                        "blocks, or try again when other uploads have ended",
                        most, owner));
  }
  check_room_for_pieces(disk_, size);
}

// `records` are the whole file.
void StagedPieces::enter(const UploadKey& upload, const std::vector<PieceRecord>& records,
                         const std::vector<std::uint64_t>& checksums, const File& file) {
  Upload& staged = uploads_[upload.name()];
  staged.job_id = upload.job_id;
  Bytes offset = 0;
  for (std::size_t i = 0; i < records.size(); offset += records[i++].bytes().size()) {
    const MatrixPiece& piece = records[i].piece();
    Part& part = staged.parts[piece.part(upload.parts)];
    if (!part.slots.try_emplace(key_of(records[i]), Slot{piece, file, offset, checksums[i]}).second) continue;
    part.entries += piece.entries();
    ++staged.pieces;
  }
  // Only when the list is full, so that the time for each file stays constant.
  if (staged.files.size() == staged.files.capacity()) {
    std::erase_if(staged.files, [](const auto& entry) { return entry.first.expired(); });
    staged.files.reserve(2 * staged.files.size());
  }
  staged.files.emplace_back(file, offset);
}

bool StagedPieces::knows(const UploadKey& upload, const PieceRecord& record) { return find(upload, record); }

std::vector<PieceRecord> StagedPieces::list(const UploadKey& upload, Index index) {
  const Part* part = find(upload, index);
  if (!part) return {};
  std::string headers;
  for (const auto& [key, slot] : part->slots) {
    if (!slot.file) continue;
    headers.append(key.data(), key.size())
        .append(reinterpret_cast<const char*>(&slot.piece), sizeof slot.piece);
  }
  return PieceRecord::split(Buffer::copy_of(headers), upload.parts, PieceRecord::Form::header_only);
}

void StagedPieces::read(const UploadKey& upload, const PieceRecord& header,
                        const std::function<void(PieceRecord)>& use) {
  read_each(upload, {header}, use);
}

void StagedPieces::read_each(const UploadKey& upload, const std::vector<PieceRecord>& headers,
                             const std::function<void(PieceRecord)>& use) {
  struct Wanted {
    const PieceRecord* header;
    Slot slot;
    Bytes size;
    Buffer kept;  // its file
    bool is_intact = false;
  };
  std::vector<Wanted> all;
  for (const PieceRecord& header : headers) {
    if (const Slot* slot = find(upload, header); slot && slot->file)
      all.push_back(
          {&header, *slot, PieceRecord::size_of(slot->piece, upload.parts.dtype), slot->file->bytes});
  }
  const auto use_if_intact = [&](Wanted& wanted, const Buffer& bytes) {
    wanted.is_intact = checksum(bytes.view()) == wanted.slot.checksum;
    if (wanted.is_intact) use(PieceRecord::split(bytes, upload.parts).front());
  };
  const auto is_in_memory = [](const Wanted& wanted) { return !wanted.kept.empty(); };
  if (std::ranges::any_of(all, is_in_memory)) {
    offload(Lane::io, [&] {
      for (Wanted& wanted : all) {
        if (is_in_memory(wanted)) use_if_intact(wanted, wanted.kept.slice(wanted.slot.offset, wanted.size));
      }
    });
  }
  for (Wanted& wanted : all) {
    if (wanted.is_intact) continue;
    std::ignore = disk_.scan(wanted.slot.file->path, wanted.slot.offset, wanted.size, wanted.size,
                             [&](Bytes, const Buffer& bytes) { use_if_intact(wanted, bytes); });
    if (wanted.is_intact) continue;
    probe("node.pieces_damaged");
    void_stripe(upload, wanted.slot.stripe);
    forget(upload, {*wanted.header});
  }
}

Index StagedPieces::entries_of(const UploadKey& upload, Index index) {
  const Part* part = find(upload, index);
  return part ? part->entries : 0;
}

std::map<Index, Index> StagedPieces::entries_by_part(const UploadKey& upload) {
  await_loading();
  std::map<Index, Index> entries;
  const auto staged = uploads_.find(upload.name());
  if (staged == uploads_.end()) return entries;
  for (const auto& [index, part] : staged->second.parts) {
    if (part.entries > 0) entries[index] = part.entries;
  }
  return entries;
}

std::vector<UploadKey> StagedPieces::uploads() {
  await_loading();
  std::vector<UploadKey> keys;
  for (const auto& [name, upload] : uploads_) keys.push_back(UploadKey::parse(name));
  return keys;
}

std::vector<Bytes> StagedPieces::file_sizes(const std::string& job_id, std::uint64_t number) {
  await_loading();
  std::vector<Bytes> sizes;
  for (const auto& [name, upload] : uploads_) {
    if (upload.job_id != job_id || UploadKey::parse(name).number != number) continue;
    for (const auto& [file, size] : upload.files) {
      if (!file.expired()) sizes.push_back(size);
    }
  }
  return sizes;
}

void StagedPieces::absorb(const UploadKey& upload, const std::vector<PieceRecord>& headers) {
  for (const PieceRecord& header : headers) {
    Slot* slot = find(upload, header);
    if (!slot || !std::exchange(slot->file, nullptr)) continue;
    find(upload, header.piece().part(upload.parts))->entries -= slot->piece.entries();
    auto& stripes = uploads_.at(upload.name()).stripes;
    if (const auto stripe = stripes.find(slot->stripe); stripe != stripes.end() && --stripe->second == 0)
      stripes.erase(stripe), on_spent_(upload, slot->stripe);
  }
}

void StagedPieces::forget(const UploadKey& upload, const std::vector<PieceRecord>& headers) {
  absorb(upload, headers);
  for (const PieceRecord& header : headers) {
    if (Part* part = find(upload, header.piece().part(upload.parts)))
      uploads_.at(upload.name()).pieces -= Index(part->slots.erase(key_of(header)));
  }
}

void StagedPieces::forget_absorbed(const UploadKey& upload, Index index) {
  Part* part = find(upload, index);
  if (!part) return;
  uploads_.at(upload.name()).pieces -=
      Index(std::erase_if(part->slots, [](const auto& entry) { return !entry.second.file; }));
}

void StagedPieces::drop(const UploadKey& upload) { uploads_.erase(upload.name()); }

bool StagedPieces::lacks_stripe(const UploadKey& upload, const PieceRecord& header) {
  const Slot* slot = find(upload, header);
  return slot && slot->file && !uploads_.at(upload.name()).stripes.contains(slot->stripe);
}

void StagedPieces::set_stripe(const UploadKey& upload, const std::vector<PieceRecord>& headers,
                              std::uint64_t stripe) {
  bool is_spent = true;
  for (const PieceRecord& header : headers) {
    if (!lacks_stripe(upload, header)) continue;
    find(upload, header)->stripe = stripe;
    ++uploads_.at(upload.name()).stripes[stripe];
    is_spent = false;
  }
  if (is_spent) on_spent_(upload, stripe);
}

void StagedPieces::void_stripe(const UploadKey& upload, std::uint64_t stripe) {
  if (const auto staged = uploads_.find(upload.name()); staged != uploads_.end())
    staged->second.stripes.erase(stripe);
}

std::vector<std::uint64_t> StagedPieces::stripes(const UploadKey& upload) const {
  std::vector<std::uint64_t> numbers;
  if (const auto staged = uploads_.find(upload.name()); staged != uploads_.end()) {
    for (const auto& [stripe, pieces] : staged->second.stripes) numbers.push_back(stripe);
  }
  return numbers;
}

StagedPieces::Key StagedPieces::key_of(const PieceRecord& record) {
  Key key;
  std::ranges::copy(record.digest(), key.begin());
  return key;
}

StagedPieces::Part* StagedPieces::find(const UploadKey& upload, Index index) {
  await_loading();
  const auto staged = uploads_.find(upload.name());
  if (staged == uploads_.end()) return nullptr;
  const auto part = staged->second.parts.find(index);
  return part == staged->second.parts.end() ? nullptr : &part->second;
}

StagedPieces::Slot* StagedPieces::find(const UploadKey& upload, const PieceRecord& record) {
  Part* part = find(upload, record.piece().part(upload.parts));
  if (!part) return nullptr;
  const auto slot = part->slots.find(key_of(record));
  return slot == part->slots.end() ? nullptr : &slot->second;
}

void StagedPieces::await_loading() {
  if (!loaded_) changed_.wait([&] { return loaded_; });
}

}  // namespace farsolve::node
