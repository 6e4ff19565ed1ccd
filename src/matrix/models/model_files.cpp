#include "matrix/models/model_files.hpp"

#include "core/api/model.hpp"
#include "core/validation.hpp"
#include "farsolve/model.pb.h"
#include "matrix/models/in_turn.hpp"

namespace farsolve::matrix {
namespace {

static_assert(kModelPartBytes == store::kBlobBlockSize);

constexpr Index kChildren = 4;
constexpr Seconds kKeptFor{120}, kTidyInterval{10}, kLongestFetch{120};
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

}  // namespace

ModelFiles::ModelFiles(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory)
    : rpc_(rpc), store_(store), directory_(directory), tidying_(runtime), fetching_ahead_(runtime) {
  service_ = rpc.serve<pb::GetModelFile, pb::GetModelFile>([this](const pb::GetModelFile& request, Buffer) {
    return With<pb::GetModelFile>{{}, request.has_file() ? get(request.file()) : Buffer()};
  });
  hints_ = rpc.listen<pb::GetModelFile>([this](const Address&, const pb::GetModelFile& hint, Buffer) {
    if (fetching_ahead_.size() == 0) fetching_ahead_.spawn([this, hint] { get(hint.file()); });
  });
}

Buffer ModelFiles::get(const pb::Blob& blob, Route route) {
  validate(is_below(blob.size() - 1, kMaxModelBytes) &&
               blob.digests_size() == ceil_div(blob.size(), kModelPartBytes),
           "a model's file has a digest for each part");
  if (tidying_.size() == 0) {
    tidying_.spawn([this] {
      while (!files_.empty()) sleep_for(kTidyInterval), forget_unwanted();
    });
  }
  const auto file = files_.try_emplace(blob.SerializeAsString(), std::make_shared<File>()).first->second;
  file->wanted_at = now();
  forget_unwanted();
  const auto turn = file->fetching.acquire();
  if (file->bytes.empty()) file->bytes = fetch(blob, route);
  return file->bytes;
}

void ModelFiles::forget_unwanted() {
  std::multimap<Instant, std::string, std::greater<>> latest_first;
  for (const auto& [key, file] : files_) latest_first.emplace(file->wanted_at, key);
  for (Bytes kept = 0; const auto& [wanted_at, key] : latest_first) {
    const bool stays = now() - wanted_at < kKeptFor && kept <= directory_.self().memory / kMemoryPerIdleFiles;
    kept += files_.at(key)->bytes.size();
    if (!stays && files_.at(key).use_count() == 1) files_.erase(key);
  }
}

Buffer ModelFiles::fetch(const pb::Blob& file, Route route) {
  std::vector<Address> sources;
  if (route == Route::tree) sources = ancestors_of(directory_.self(), directory_.workers());
  const Index ancestors = std::ssize(sources);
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
