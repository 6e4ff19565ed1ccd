#include "cli/backup_folder.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "client/rows/parallel.hpp"
#include "core/digest.hpp"
#include "core/release.hpp"
#include "core/validation.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kBlocks[] = "blocks", kIndex[] = "index";
constexpr std::string_view kFirstLine = "farsolve backup 1\n";
constexpr std::size_t kSizeDigits = 8;

BlockKey key_of(const pb::SavedBlock& block) {
  return {block.bucket(), block.index(), std::string(store::content_of(block.name()))};
}

bool are_bytes_of(const pb::SavedBlock& block, std::string_view bytes) {
  return sha256(bytes) == store::own_digest_of(block.name());
}

long checked(long result, std::string_view deed, const fs::path& path) {
  if (result >= 0) return result;
  throw Failure(error(Code::invalid, "cannot {} {}: {}", deed, path.string(), std::strerror(errno)));
}

void write_at(const lab::Descriptor& file, Bytes offset, std::string_view bytes, const fs::path& folder) {
  while (!bytes.empty()) {
    const long written =
        checked(::pwrite(file.get(), bytes.data(), bytes.size(), offset), "write to", folder);
    bytes.remove_prefix(written), offset += written;
  }
}

// A share may show our files as another user's. A new one beside the folder tells as whose.
bool is_ours(const struct stat& folder, const fs::path& path) {
  if (folder.st_uid == ::geteuid()) return true;
  std::string name = path.string() + ".XXXXXX";
  const int file = ::mkostemp(name.data(), O_CLOEXEC);
  if (file < 0) return false;
  struct stat made {};
  const bool is_same = ::fstat(file, &made) == 0 && made.st_uid == folder.st_uid;
  ::close(file), ::unlink(name.c_str());
  return is_same;
}

// "backup/" names the same as "backup".
fs::path with_name(const fs::path& folder) {
  if (folder.empty()) throw Failure(error(Code::invalid, "name the backup's folder"));
  const fs::path whole = fs::absolute(folder);
  return whole.has_filename() ? whole : whole.parent_path();
}

}  // namespace

BackupWriter::BackupWriter(const fs::path& folder)
    : folder_(with_name(folder)), draft_(folder_.string() + ".partial") {
  if (std::error_code unknown; fs::exists(fs::symlink_status(folder_, unknown)))
    throw Failure(error(Code::invalid, "{} exists already; a backup needs a new folder", folder.string()));
  const bool is_new = ::mkdir(draft_.c_str(), 0700) == 0;
  if (!is_new && errno != EEXIST) checked(-1, "make", draft_);
  lock_ = lab::Descriptor(
      int(checked(::open(draft_.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC), "open", draft_)));
  if (::flock(lock_.get(), LOCK_EX | LOCK_NB) < 0 && errno == EWOULDBLOCK)
    throw Failure(error(Code::conflict, "another backup is writing to {}", draft_.string()));
  struct stat opened {
  }, named{};
  checked(::fstat(lock_.get(), &opened), "open", draft_);
  checked(::lstat(draft_.c_str(), &named), "open", draft_);  // another backup may just have finished with it
  const auto is_foreign = [](const fs::directory_entry& file) {
    return file.path().filename() != kBlocks && file.path().filename() != kIndex;
  };
  if (opened.st_ino != named.st_ino || (!is_new && !is_ours(opened, draft_)) ||
      std::ranges::any_of(fs::directory_iterator(draft_), is_foreign))
    throw Failure(
        error(Code::invalid, "{} is in the way, and is no unfinished backup of yours", draft_.string()));
  // Such a share may refuse every change of mode, and has made a new folder as private as it can.
  if (!is_new && (opened.st_mode & 077) != 0) checked(::fchmod(lock_.get(), 0700), "make private", draft_);
  remove_files();
  blocks_ = create(kBlocks);
}

BackupWriter::~BackupWriter() {
  if (is_finished_) return;
  remove_files();
  ::rmdir(draft_.c_str());
}

