#include "tests/world/drive.hpp"

#include <algorithm>

namespace farsolve::world {
namespace {

std::string as_prefix(const std::string& folder) {
  if (folder.empty() || folder == ".") return "";
  return folder.ends_with('/') ? folder : folder + "/";
}

bool at_or_under(const std::string& path, const std::string& root) {
  return path == root || path.starts_with(as_prefix(root));
}

Error missing(const std::string& path) { return error(Code::not_found, "there is no file {}", path); }

void mark_synced(Drive::File& file) {
  file.synced_size = std::ssize(file.bytes);
  file.name_synced = true;
  file.synced_pages.clear();
}

}  // namespace

Status Drive::write(const std::string& path, Bytes offset, const std::vector<Buffer>& pieces, Reuse reuse) {
  std::string bytes;
  for (const Buffer& piece : pieces) bytes += piece.view();
  if (reuse == Reuse::rarely && offset % kPageSize == 0) bytes.resize(round_up(std::ssize(bytes), kPageSize));
  const Bytes end = bytes.empty() ? 0 : offset + std::ssize(bytes);
  const Bytes growth = end - (files().contains(path) ? std::ssize(files().at(path).bytes) : 0);
  if (growth > 0 && growth > space().free) return error(Code::no_space, "the disk has no room for {}", path);

  make_folders_for(path);
  File& file = contents_.files[path];
  if (bytes.empty()) return {};
  for (Bytes page = offset - offset % kPageSize; page < std::min(end, file.synced_size); page += kPageSize) {
    file.synced_pages.try_emplace(page, file.bytes, page, std::min(kPageSize, file.synced_size - page));
  }
  if (growth > 0) file.bytes.resize(end);
  file.bytes.replace(offset, bytes.size(), bytes);
  return {};
}

Status Drive::sync(const std::string& path) {
  if (!files().contains(path)) return missing(path);
  mark_synced(contents_.files.at(path));
  return {};
}

Result<Buffer> Drive::read(const std::string& path, Bytes offset, Bytes size) const {
  if (!files().contains(path)) return missing(path);
  const std::string_view bytes = files().at(path).bytes;
  if (offset < 0 || size < 0 || offset > std::ssize(bytes) - size)
    return error(Code::corrupt, "{} is too short", path);
  return Buffer::copy_of(bytes.substr(offset, size));
}

Status Drive::rename(const std::string& from, const std::string& to) {
  auto file = contents_.files.extract(from);
  if (!file) return missing(from);
  mark_synced(file.mapped());
  make_folders_for(to);
  contents_.files[to] = std::move(file.mapped());
  return {};
}

Status Drive::remove(const std::string& path) {
  std::erase_if(contents_.files, [&](const auto& file) { return at_or_under(file.first, path); });
  std::erase_if(contents_.folders, [&](const auto& folder) { return at_or_under(folder, path); });
  return {};
}

Result<std::vector<Disk::Entry>> Drive::list(const std::string& folder) const {
  const std::string prefix = as_prefix(folder);
  std::vector<Disk::Entry> entries;
  const auto consider = [&](const std::string& path, Bytes size) {
    if (path.starts_with(prefix) && path.find('/', prefix.size()) == std::string::npos) {
      entries.push_back({path.substr(prefix.size()), size});
    }
  };
  for (const auto& [path, file] : files()) consider(path, std::ssize(file.bytes));
  for (const std::string& path : contents_.folders) consider(path, 0);
  std::ranges::sort(entries, {}, &Disk::Entry::name);
  return entries;
}

Disk::Space Drive::space() const {
  return {capacity_, std::max<Bytes>(0, capacity_ - taken_by_others_ - used())};
}

std::vector<Buffer> Drive::spills() const {
  std::vector<Buffer> areas;
  for (const auto& spill : spills_) {
    if (const auto area = spill.lock()) areas.push_back(*area);
  }
  return areas;
}

Bytes Drive::used() const {
  Bytes used = 0;
  for (const auto& [path, file] : files()) used += std::ssize(file.bytes);
  return used;
}

void Drive::lose_power(bool torn) {
  const auto survives = [&] { return torn && timeline_.happens(0.5); };
  std::erase_if(contents_.files, [&](const auto& file) { return !file.second.name_synced && !survives(); });
  for (auto& [path, file] : contents_.files) {
    for (const auto& [offset, page] : file.synced_pages) {
      if (!survives()) file.bytes.replace(offset, page.size(), page);
    }
    // The new length may have reached the disk, wholly or in part, without the pages that it covers.
    const Bytes size = std::ssize(file.bytes);
    if (!survives()) {
      const Bytes cut = survives() ? timeline_.below(size + 1) / kPageSize * kPageSize : 0;
      file.bytes.resize(std::max(cut, file.synced_size));
    }
    for (Bytes at = file.synced_size; at < std::ssize(file.bytes); at = round_up(at + 1, kPageSize)) {
      const Bytes end = std::min<Bytes>(round_up(at + 1, kPageSize), std::ssize(file.bytes));
      if (!survives()) std::fill(file.bytes.begin() + at, file.bytes.begin() + end, '\0');
    }
    mark_synced(file);
  }
}

void Drive::flip_bit(const std::string& path, Index bit) {
  contents_.files.at(path).bytes.at(bit / 8) ^= char(1 << (bit % 8));
}

std::string Drive::flip_random_bit(const std::string& folder) {
  std::vector<std::string> paths;
  for (const auto& [path, file] : files()) {
    if (at_or_under(path, folder) && !file.bytes.empty()) paths.push_back(path);
  }
  if (paths.empty()) return "";
  const std::string& path = paths[timeline_.below(std::ssize(paths))];
  flip_bit(path, timeline_.below(8 * std::ssize(files().at(path).bytes)));
  return path;
}

void Drive::make_folders_for(const std::string& path) {
  for (auto slash = path.find('/'); slash != std::string::npos; slash = path.find('/', slash + 1)) {
    contents_.folders.insert(path.substr(0, slash));
  }
}

}  // namespace farsolve::world
