#include "matrix/models/model_files.hpp"

#include "core/api/model.hpp"
#include "core/validation.hpp"
#include "farsolve/model.pb.h"
#include "matrix/models/in_turn.hpp"
#include "matrix/models/process.hpp"

namespace farsolve::matrix {
namespace {

static_assert(kModelPartBytes == store::kBlobBlockSize);

constexpr Index kChildren = 4;
constexpr Seconds kKeptFor{120}, kTidyInterval{1}, kLongestFetch{120};
constexpr Seconds kLookForRoom{0.1}, kJobWaits{30};
// For the worker's messages, its store and its own code. A single file may come closer to the limit.
constexpr Bytes kLeftFree = 350 * kMiB, kLeftFreeByOne = 256 * kMiB;
// Small files share this part of what is left free, so that they wait for no job.
constexpr Index kMemoryPerSmallFiles = 16;
// So many small processes share as much again.
constexpr Index kSmallProcesses = 4;
constexpr Bytes kLeastSmallProcess = 16 * kMiB;
constexpr Index kMemoryPerFetch = 4;  // each source that is asked may send the whole file
constexpr Index kMemoryPerIdleFiles = 32;
// For each level that the file comes down, before the next one up is asked as well.
constexpr Seconds kLeastPatience{0.3};
constexpr double kBytesPerSecondOfPatience = 12e6;

// Its parent, its parent's parent, and so on. Each has an earlier name, so no two wait for each other.
std::vector<Address> ancestors_of(const Member& self, std::vector<Member> workers) {
  std::erase_if(workers, [&](const Member& other) {
    return other.name >= self.name || other.site != self.site || !other.live;
  });
  std::vector<Address> ancestors;
  for (Index place = std::ssize(workers); place > 0;)
    ancestors.push_back(workers[place = (place - 1) / kChildren].address);
  return ancestors;
}

void validate_digests(const pb::Blob& file) {
  validate(is_below(file.size() - 1, kMaxModelBytes) &&
               file.digests_size() == ceil_div(file.size(), kModelPartBytes),
           "a model's file has a digest for each part");
}

ModelFailure lack_of_room(const Member& worker, const pb::Blob& file) {
  return {pb::ModelFault::MACHINE, fmt::format("{} lacks the {} MB of memory that the model's file takes",
                                               worker.name, 2 * file.size() / 1'000'000)};
}

}  // namespace

Bytes largest_model_file(Bytes memory) {
  return std::max(memory / kMemoryPerSmallFiles, memory - kLeftFreeByOne) / 2;
}

Bytes small_process(Bytes memory) {
  return std::max(kLeastSmallProcess, memory / kMemoryPerSmallFiles / kSmallProcesses);
}

Bytes memory_for_processes(Bytes memory, Bytes file_size) {
  return std::max(small_process(memory), memory - kLeftFreeByOne - 2 * file_size);
}

ModelFiles::ModelFiles(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory,
                       Neighbours neighbours)
    : rpc_(rpc),
      store_(store),
      directory_(directory),
      neighbours_(std::move(neighbours)),
      tidying_(runtime),
      fetching_ahead_(runtime) {
  service_ = rpc.serve<pb::GetModelFile, pb::GetModelFile>([this](const pb::GetModelFile& request, Buffer) {
    return With<pb::GetModelFile>{{}, request.has_file() ? get_if_room(request.file()) : Buffer()};
  });
  hints_ = rpc.listen<pb::GetModelFile>([this](const Address&, const pb::GetModelFile& hint, Buffer) {
    if (fetching_ahead_.size() == 0)
      fetching_ahead_.spawn([this, hint] { std::ignore = capture([&] { get_if_room(hint.file()); }); });
  });
}

std::shared_ptr<ModelFiles::File> ModelFiles::entry_of(const pb::Blob& blob) {
  validate_digests(blob);
  if (tidying_.size() == 0) {
    tidying_.spawn([this] {
      while (!files_.empty()) sleep_for(kTidyInterval), forget_unwanted(), make_way();
    });
  }
  const auto file = files_.try_emplace(blob.SerializeAsString(), std::make_shared<File>()).first->second;
  file->cost = 2 * blob.size();
  file->wanted_at = now();
  forget_unwanted();
  return file;
}

std::shared_ptr<void> ModelFiles::claim_for_job(const pb::Blob& file) { return entry_of(file)->claims; }

void ModelFiles::check(const pb::Blob& file) const {
  validate_digests(file);
  if (file.size() > largest_model_file(directory_.self().memory)) throw lack_of_room(directory_.self(), file);
}

Buffer ModelFiles::get(const pb::Blob& blob, Route route) {
  check(blob);
  const auto file = entry_of(blob);
  for (const Instant began = now(); !file->is_counted && !try_to_count({file});) {
    if (neighbours_.drop_cached_factors()) continue;
    if (now() - began > kJobWaits) throw lack_of_room(directory_.self(), blob);
    sleep_for(kLookForRoom);
  }
  return read(*file, blob, route);
}

// For another worker, which can also ask the store, or for a job that has yet to start.
Buffer ModelFiles::get_if_room(const pb::Blob& blob) {
  const auto file = entry_of(blob);
  if (try_to_count({file})) return read(*file, blob, Route::tree);
  throw Failure(error(Code::unavailable, "{} has no room for the model's file", directory_.self().name));
}

Buffer ModelFiles::read(File& file, const pb::Blob& blob, Route route) {
  require(file.is_counted, "a file is counted before it is fetched");
  const std::shared_ptr<Buffer> bytes = file.bytes;
  const auto turn = file.fetching.acquire();
  if (bytes->empty()) *bytes = fetch(blob, route);
  return {{bytes, bytes->data()}, bytes->size()};
}

ModelFiles::Fit ModelFiles::fit_of(const Room& room, bool beside_guests) const {
  const File& file = *room.file;
  const Bytes memory = directory_.self().memory, for_small = memory / kMemoryPerSmallFiles;
  Bytes small = 0, small_processes = 0, large = 0;
  bool has_large_guests = false;
  for (const auto& [key, other] : files_) {
    // A job's file that waits for room comes before the guests.
    if (other == room.file || !(other->is_counted || (other->is_of_job() && !file.is_of_job()))) continue;
    if (!beside_guests && !other->is_of_job()) continue;
    (other->cost <= for_small ? small : large) += other->cost;
    has_large_guests |= other->cost > for_small && !other->is_of_job();
  }
  const auto is_small = [&](const Room& one) { return one.process <= small_process(memory); };
  for (const Room* other : rooms_) {
    if (other == &room || !beside_guests) continue;
    (is_small(*other) ? small_processes : large) += other->process;
    has_large_guests |= !is_small(*other);
  }
  Bytes processes = 0;  // beyond what the small ones share
  (is_small(room) ? small_processes : processes) += room.process;
  processes += std::max<Bytes>(0, small_processes - kSmallProcesses * small_process(memory));
  const bool is_provided = (file.is_counted && file.is_of_job()) || small + file.cost <= for_small;
  if (is_provided && (room.process == 0 || processes == 0)) return Fit::small;
  // A job's tiles have been fitted around its file.
  const Bytes beside = file.is_of_job() && !has_large_guests && processes == 0 ? 0 : neighbours_.bytes();
  const Bytes taken = std::max<Bytes>(0, small - for_small) + large + file.cost + processes + beside;
  return taken + (large > 0 ? kLeftFree : kLeftFreeByOne) <= memory ? Fit::large : Fit::none;
}

bool ModelFiles::is_crowded() const {
  Bytes taken = neighbours_.bytes();
  for (const auto& [key, file] : files_) taken += file->is_counted ? file->cost : 0;
  for (const Room* room : rooms_) taken += room->process;
  const Bytes memory = directory_.self().memory;
  return taken > std::max(memory / kMemoryPerSmallFiles, memory - kLeftFree);
}

bool ModelFiles::is_idle(const std::shared_ptr<File>& file) {
  return file.use_count() == 1 && file->bytes.use_count() == 1 && !file->is_of_job();
}

bool ModelFiles::free_something_idle() {
  return std::erase_if(files_, [](const auto& entry) { return is_idle(entry.second); }) > 0 ||
         neighbours_.close_idle_model();
}

bool ModelFiles::try_to_count(const Room& room) {
  File& file = *room.file;
  while (fit_of(room) == Fit::none) {
    if (free_something_idle()) continue;
    // Those who wait for it again must not keep it in memory.
    if (file.bytes.use_count() == 1 && !file.is_of_job()) *file.bytes = {}, file.is_counted = false;
    return false;
  }
  if (!std::exchange(file.is_counted, true)) make_way();
  return true;
}

void ModelFiles::make_way() {
  while (is_crowded() && free_something_idle()) continue;
}

std::shared_ptr<const ModelFiles::Room> ModelFiles::take_room(const pb::Blob& file, Bytes process,
                                                              bool only_small) {
  const auto room = std::make_shared<const Room>(Room{entry_of(file), process});
  if (only_small && fit_of(*room) != Fit::small) return {};
  while (!try_to_count(*room)) {
    if (!neighbours_.drop_cached_factors()) return {};
  }
  rooms_.insert(room.get());
  return {room.get(),
          [this, room, as_a_reader = room->file->bytes](const Room*) { rooms_.erase(room.get()); }};
}

bool ModelFiles::fits_without_guests(const pb::Blob& file, Bytes process) {
  return fit_of({entry_of(file), process}, false) != Fit::none;
}

bool ModelFiles::is_in_the_way(const Room& room) {
  while (fit_of(room) == Fit::none) {
    if (!free_something_idle() && !neighbours_.drop_cached_factors()) return true;
  }
  return false;
}

void ModelFiles::forget_unwanted() {
  std::multimap<Instant, std::string, std::greater<>> latest_first;
  for (const auto& [key, file] : files_) latest_first.emplace(file->wanted_at, key);
  for (Bytes kept = 0; const auto& [wanted_at, key] : latest_first) {
    const bool stays = now() - wanted_at < kKeptFor && kept <= directory_.self().memory / kMemoryPerIdleFiles;
    kept += files_.at(key)->bytes->size();
    if (!stays && is_idle(files_.at(key))) files_.erase(key);
  }
}

Buffer ModelFiles::fetch(const pb::Blob& file, Route route) {
  std::vector<Address> sources;
  if (route == Route::tree) sources = ancestors_of(directory_.self(), directory_.workers());
  const Index affordable = std::max<Index>(1, directory_.self().memory / kMemoryPerFetch / file.size());
  const Index ancestors = std::min(std::ssize(sources), affordable);
  sources.resize(ancestors);
  sources.push_back(rpc_.address());
  const Seconds patience =
      double(ancestors) * (kLeastPatience + Seconds(double(file.size()) / kBytesPerSecondOfPatience));
  const Result<Buffer> bytes = first_in_turn(rpc_, sources, patience, [&](Index i) {
    return i < ancestors ? fetch_from(sources[i], file) : store_.get_blob(file).value();
  });
  if (bytes) return bytes.value();
  throw Failure(error(Code::unavailable, "the model cannot be read: {}", bytes.error().message));
}

Buffer ModelFiles::fetch_from(const Address& worker, const pb::Blob& file) {
  pb::GetModelFile request;
  *request.mutable_file() = file;
  const Buffer bytes = rpc_.call<pb::GetModelFile>(worker, request, kLongestFetch)->payload;
  validate(bytes.size() == file.size(), "a model's file comes whole");
  offload(Lane::io, [&] {
    for (int i = 0; i < file.digests_size(); ++i) {
      validate(sha256(bytes.view().substr(i * kModelPartBytes, kModelPartBytes)) == file.digests(i),
               "a model's file has its digests");
    }
  });
  return bytes;
}

}  // namespace farsolve::matrix
