#pragma once

#include <boost/crc.hpp>

#include "control/voter/voter_witness.hpp"

namespace farsolve::control {

// Makes the files of a log as etcd does.
class LogWriter {
 public:
  using Record = pb::LogRecord;

  LogWriter() { cut(); }

  // Up to the index `last`, after overwriting all from `first` on.
  LogWriter& entries(std::uint64_t first, std::uint64_t last, std::uint64_t term, const std::string& text) {
    for (std::uint64_t index = first; index <= last; ++index) {
      Record::Entry entry;
      entry.set_index(index), entry.set_term(term), entry.set_data(text);
      add(Record::ENTRY, entry.SerializeAsString());
    }
    return *this;
  }

  LogWriter& commit(std::uint64_t index) {
    Record::State state;
    state.set_commit(index);
    return add(Record::STATE, state.SerializeAsString());
  }

  LogWriter& snapshot(std::uint64_t index, std::uint64_t term) {
    Record::Snapshot snapshot;
    snapshot.set_index(index), snapshot.set_term(term);
    return add(Record::SNAPSHOT, snapshot.SerializeAsString());
  }

  // Begins the next file.
  LogWriter& cut() {
    files.emplace_back();
    return add(Record::CRC, "");
  }

  void save(Disk& disk, const std::string& folder = kEtcdLogFolder) const {
    for (std::size_t i = 0; i < files.size(); ++i) {
      const std::string path = fmt::format("{}/{:04}.wal", folder, i);
      disk.write(path, 0, {Buffer::copy_of(files[i] + std::string(64, '\0'))}, Reuse::soon).value();
      disk.sync(path).value();
    }
  }

  std::vector<std::string> files;

 private:
  LogWriter& add(Record::Type type, const std::string& data) {
    crc_.process_bytes(data.data(), data.size());
    Record record;
    record.set_type(type), record.set_crc(crc_.checksum()), record.set_data(data);
    const std::uint64_t size = record.ByteSizeLong(), padding = -size % 8;
    const std::uint64_t head = size | (padding ? (0x80 | padding) << 56 : 0);
    files.back().append(reinterpret_cast<const char*>(&head), sizeof head);
    files.back() += record.SerializeAsString() + std::string(padding, '\0');
    return *this;
  }

  boost::crc_optimal<32, 0x1EDC6F41, ~0U, ~0U, true, true> crc_;
};

}  // namespace farsolve::control
