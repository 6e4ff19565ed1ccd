#include "control/voter/old_database.hpp"

#include <spdlog/spdlog.h>

#include "control/voter/etcd_process.hpp"
#include "control/voter/own_etcd.hpp"
#include "core/digest.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

constexpr Seconds kTimeout{120};
constexpr Index kEntriesPerPage = 2048;

class PrivateCopy final : public MemberHost::OldDatabase {
 public:
  PrivateCopy(EventLoop& loop, VoterFiles& files, const VoterConfig& self, const Credentials& own)
      : address_(self.peer_address) {
    const Status opened = capture([&] {
      files.clear_scratch();
      facts_ = files.facts_of_old_database();
      if (facts_.size() == 0) return;
      process_.emplace(loop, EtcdLaunch{.self = {self.name, self.site, address_, ""},
                                        .folder = files.new_scratch(),
                                        .run_folder = files.run_folder(),
                                        .members = {},
                                        .credentials = own,
                                        .token = this_runtime().random(),
                                        .seed = files.old_database()});
      transport_ = make_grpc_transport(loop, own);
      facts_.set_revision(note_contents(0));
    });
    if (!opened) spdlog::warn("This voter's old database cannot be read: {}", opened.error().message);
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
    const OwnEtcd etcd{*transport_, address_};
    std::uint64_t sum = 0;
    for (std::string first = kLowestKey;;) {
      const auto request = peek_request({{{first, kLowestKey}, kEntriesPerPage}}, revision);
      const Outcome page = outcome_of(etcd.call<pb::etcd::TxnReply>(kTxnMethod, request, kTimeout));
      if (revision == 0) revision = page.revision;
      for (const Entry& entry : page.reads.at(0)) {
        sum = checksum(fmt::format("{} {} {} ", entry.key, entry.created, entry.modified), sum);
        sum = checksum(entry.value, sum);
      }
      if (std::ssize(page.reads[0]) < kEntriesPerPage) break;
      first = KeyRange::only(page.reads[0].back().key).end;
    }
    (*facts_.mutable_contents())[revision] = sum;
    return revision;
  }

  const Address address_;
  pb::DatabaseFacts facts_;
  std::optional<EtcdProcess> process_;
  std::unique_ptr<EtcdTransport> transport_;
};

}  // namespace

std::unique_ptr<MemberHost::OldDatabase> open_in_private(EventLoop& loop, VoterFiles& files,
                                                         const VoterConfig& self, const Credentials& own) {
  return std::make_unique<PrivateCopy>(loop, files, self, own);
}

}  // namespace farsolve::control
