#include "matrix/patches/patch_reader.hpp"

#include <cstring>

#include "core/api/dtype.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

// All workers ask for a part at about the same time.
constexpr Seconds kKeptFor{3};
constexpr Bytes kMostKept = 96 * kMiB;
constexpr Index kLoadsAtOnce = 4;
constexpr Seconds kAskNextAfter{0.5}, kLongestWait{20};

bool ascends_below(const auto& indices, Index end) {
  return all_below(indices, end) &&
         std::ranges::adjacent_find(indices, std::greater_equal()) == indices.end();
}

Bytes reply_size(const pb::ReadPatchPart& request) {
  const Index width = request.entries().empty() ? request.width() : request.entries_size();
  return request.rows_size() * width * entry_bytes(request.dtype());
}

}  // namespace

void ask_in_turn(std::span<const Member> holders, Seconds patience,
                 const std::function<bool(const Address&)>& ask) {
  bool has_succeeded = false;
  Index waiting = 0;
  Signal changed;
  const auto is_settled = [&] { return has_succeeded || waiting == 0; };
  Scope calls;
  for (const Member& holder : holders) {
    ++waiting;
    calls.spawn([&, address = holder.address] {
      if (ask(address)) has_succeeded = true;
      --waiting;
      changed.notify();
    });
    if (changed.wait_for(patience, is_settled) && has_succeeded) break;
  }
  changed.wait(is_settled);
}

PatchReader::PatchReader(Runtime& runtime, Rpc& rpc, store::Store& store, const Directory& directory)
    : rpc_(rpc),
      store_(store),
      directory_(directory),
      loading_(kLoadsAtOnce),
      forgetting_(runtime),
      service_(rpc.serve<pb::ReadPatchPart, pb::PatchEntries>([this](const auto& request, Buffer) {
        return With<pb::PatchEntries>{{}, read_here(request)};
      })) {}

Buffer PatchReader::read(const pb::ReadPatchPart& request, std::vector<Member> holders) {
  const Member& self = directory_.self();
  if (holders.empty() || std::ranges::count(holders, self.name, &Member::name) > 0) return read_here(request);
  std::ranges::stable_partition(holders, [&](const Member& holder) { return holder.site == self.site; });
  std::optional<Buffer> entries;
  ask_in_turn(holders, kAskNextAfter, [&](const Address& holder) {
    const auto reply = rpc_.call<pb::PatchEntries>(holder, request, kLongestWait);
    if (reply && reply->payload.size() == reply_size(request)) entries = reply->payload;
    return entries.has_value();
  });
  if (entries) return *entries;
  probe("patch.read_without_its_holders");
  return read_here(request);
}

Buffer PatchReader::read_here(const pb::ReadPatchPart& request) {
  const Buffer part = load({request.bucket(), request.index(), request.digest()});
  const Bytes each = entry_bytes(request.dtype());
  validate(is_below(request.width() - 1, part.size()), "a part of a patch has whole rows");
  const Bytes row_size = request.width() * each;
  validate(ascends_below(request.rows(), part.size() / row_size) &&
               ascends_below(request.entries(), request.width()),
           "entries are in their part of a patch, and ascend");
  if (reply_size(request) == part.size()) return part;
  const Buffer entries = Buffer::allocate(reply_size(request));
  offload(Lane::io, [&] {
    std::byte* to = entries.data();
    for (const Index row : request.rows()) {
      const std::byte* const from = part.data() + row * row_size;
      if (request.entries().empty()) to = std::copy_n(from, row_size, to);
      for (const Index entry : request.entries()) to = std::copy_n(from + entry * each, each, to);
    }
  });
  return entries;
}

Buffer PatchReader::load(const store::BlockId& id) {
  auto found = std::ranges::find(loaded_, id, &Loaded::id);
  if (found == loaded_.end()) found = loaded_.emplace(found, new Loaded{id, now()});
  loaded_.splice(loaded_.begin(), loaded_, found);
  const std::shared_ptr<Loaded> part = loaded_.front();
  part->used_at = now();
  if (forgetting_.size() == 0) forgetting_.spawn([this] { forget_idle(); });

  const auto turn = part->turn.acquire();
  if (!part->bytes.empty()) return part->bytes;
  const auto permit = loading_.acquire();
  part->bytes = store_.get(id).value();
  Bytes kept = 0;
  loaded_.remove_if([&](const auto& other) { return (kept += other->bytes.size()) > kMostKept; });
  return part->bytes;
}

void PatchReader::forget_idle() {
  while (!loaded_.empty()) {
    sleep_for(kKeptFor);
    loaded_.remove_if([](const auto& part) { return now() - part->used_at > kKeptFor; });
  }
}

}  // namespace farsolve::matrix
