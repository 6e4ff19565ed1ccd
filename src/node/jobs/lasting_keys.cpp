#include "node/jobs/lasting_keys.hpp"

#include <algorithm>
#include <sstream>

#include "core/api/buckets.hpp"
#include "core/data_format.hpp"

namespace farsolve::node {
namespace {

// A bucket is named for its key. A block has the key's revision, in so many digits, and then its value.
constexpr std::string_view kKind = "key";
constexpr std::size_t kDigits = 16;
constexpr Index kKeysAtOnce = 16, kKeysPerRound = 64, kRoundsAtOnce = 8;

// The latest block of one key on the imported workers, and on the others. Empty if there is none.
struct Copies {
  std::string key, kept = {}, imported = {};
};

std::string contents_of(control::Revision revision, const std::string& value) {
  return fmt::format("{:0{}x}{}", revision, kDigits, value);
}

std::string value_in(const std::string& contents) {
  return contents.substr(std::min(kDigits, contents.size()));
}

std::string contents_of(store::Store& store, const store::Holding& block) {
  const auto bytes = store.get(block.id, block.holders);
  if (!bytes) throw Failure(error(Code::unavailable, "the block in {} cannot be read now", block.id.bucket));
  return std::string(unstamped(bytes->view(), block.id.bucket).value());
}

// Either may be the later: the voters can have gone back, and full disks have taken no copy.
std::string united(std::string one, std::string other) {
  if (other.find(one.substr(0, one.find(' '))) != std::string::npos) std::swap(one, other);
  std::istringstream earlier(other);
  for (std::string item; earlier >> item;) {
    if (one.find(item) == std::string::npos) one += item + " ";
  }
  return one;
}

// Lists add up. Any other value is given once and for good, so the cluster's own stays.
std::string merged(const std::string& own, const Copies& copies) {
  const std::string kept = value_in(copies.kept), imported = value_in(copies.imported);
  if (copies.key.starts_with(kMissedIdsPrefix)) return united(united(own, kept), imported);
  return !own.empty() ? own : !kept.empty() ? kept : imported;
}

// Revisions do not order the copies of two histories. One of this generation is later than both.
void copy_anew(store::Store& store, const control::Inheritance& inheritance, const std::string& key,
               const std::string& value) {
  const Buffer bytes = Buffer::copy_of(stamped(contents_of(inheritance.etcd.commit({})->revision, value)));
  const auto stored = store.put({bucket_name(kKind, key), 0, sha256(bytes.view())}, bytes);
  if (!stored && stored.error().code != Code::no_space) throw Failure(stored.error());
}

void enter_copies(store::Store& store, const control::Inheritance& inheritance,
                  const std::vector<Copies>& all) {
  control::Transaction look, write;
  for (const Copies& copies : all) look.reads.push_back({control::KeyRange::only(copies.key)});
  const control::Outcome seen = inheritance.etcd.commit(look).value();
  for (std::size_t i = 0; i < all.size(); ++i) {
    const auto& [key, kept, imported] = all[i];
    const std::string own = seen.single(i).value, value = merged(own, all[i]);
    if (value != own) write.puts.push_back({key, value});
    if (!inheritance.imports.empty() && value != value_in(std::max(kept, imported)))
      copy_anew(store, inheritance, key, value);
  }
  if (!write.puts.empty()) inheritance.etcd.commit(write).value();
}

}  // namespace

Status make_key_last(control::Membership& members, store::Store& store, const std::string& key,
                     const std::function<bool(const control::Entry&)>& is_decided) {
  const std::string bucket = bucket_name(kKind, key);
  const auto put = [&](control::Ballot, const control::Entry& entry) {
    const Buffer bytes = Buffer::copy_of(stamped(contents_of(entry.modified, entry.value)));
    store.for_whole_cluster([&] {
           store.broadcast({bucket, 0, sha256(bytes.view())}, bytes).value();
         })
        .value();
  };
  const Status stored = members.history().anchor(key, is_decided, put);
  if (stored) return {};
  return error(stored.error().code == Code::no_space ? Code::no_space : Code::unavailable,
               "the request cannot be put on record yet: {}", stored.error().message);
}

void erase_earlier_copies(store::Store& store, const std::string& key) {
  std::ignore = capture([&] {
    std::map<std::string, store::BlockId> copies;
    for (const auto blocks = store.inventory(bucket_name(kKind, key)).value();
         const store::Holding& block : blocks) {
      if (block.protected_fully) copies[contents_of(store, block)] = block.id;
    }
    for (; copies.size() > 1; copies.erase(copies.begin())) store.erase(copies.begin()->second);
  });
}

void restore_lasting_keys(store::Store& store, const control::Inheritance& inheritance) {
  const auto buckets = store.buckets(bucket_name(kKind, ""), inheritance.witnesses).value();
  const auto is_imported = [&](const std::string& worker) { return inheritance.imports.contains(worker); };
  for_each_index(ceil_div(std::ssize(buckets), kKeysPerRound), kRoundsAtOnce, [&](Index round) {
    const auto rest = std::span(buckets).subspan(round * kKeysPerRound);
    const auto some = rest.first(std::min(kKeysPerRound, std::ssize(rest)));
    const auto found = store.quorum_inventories(some, inheritance.witnesses).value();
    std::vector<Copies> all;
    for_each_index(std::ssize(some), kKeysAtOnce, [&](Index i) {
      const auto name = parse_bucket_name(some[i]);
      if (!name || found[i].empty()) return;
      Copies copies{name->job_id};
      for (const store::Holding& block : found[i]) {
        const bool is_brought = !block.holders.empty() && std::ranges::all_of(block.holders, is_imported);
        std::string& latest = is_brought ? copies.imported : copies.kept;
        latest = std::max(latest, contents_of(store, block));
      }
      all.push_back(std::move(copies));
    }).value();
    enter_copies(store, inheritance, all);
  }).value();
}

}  // namespace farsolve::node
