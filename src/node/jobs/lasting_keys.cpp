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

void enter_copies(control::KeyValue& etcd, const std::vector<control::Transaction::Put>& copies) {
  control::Transaction look, write;
  for (const auto& copy : copies) look.reads.push_back({control::KeyRange::only(copy.key)});
  const control::Outcome seen = etcd.commit(look).value();
  for (std::size_t i = 0; i < copies.size(); ++i) {
    const auto& [key, copied] = copies[i];
    const std::string own = seen.single(i).value;
    const std::string value = key.starts_with(kMissedIdsPrefix) ? united(own, copied) : copied;
    if (value != own) write.puts.push_back({key, value});
  }
  if (!write.puts.empty()) etcd.commit(write).value();
}

}  // namespace

Status make_key_last(control::Membership& members, store::Store& store, const std::string& key,
                     const std::function<bool(const control::Entry&)>& is_decided) {
  const std::string bucket = bucket_name(kKind, key);
  const auto put = [&](control::Ballot, const control::Entry& entry) {
    const std::string contents = fmt::format("{:0{}x}{}", entry.modified, kDigits, entry.value);
    const Buffer bytes = Buffer::copy_of(stamped(contents));
    store.for_whole_cluster([&] {
           store.broadcast({bucket, 0, sha256(bytes.view())}, bytes).value();
         })
        .value();
  };
  const Status stored = members.history().anchor(key, is_decided, put);
  if (stored || stored.error().code == Code::no_space) return {};
  return error(Code::unavailable, "the request cannot be put on record yet: {}", stored.error().message);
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
  for_each_index(ceil_div(std::ssize(buckets), kKeysPerRound), kRoundsAtOnce, [&](Index round) {
    const auto rest = std::span(buckets).subspan(round * kKeysPerRound);
    const auto some = rest.first(std::min(kKeysPerRound, std::ssize(rest)));
    const auto found = store.quorum_inventories(some, inheritance.witnesses).value();
    std::vector<control::Transaction::Put> copies;
    for_each_index(std::ssize(some), kKeysAtOnce, [&](Index i) {
      std::string latest;
      for (const store::Holding& block : found[i]) latest = std::max(latest, contents_of(store, block));
      const auto name = parse_bucket_name(some[i]);
      if (name && latest.size() > kDigits) copies.push_back({name->job_id, latest.substr(kDigits)});
    }).value();
    enter_copies(inheritance.etcd, copies);
  }).value();
}

}  // namespace farsolve::node
