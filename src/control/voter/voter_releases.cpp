#include "control/voter/voter_releases.hpp"

#include "control/etcd/keys.hpp"
#include "core/disk/data_folder.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kBetweenLooks{0.5}, kTimeToAnswer{2};

void publish_release(KeyValue& etcd, const std::string& voter) {
  pb::VoterRelease note;
  note.set_release(std::string(kRelease));
  note.set_newest_format(kDataFormat);
  note.set_folder_format(folder_format());
  etcd.commit({.puts = {{kReleases.key(voter), encode(note)}}}).value();
}

}  // namespace

void follow_format(KeyValue& etcd, const std::string& voter) {
  for (Index published = -1; published < kDataFormat; sleep_for(kBetweenLooks)) {
    std::ignore = capture([&] {
      const Entry generation = etcd.peek({{KeyRange::only(kGenerationKey)}}).value().single(0);
      if (!is_damaged(generation)) std::ignore = raise_folder_format(format_of_record(generation.value));
      if (published == folder_format()) return;
      publish_release(etcd, voter);
      published = folder_format();
    });
  }
}

std::map<std::string, pb::VoterRelease> voter_releases(KeyValue& etcd) {
  std::map<std::string, pb::VoterRelease> releases;
  const auto read = [&] {
    const Outcome seen = etcd.peek({{kReleases.all()}}).value();
    for (const Entry& entry : seen.reads[0])
      releases[kReleases.name(entry)] = decode<pb::VoterRelease>(entry);
  };
  std::ignore = race({read, [] { sleep_for(kTimeToAnswer); }});
  return releases;
}

}  // namespace farsolve::control
