#include "store/local/spare_pages.hpp"

#include <algorithm>

#include "core/probe.hpp"

namespace farsolve::store {
namespace {

const std::string kFolder = "spare";
constexpr Index kFewest = 4, kMost = 16;
constexpr Bytes kDiskPerPage = 4 * kMiB;
constexpr Seconds kRetryAfter{1};

}  // namespace

SparePages::SparePages(Runtime& runtime, Disk& disk) : disk_(disk), scope_(runtime) {
  scope_.spawn([this] {
    for (;;) {
      while (!capture([this] { replenish(); })) sleep_for(kRetryAfter);
      taken_.wait([this, full = ready_.size()] { return ready_.size() < full; });
    }
  });
}

Index SparePages::wanted() const { return std::clamp(disk_.space().total / kDiskPerPage, kFewest, kMost); }

Index SparePages::surplus() const { return std::max<Index>(0, std::ssize(ready_) - wanted() / 2); }

void SparePages::replenish() {
  const auto turn = moving_.acquire();
  for (const Disk::Entry& file : disk_.list(kFolder).value()) {
    if (file.size == kPageSize) ready_.insert(kFolder + "/" + file.name);
  }
  for (Index i = 0; i < wanted(); ++i) {
    const std::string path = fmt::format("{}/{}", kFolder, i);
    if (ready_.contains(path)) continue;
    disk_.write(path, 0, {Buffer::copy_of(std::string(kPageSize, '\0'))}, Reuse::rarely).value();
    ready_.insert(path);
  }
}

bool SparePages::take(const std::string& path, bool only_surplus) {
  const auto turn = moving_.acquire();
  if (ready_.empty() || (only_surplus && surplus() == 0)) return false;
  const std::string spare = ready_.extract(ready_.begin()).value();
  taken_.notify();
  probe("store.spare_page_taken");
  if (disk_.rename(spare, path)) return true;
  std::ignore = disk_.remove(spare);  // a file whose sync has failed can never be synced again
  return false;
}

}  // namespace farsolve::store
