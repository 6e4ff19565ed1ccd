#pragma once

#include <algorithm>

#include "core/disk/disk.hpp"
#include "core/runtime/fiber.hpp"
#include "tests/world/conditions.hpp"
#include "tests/world/drive.hpp"

namespace farsolve::world {

// One process's way to its Drive: calls take time, and do nothing once the process has died.
class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(Drive& drive, Timeline& timeline, const Conditions& conditions)
      : drive_(drive), timeline_(timeline), conditions_(conditions) {}

  void disconnect() { connected_ = false; }

  Status write(const std::string& path, Bytes offset, std::vector<Buffer> pieces, Reuse reuse) override {
    Bytes size = 0;
    for (const Buffer& piece : pieces) size += piece.size();
    return after(transfer_time(size), [&]() -> Status {
      if (drive_.errors().writes) return io_error("write", path);
      return drive_.write(path, offset, pieces, reuse);
    });
  }
  Status sync(const std::string& path) override {
    return after(conditions_.sync_time,
                 [&] { return fails_to_sync(path) ? io_error("sync", path) : drive_.sync(path); });
  }
  Result<Buffer> read(const std::string& path, Bytes offset, Bytes size) override {
    return after(transfer_time(size), [&]() -> Result<Buffer> {
      if (drive_.errors().reads) return io_error("read", path);
      return drive_.read(path, offset, size);
    });
  }
  Status scan(const std::string& path, Bytes offset, Bytes size, Bytes stride,
              const Scanner& scanner) override {
    const auto bytes = read(path, offset, size);
    if (!bytes) return bytes.error();
    for (Bytes done = 0; done < size; done += stride)
      scanner(done, bytes->slice(done, std::min(stride, size - done)));
    return {};
  }
  Status rename(const std::string& from, const std::string& to) override {
    return after(conditions_.sync_time, [&]() -> Status {
      if (fails_to_sync(from)) return io_error("sync", from);
      unsyncable_.erase(to);
      return drive_.rename(from, to);
    });
  }
  Status remove(const std::string& path) override {
    return after(conditions_.sync_time, [&] {
      unsyncable_.erase(path);
      return drive_.remove(path);
    });
  }
  Result<std::vector<Entry>> list(const std::string& folder) override {
    return after(conditions_.disk_time, [&] { return drive_.list(folder); });
  }
  Space space() override { return drive_.space(); }

  Result<Buffer> spill_area(Bytes size) override {
    return after(conditions_.disk_time, [&]() -> Result<Buffer> {
      if (drive_.errors().writes) return io_error("reserve", "a spill area");
      if (size > space().free) return error(Code::no_space, "the disk has no room to spill {} bytes", size);
      const auto area = std::make_shared<Buffer>(Buffer::allocate(size));
      std::ranges::fill(area->as<char>(), 0);
      drive_.note_spill(area);
      return Buffer({area, area->data()}, size);
    });
  }

 private:
  static Error io_error(std::string_view action, std::string_view path) {
    return error(Code::corrupt, "could not {} {}: Input/output error", action, path);
  }

  // As in a FolderDisk, a file whose sync has failed keeps failing until it is removed or replaced.
  bool fails_to_sync(const std::string& path) {
    if (drive_.errors().syncs) unsyncable_.insert(path);
    return unsyncable_.contains(path);
  }

  Seconds transfer_time(Bytes size) const {
    return conditions_.disk_time + Seconds(double(size) / conditions_.disk_bytes_per_s) +
           drive_.delay_by_cap(size);
  }

  // As on a real disk, a call that has begun takes effect even if its fiber is cancelled.
  template <class Action>
  auto after(Seconds typical, Action action) -> decltype(action()) {
    throw_if_cancelled();
    {
      const Shield shield;
      sleep_for(typical * (0.5 + timeline_.fraction()));
    }
    auto outcome = connected_ ? action() : error(Code::unavailable, "the process has died");
    throw_if_cancelled();
    return outcome;
  }

  Drive& drive_;
  Timeline& timeline_;
  const Conditions& conditions_;
  bool connected_ = true;
  std::set<std::string> unsyncable_;
};

}  // namespace farsolve::world
