// What a node finds on its disk: segments, their indices, the pieces in them, sealed files and the audit log.
// The real writers make the files, so that checksums are right for whatever values the input chooses.
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "control/etcd/sealed_file.hpp"
#include "control/membership/standing.hpp"
#include "node/api/logs/audit_log.hpp"
#include "store/local/segment.hpp"
#include "store/store.hpp"
#include "tests/fuzz/support/tamper.hpp"
#include "tests/world/world.hpp"

namespace farsolve::fuzz {
namespace {

using namespace store;

struct Alone final : Directory {
  const Member& self() const override { return member; }
  std::vector<Member> workers() const override { return {member}; }
  const std::vector<std::string>& sites() const override { return names; }

  Member member{.name = "node", .site = "a", .address = "node"};
  std::vector<std::string> names{"a"};
};

Piece tampered(const Piece& piece, Choices& choices) {
  pb::StorePiece message = to_message(piece);
  if (choices.ConsumeBool()) message.ParseFromString(tampered_message(message.SerializeAsString(), choices));
  return from_message(message);
}

void write_segment(Disk& disk, Choices& choices) {
  const SegmentName name{choices.below(3), 7};
  Extent extent;
  for (Index count = choices.below(4); count > 0; --count) {
    const Buffer bytes = Buffer::copy_of(std::string(choices.PickValueInArray({0, 64, 5000}), 'x'));
    const Piece piece{{choices.PickValueInArray({"one", "other"}), choices.below(2), sha256(bytes.view())},
                      {int(choices.below(3)), int(choices.below(3))},
                      {bytes.size(), checksum(bytes.view()), bytes.size()}};
    extent.append(name, {tampered(piece, choices), bytes});
  }
  disk.write(name.data_path(), 0, extent.buffers, Reuse::soon).value();
  if (choices.ConsumeBool()) return;
  for (Record& record : extent.records) {
    record.piece = tampered(record.piece, choices);
    if (choices.ConsumeBool()) record.offset = choices.number(record.offset);
  }
  const Bytes covered = choices.ConsumeBool() ? choices.number(extent.end) : extent.end;
  write_index(disk, name, covered, extent.records).value();
}

void damage(world::Drive& drive, Choices& choices) {
  world::Drive::Snapshot contents = drive.snapshot();
  for (auto& [path, file] : contents.files) {
    if (choices.below(4) == 3) file.bytes = tampered_bytes(file.bytes, choices);
  }
  drive.roll_back(contents);
}

void use_store(world::Node& node) {
  const Alone directory;
  Store store(node.runtime(), node.rpc(), node.disk(), directory, Settings());
  store.open().value();
  for (const std::string& bucket : store.buckets("").value()) {
    for (const Holding& holding : store.inventory(bucket).value()) {
      std::ignore = store.get(holding.id);
      std::ignore = store.scan(holding.id, {}, 1000, [](Bytes, const Buffer&) {});
      store.erase(holding.id);
    }
  }
  store.usage();
  sleep_for(Seconds(2));  // in which the indices are written anew
}

void use_sealed_files(world::Node& node, Choices& choices) {
  control::save_sealed(node.disk(), choices.ConsumeBool() ? "control/roster" : control::kStandingFile,
                       choices.ConsumeRandomLengthString())
      .value();
  damage(node.drive(), choices);
  control::roster_in(control::StandingFile(node.disk()).get().roster());
}

// Its files are plain text. The API sends the entries on as they are, between the brackets of an array.
void use_audit_log(world::Node& node, Choices& choices) {
  const std::string ring = choices.PickValueInArray({"alice+changes", "alice+changes.older", "strangers"});
  pb::ReadAudit query;
  query.set_until_s(std::numeric_limits<double>::infinity());
  query.set_limit(choices.PickValueInArray({100, 2}));
  const Buffer lines = Buffer::copy_of(choices.ConsumeRemainingBytesAsString());
  node.disk().write("audit/" + ring, 0, {lines}, Reuse::soon).value();

  const Alone directory;
  node::ClusterLog log(node.runtime(), node.rpc(), node.disk(), directory);
  node::AuditLog audit(log);
  audit.note({.user = "alice", .request = "POST /v1/jobs", .changes = true});
  const std::vector<std::string> entries = log.read(query).entries;
  require(!entries.empty(), "what is in a file does not hide a new entry");
  require(nlohmann::json::accept(fmt::format("[{}]", fmt::join(entries, ","))), "the entries are JSON");
}

}  // namespace

void try_input(std::string_view input) {
  Choices choices(input);
  world::World world;
  world::Node& node = world.add_node("node", "a");
  world.run([&] {
    std::ignore = node.try_run([&] {
      if (choices.below(4) == 3)
        return choices.ConsumeBool() ? use_audit_log(node, choices) : use_sealed_files(node, choices);
      for (Index count = 1 + choices.below(3); count > 0; --count) write_segment(node.disk(), choices);
      damage(node.drive(), choices);
      use_store(node);
    });
  });
}

}  // namespace farsolve::fuzz
