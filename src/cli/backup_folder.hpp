#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "farsolve/backup.pb.h"
#include "lab/descriptor.hpp"

// A backup is a folder with two files, which only their owner may read:
//
//   blocks   the blocks, end to end. The name of each ends with its SHA-256
//   index    a line that says what it is; BackupEntries, each after its size; and the SHA-256 of all that
//
// Any number of threads may use these classes. They throw Failure.
namespace farsolve::cli {

// A block's bucket, index and content.
using BlockKey = std::tuple<std::string, std::int64_t, std::string>;

// It writes to FOLDER.partial, which becomes FOLDER once all is on disk. What a killed writer has left there
// is replaced.
class BackupWriter {
 public:
  explicit BackupWriter(const std::filesystem::path& folder);
  ~BackupWriter();

  bool has(const pb::SavedBlock& block);
  // Fails with corrupt if they are not that block's bytes.
  void add(pb::SavedBlock block, std::string_view bytes);
  void finish(const pb::BackupHead& head, const std::vector<pb::SavedJob>& jobs);
  std::int64_t size() const { return size_; }

 private:
  lab::Descriptor create(const char* name) const;
  void remove_files() const;

  const std::filesystem::path folder_, draft_;
  lab::Descriptor lock_, blocks_;
  std::mutex mutex_;
  std::map<BlockKey, pb::SavedBlock> saved_;
  std::int64_t size_ = 0;
  bool is_finished_ = false;
};

class BackupReader {
 public:
  // Checks the index.
  explicit BackupReader(std::filesystem::path folder);

  const pb::BackupHead& head() const { return head_; }
  const std::vector<pb::SavedJob>& jobs() const { return jobs_; }
  std::int64_t size() const { return size_; }
  // The block with that one's bucket, index and content.
  const pb::SavedBlock& find(const pb::SavedBlock& like) const;
  // Checked.
  std::string read(const pb::SavedBlock& block) const;
  void check_blocks() const;

 private:
  [[noreturn]] void refuse(std::string_view damage) const;

  const std::filesystem::path folder_;
  lab::Descriptor blocks_;
  pb::BackupHead head_;
  std::vector<pb::SavedJob> jobs_;
  std::map<BlockKey, pb::SavedBlock> saved_;
  std::int64_t size_ = 0;
};

}  // namespace farsolve::cli
