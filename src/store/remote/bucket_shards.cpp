#include "store/remote/bucket_shards.hpp"

#include "core/digest.hpp"

namespace farsolve::store {
namespace {

constexpr Index kWardens = 8;

}  // namespace

std::vector<Member> wardens(const Roster& roster) {
  std::vector<Member> first;
  for (const Member* worker : roster.ring()) {
    if (std::ssize(first) < kWardens) first.push_back(*worker);
  }
  return first;
}

Index shard_of(const std::string& bucket, Index shards) {
  return Index(checksum(bucket) % std::uint64_t(shards));
}

bool guards(const std::string& worker, const std::string& bucket, const std::vector<Member>& wardens) {
  return !wardens.empty() && wardens[shard_of(bucket, std::ssize(wardens))].name == worker;
}

}  // namespace farsolve::store
