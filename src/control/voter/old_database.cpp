#include "control/voter/old_database.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "control/voter/database_space.hpp"
#include "control/voter/etcd_process.hpp"
#include "control/voter/own_etcd.hpp"
#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeout{120};
constexpr Index kEntriesPerPage = 2048;
// Every commit of a worker leaves a receipt, so only a voter's own erasures can follow the latest entry.
constexpr Revision kMostRevisionsWithoutEntry = 64;

// A founding drops a damaged job table by itself, but needs these keys to get that far.
void check_value(const Entry& entry) {
  validate(!is_damaged(entry), "a value has its checksum");
  if (format_of_record(entry.value) > kDataFormat) return;
  if (entry.key.starts_with(kWorkers.prefix)) decode<pb::WorkerRecord>(entry);
  if (entry.key.starts_with(kBeats.prefix)) decode<pb::Heartbeat>(entry);
  if (entry.key == kSilentVotersKey) decode<pb::SilentVoters>(entry);
  validate(entry.key != kEpochKey || entry.value.find_first_not_of("0123456789") == std::string::npos,
           "the highest epoch is a number");
}

// It answers at the voter's peer address, which workers never call.
struct PrivateEtcd {
  PrivateEtcd(EventLoop& loop, VoterFiles& files, const VoterConfig& self, const Credentials& own)
      : folder(files.new_scratch()),
        process(loop, {.self = {self.name, self.site, self.peer_address, ""},
                       .folder = folder,
                       .run_folder = files.run_folder(),
                       .members = {},
                       .credentials = own,
                       .token = this_runtime().random(),
                       .seed = files.old_database()}),
        transport(make_grpc_transport(loop, own)),
        line{*transport, self.peer_address} {
    // Its socket is there before it serves, which on a busy machine can outlast the time to connect.
    const auto answers = [&] {
      return capture([&] { run(peek_request({{KeyRange::only(kLowestKey)}}, 0)); }).ok();
    };
    for (const Instant end = now() + kTimeout; !answers() && process.running() && now() < end;)
      sleep_for(Seconds(0.1));
  }

  Outcome run(const pb::etcd::Txn& request) const {
    return outcome_of(line.call<pb::etcd::TxnReply>(kTxnMethod, request, kTimeout));
  }

  const std::filesystem::path folder;
  EtcdProcess process;
  const std::unique_ptr<EtcdTransport> transport;
  const OwnEtcd line;
};

class PrivateCopy final : public MemberHost::OldDatabase {
 public:
  PrivateCopy(EventLoop& loop, VoterFiles& files, const VoterConfig& self, const Credentials& own) {
    files.clear_scratch();
    std::ignore = capture([&] { sums_ = files.sums_of_old_database(); });  // before the log goes
    const Status replayed = capture([&] {
      const auto tail = files.tail_of_old_log();
      if (tail.empty()) return;
      if (!files.make_room()) throw Failure(error(Code::no_space, "its disk is short of room"));
      const std::filesystem::path copy = etcd_.emplace(loop, files, self, own).folder / kEtcdDatabase;
      clear_alarms(etcd_->line);  // the log may have, before these
      for (const pb::etcd::Txn& request : tail) etcd_->run(request);
      etcd_.reset();
      files.replace_old_database(copy);
    });
    if (!replayed) spdlog::warn("This voter's old log cannot be replayed: {}", replayed.error().message);
    etcd_.reset();
    files.clear_scratch();
    const Status opened = capture([&] {
      const bool has_room = files.make_room();
      facts_ = files.facts_of_old_database();
      if (facts_.size() == 0) return;
      // Without its last commits, it would pass for all that this voter has.
      if (!has_room || (!replayed && replayed.error().code == Code::no_space))
        throw Failure(error(Code::no_space, "its disk is short of room"));
      etcd_.emplace(loop, files, self, own);
      facts_.set_revision(note_contents(0));
    });
    if (opened) return;
    spdlog::warn("This voter's old database cannot be read: {}", opened.error().message);
    etcd_.reset();
    files.clear_scratch();
    // etcd does not say why it fails, and the disk may have filled meanwhile.
    const auto room = files.largest_seed();
    if (opened.error().code == Code::no_space || (room && *room < facts_.size())) facts_.set_largest_seed(-1);
  }

  pb::DatabaseFacts examine(const pb::ExamineDatabase& request) override {
    for (const Revision revision : request.revisions()) {
      if (revision > 0 && revision < facts_.revision() && !facts_.contents().contains(revision))
        std::ignore = capture([&] { note_contents(revision); });  // it may have been compacted
    }
    return facts_;
  }

 private:
  // 0 is the latest revision. Returns which it was.
  Revision note_contents(Revision revision) {
    const bool has_sums = sums_ && revision == 0;
    std::uint64_t sum = 0;
    Revision latest_entry = 0;
    for (std::string first = kLowestKey;;) {
      const auto request = peek_request({{{first, kLowestKey}, kEntriesPerPage}}, revision);
      const Outcome page = etcd_->run(request);
      if (revision == 0) revision = page.revision;
      for (const Entry& entry : page.reads.at(0)) {
        sum = checksum(fmt::format("{} {} {} ", entry.key, entry.created, entry.modified), sum);
        sum = checksum(entry.value, sum);
        check_value(entry);
        validate(!has_sums || std::ranges::binary_search(*sums_, sum_of_entry(entry.key, entry.value)),
                 "an entry is as it was written");
        latest_entry = std::max({latest_entry, entry.created, entry.modified});
      }
      if (std::ssize(page.reads[0]) < kEntriesPerPage) break;
      first = KeyRange::only(page.reads[0].back().key).end;
    }
    validate(is_below(revision - latest_entry, kMostRevisionsWithoutEntry),
             "a database ends with its latest entry");
    (*facts_.mutable_contents())[revision] = sum;
    return revision;
  }

  pb::DatabaseFacts facts_;
  std::optional<EntrySums> sums_;
  std::optional<PrivateEtcd> etcd_;
};

}  // namespace

std::unique_ptr<MemberHost::OldDatabase> open_in_private(EventLoop& loop, VoterFiles& files,
                                                         const VoterConfig& self, const Credentials& own) {
  return std::make_unique<PrivateCopy>(loop, files, self, own);
}

}  // namespace farsolve::control
