#include "job/coordinator/epoch/result.hpp"

#include "control/jobs/giving_way.hpp"
#include "core/probe.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kShortestWait{1}, kLongestWait{15};
constexpr Index kBlocksAtOnce = 4;

void wait_and_say_why(JobJournal& job_journal, Seconds time, const std::string& reason) {
  pb::Progress& progress = *job_journal.job().mutable_progress();
  progress.set_result_waits(progress.result_waits() + 1);
  job_journal.job().set_reason(reason);
  job_journal.save();
  sleep_for(time);
}

Result<pb::Blob> put_when_enough_are_live(store::Store& store, JobJournal& job_journal, const Columns& x) {
  for (;;) {
    const Status enough = store.check_enough_live();
    if (enough) break;
    probe("solve.result_waits_for_workers");
    wait_and_say_why(job_journal, kShortestWait,
                     "the answer waits until it can be stored safely: " + enough.error().message);
  }
  pb::Blob blob;
  blob.set_bucket(bucket_name("result", job_journal.job().id()));
  blob.set_size(x.size());
  while (blob.digests_size() < x.blocks()) blob.add_digests();
  const auto put = [&](Index i) {
    Buffer block;
    offload(Lane::io, [&] { block = x.block(i); });
    blob.set_digests(
        int(i),
        store.put_blob(blob.bucket(), block, nullptr, store::Precedence::usual, store::Redundancy::full, i)
            ->digests(0));
  };
  const Status stored =
      store.for_whole_cluster([&] { for_each_index(x.blocks(), kBlocksAtOnce, put).value(); });
  if (!stored) return stored.error();
  return blob;
}

}  // namespace

void store_result(const Services& services, JobJournal& job_journal, RightHandSides& solved,
                  const std::function<void()>& before_waiting_for_room) {
  pb::Job& job = job_journal.job();
  const Columns& x = solved.x();
  Result<pb::Blob> blob =
      solved.stored() ? *solved.stored() : put_when_enough_are_live(services.store, job_journal, x);
  control::RoomShortage shortage;
  for (Seconds wait = kShortestWait; !blob && blob.error().code == Code::no_space;) {
    probe("solve.result_waits_for_disk");
    before_waiting_for_room();
    job.mutable_progress()->set_result_lacks_room(true);
    shortage.note(services.jobs, job.id());
    // A whole copy of a block goes to one worker, however little the others get.
    services.store.make_room(services.store.bytes_per_worker(x.size()) + store::kBlobBlockSize);
    wait_and_say_why(
        job_journal, std::exchange(wait, std::min(2 * wait, kLongestWait)),
        fmt::format("x is verified, but the workers' disks have no room for its {:.1f} MB; it is stored when "
                    "other jobs are deleted",
                    double(x.size()) / 1e6));
    blob = put_when_enough_are_live(services.store, job_journal, x);
  }
  const Digest digest = solved.confirm(blob.value());
  *job.mutable_result() = blob.value();
  job.set_result_sha256(digest);
}

}  // namespace farsolve::job