lab::Descriptor BackupWriter::create(const char* name) const {
  const int file = ::openat(lock_.get(), name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  return lab::Descriptor(int(checked(file, "write to", draft_)));
}

void BackupWriter::remove_files() const {
  for (const char* name : {kIndex, kBlocks}) ::unlinkat(lock_.get(), name, 0);
}

bool BackupWriter::has(const pb::SavedBlock& block) {
  const std::scoped_lock lock(mutex_);
  return saved_.contains(key_of(block));
}

void BackupWriter::add(pb::SavedBlock block, std::string_view bytes) {
  if (!are_bytes_of(block, bytes)) throw Failure(error(Code::corrupt, "a block was damaged on its way"));
  {
    const std::scoped_lock lock(mutex_);
    block.set_offset(size_), block.set_size(std::ssize(bytes));
    if (!saved_.try_emplace(key_of(block), block).second) return;
    size_ += block.size();
  }
  write_at(blocks_, block.offset(), bytes, draft_);
}

void BackupWriter::finish(const pb::BackupHead& head, const std::vector<pb::SavedJob>& jobs) {
  std::string index(kFirstLine);
  pb::BackupEntry entry;
  const auto append = [&] {
    index += fmt::format("{:0{}x}", entry.ByteSizeLong(), kSizeDigits);
    entry.AppendToString(&index);
  };
  *entry.mutable_head() = head, append();
  for (const pb::SavedJob& job : jobs)
    *entry.mutable_job() = job, entry.mutable_job()->clear_blocks(), append();
  for (const auto& [key, block] : saved_) *entry.mutable_block() = block, append();
  index += sha256(index);

  const lab::Descriptor file = create(kIndex);
  write_at(file, 0, index, draft_);
  for (const int written : {blocks_.get(), file.get(), lock_.get()})
    checked(::fsync(written), "write to", draft_);
  checked(::rename(draft_.c_str(), folder_.c_str()), "make", folder_);
  is_finished_ = true;
  checked(::fsync(lab::open_file(folder_.parent_path(), O_RDONLY | O_DIRECTORY).get()), "make", folder_);
}

BackupReader::BackupReader(fs::path folder) : folder_(std::move(folder)) {
  const auto open = [&](const char* name) {
    const fs::path file = folder_ / name;
    lab::Descriptor opened(
        int(checked(::open(file.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC), "read", file)));
    if (!fs::is_regular_file(file)) refuse(fmt::format("its {} is no file", name));
    return opened;
  };
  const lab::Descriptor file = open(kIndex);
  std::string first_line(kFirstLine.size(), ' ');
  if (::pread(file.get(), first_line.data(), first_line.size(), 0) < 0 || first_line != kFirstLine)
    throw Failure(error(Code::invalid, "{} is no backup that this release can read", folder_.string()));
  const std::string index = file.read_to_end();
  std::string_view rest(index.data(), index.size() - std::min(index.size(), store::kDigestSize));
  if (rest.size() < kFirstLine.size() || sha256(rest) != index.substr(rest.size()))
    refuse("its index does not match its checksum");

  for (rest.remove_prefix(kFirstLine.size()); !rest.empty();) {
    const std::size_t size = std::strtoul(std::string(rest.substr(0, kSizeDigits)).c_str(), nullptr, 16);
    pb::BackupEntry entry;
    if (size > rest.size() || kSizeDigits > rest.size() - size ||
        !parse_bounded(rest.substr(kSizeDigits, size), entry))
      refuse("its index is malformed");
    rest.remove_prefix(kSizeDigits + size);
    if (entry.has_head()) head_ = entry.head();
    if (entry.has_job()) jobs_.push_back(std::move(*entry.mutable_job()));
    if (entry.has_block()) saved_[key_of(entry.block())] = entry.block();
  }
  if (head_.format() > kDataFormat)
    throw Failure(error(Code::invalid,
                        "{} is of data format {}; use the release that wrote it, or a later one",
                        folder_.string(), head_.format()));
  blocks_ = open(kBlocks);
  size_ = Bytes(fs::file_size(folder_ / kBlocks));
  for (const auto& [key, block] : saved_) {
    if (block.offset() < 0 || block.size() < 0 || block.offset() + block.size() > size_)
      refuse("its file of blocks is cut short");
  }
}

void BackupReader::refuse(std::string_view damage) const {
  throw Failure(error(Code::invalid, "the backup {} is damaged: {}", folder_.string(), damage));
}

const pb::SavedBlock& BackupReader::find(const pb::SavedBlock& like) const {
  const auto block = saved_.find(key_of(like));
  if (block == saved_.end()) refuse(fmt::format("it lacks block {} of {}", like.index(), like.bucket()));
  return block->second;
}

std::string BackupReader::read(const pb::SavedBlock& block) const {
  std::string bytes(block.size(), '\0');
  for (long done = 0, got = 1; done < block.size() && got > 0; done += got) {
    got = checked(::pread(blocks_.get(), bytes.data() + done, block.size() - done, block.offset() + done),
                  "read", folder_ / kBlocks);
  }
  if (!are_bytes_of(block, bytes))
    refuse(fmt::format("the block at byte {} does not match its checksum", block.offset()));
  return bytes;
}

void BackupReader::check_blocks() const {
  std::vector<const pb::SavedBlock*> all;
  for (const auto& [key, block] : saved_) all.push_back(&block);
  std::ranges::sort(all, {}, &pb::SavedBlock::offset);
  client::in_parallel(std::ssize(all), client::reader_count(), [&](Index i) { read(*all[i]); });
}

}  // namespace farsolve::cli
