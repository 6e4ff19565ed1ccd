// How the cluster's data format rises. The invariant: a worker writes a format only after earlier releases
// are shut out of this generation, and enough disks know of it that every later founding shuts them out too.

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "control/membership/generations.hpp"
#include "core/disk/data_folder.hpp"
#include "core/probe.hpp"

namespace farsolve::control {
namespace {

Error changed_meanwhile() {
  return error(Code::unavailable, "A node has come or gone during the upgrade's last step. Try again.");
}

Transaction rewriting(const Entry& entry, const pb::Generation& generation) {
  return {.conditions = {{kGenerationKey, entry.modified}},
          .puts = {{kGenerationKey, encode_generation(generation)}},
          .reads = {{KeyRange::only(kGenerationKey)}}};
}

}  // namespace

std::string encode_generation(const pb::Generation& generation) {
  return encode(generation, std::max<Index>(kPlainFormat, generation.least_format()));
}

Status Generations::require_newest_format(Revision registry) {
  return capture([&] {
    const Entry entry = believed_.commit({.reads = {{KeyRange::only(kGenerationKey)}}}).value().single(0);
    auto generation = decode<pb::Generation>(entry);
    if (generation.least_format() == kDataFormat) return;
    generation.set_least_format(kDataFormat);
    Transaction raise = rewriting(entry, generation);
    raise.conditions.push_back({kRegistryKey, registry});
    if (!believed_.commit(raise).value().held) throw Failure(changed_meanwhile());
    spdlog::info("Releases that do not know data format {} are now shut out", kDataFormat);
  });
}

Status Generations::activate_format() {
  return capture([&] {
    const Fence fence = this->fence(true);
    FencedEtcd etcd(etcd_, fence);
    const std::vector<Read> reads{{KeyRange::only(kGenerationKey)},
                                  {KeyRange::only(kRegistryKey)},
                                  {KeyRange::only(kCountedKey)},
                                  {kWorkers.all()}};
    const Outcome seen = etcd.commit({.reads = reads}).value();
    auto generation = decode<pb::Generation>(seen.single(0));
    if (generation.least_format() != kDataFormat) throw Failure(generation_ended());

    pb::ConfirmGeneration request;
    request.set_generation(fence.ballot);
    request.set_roster_revision(fence.raw(seen.single(1).modified));
    request.set_least_format(kDataFormat);
    const WorkerRows rows = rows_in(seen.reads[3]);
    const Names live = live_among(rows);
    const Names marked = gather_confirmations(request, roster_of(rows, seen.single(2)), live);
    for (const std::string& name : live) {
      if (!marked.contains(name))
        throw Failure(error(Code::unavailable, "{} has yet to mark its data folder. Try again.", name));
    }

    if (generation.active_format() < kDataFormat) {
      generation.set_active_format(kDataFormat);
      Transaction activate = rewriting(seen.single(0), generation);
      activate.conditions.push_back({kRegistryKey, seen.single(1).modified});
      activate.conditions.push_back({kCountedKey, seen.single(2).modified});
      if (!etcd.commit(activate).value().held) throw Failure(changed_meanwhile());
      probe("control.format_activated");
      spdlog::info("Data format {} is now active", kDataFormat);
    }
    active_format_ = kDataFormat;
  });
}

void Generations::follow_format(const pb::Generation& generation) {
  std::ignore = note_format(generation.least_format());  // the next look tries again
  active_format_ = std::max<Index>({active_format_, kPlainFormat, generation.active_format()});
}

// The standing is saved by the caller, or within a beat.
Status Generations::note_format(Index least) {
  if (least > kDataFormat) throw Failure(too_new("The cluster", least));
  const Status marked = raise_folder_format(least);
  pb::Standing& own = file_.get();
  own.set_least_format(std::max<Index>(own.least_format(), least));
  return marked;
}

}  // namespace farsolve::control
