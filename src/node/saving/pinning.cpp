#include "node/saving/pinning.hpp"

#include <set>

#include "control/jobs/pins.hpp"
#include "core/api/patched_matrix.hpp"
#include "job/coordinator/record/missing_input.hpp"
#include "node/jobs/promised_room.hpp"
#include "node/saving/pin_terms.hpp"
#include "node/saving/stored_input.hpp"
#include "store/space/ledger.hpp"

namespace farsolve::node {
namespace {

// A pin with less left may be over by the time that its renewal is written.
constexpr double kLongestWriteS = 30;

constexpr std::size_t kMostHolders = 16;

void note_holder(pb::Pin& pin, const std::string& holder, bool holds) {
  std::set<std::uint64_t> holders;
  if (pin.held() && (holds || !holder.empty())) holders = {pin.holders().begin(), pin.holders().end()};
  holders.erase(checksum(holder));
  if (holds) holders.insert(holders.size() < kMostHolders ? checksum(holder) : 0);
  pin.mutable_holders()->Assign(holders.begin(), holders.end());
  pin.set_held(!holders.empty());
}

class Pinning : PinServices {
 public:
  Pinning(const PinServices& services, const std::string& id, const PinOrder& order)
      : PinServices(services), order_(order), job_(table.get(id).value()) {}

  pb::Job run() {
    check_is_meant(job_);
    records.have_secured(job_).value();
    if (job_.state() == pb::CANCELLED || !control::is_done(job_)) return job_;
    if (order_.keep_s > 0 || order_.held == true) {
      hold();
    } else {
      write_order();
    }
    const double changed_at_s = job_.pin().changed_at_s();
    const auto is_decided = [&](const pb::Job& job) {
      return job.state() == pb::DELETED || job.pin().changed_at_s() >= changed_at_s;
    };
    // First, since on full disks it is the end of this pin that makes room for its record.
    if (!(order_.keep_s > 0)) have_reconsidered();
    records.secure_shares(job_.id(), is_decided).value();
    return job_;
  }

 private:
  void check_is_meant(const pb::Job& job) const {
    if (job.state() == pb::DELETED) throw Failure(error(Code::not_found, "job {} was deleted", job.id()));
    if (job.input_digest() == order_.input.value_or(job_.input_digest())) return;
    throw Failure(error(Code::conflict, "the id {} is taken by a job with other data than the request means",
                        job.id()));
  }

  void update(const std::function<void(pb::Job&)>& change) {
    const auto served_at_s = table.matrices().served_at();
    const auto checked = [&](pb::Job& job) {
      check_is_meant(job);
      control::make_up_for_outage_so_far(job, served_at_s);
      return change(job), Status();
    };
    job_ = table.update(job_.id(), checked).value();
  }

  void write_order(bool is_in_doubt = false) {
    update([&](pb::Job& job) {
      order_.check_client_waits();
      const double now_s = this_runtime().cluster_time_s();
      pb::Pin& pin = control::pin_to_change(job);
      const double over_by_s = control::time_for_expiry_s();
      // Only a stand-in asks for the sign. Its job's `keep` just bridges the time until it takes its term.
      if (!job.options().wants_sign())
        note_own_term(pin, job.timing().ended_at_s() + job.options().keep_s(), over_by_s);
      if (order_.keep_s == 0) end_term(pin, order_.holder, over_by_s);
      if (order_.keep_s > 0) {
        if (is_in_doubt || pin.until_s() < now_s + kLongestWriteS) pin.set_unchecked(true);
        const double from_s = std::max(now_s, job.timing().ended_at_s());
        extend_term(pin, order_.holder, from_s + *order_.keep_s, over_by_s);
      }
      if (order_.held) note_holder(pin, order_.holder, *order_.held);
    });
  }

  void hold() {
    const control::Matrix seen =
        in_upload(table.matrices().get(control::matrix_id_of(job_)), control::upload_of(job_.matrix()));
    if (order_.keep_s > 0 && !tenure_of(seen, settings, control::time_for_expiry_s()).pinned)
      check_room_for_long_jobs();
    if (!jobs.check_matrix_is_stored(job_, seen)) return ask_for_parts();
    write_order(seen.record && seen.record->unreadable());
    if (!job_.pin().unchecked() || !control::pins_matrix(job_)) return;
    const Status secured = secure_matrix_of(store, directory, job_);
    if (secured) {
      return update([](pb::Job& job) {
        if (control::pins_matrix(job))
          control::pin_to_change(job).clear_unchecked(), control::stop_taking_parts(job);
      });
    }
    const Code code = secured.error().code;
    // All of it may lie on them.
    if (code == Code::not_found && !order_.can_send &&
        !std::ranges::all_of(directory.workers(), &Member::live)) {
      throw Failure(
          error(Code::unavailable,
                "the matrix of job {} is on none of the live workers; try again when the others are back",
                job_.id()));
    }
    if (code == Code::not_found || code == Code::corrupt) return ask_for_parts();
    if (code == Code::no_space) make_room();
    // Its client has them at hand, and need not wait for workers that are down. They do not count as lost.
    if (code == Code::unavailable && order_.can_send && lacks_own_parts())
      return update([](pb::Job& job) { control::request_parts(job); }), make_room();
    throw Failure({Code::unavailable, secured.error().message});
  }

  bool lacks_own_parts() {
    if (control::matrix_id_of(job_) != job_.id() || job_.matrix().has_computed()) return false;
    const job::MissingInput missing = job::find_missing_input(store, job_);
    return (missing.manifest || !missing.matrix_parts.empty()) &&
           store.quorum_inventory(job_.matrix().bucket(), {}).ok();  // or it is this worker that is cut off
  }

  // They count on the room of caches for their snapshots: see invariant 8 of the ledger.
  void check_room_for_long_jobs() {
    control::DiskDemand demand = table.disk_demand().value();
    store::Ledger ledger{disks_of(directory.workers()), settings,
                         store::Line::of(job_.id(), demand.uploads, std::move(demand.acknowledged))};
    ledger.line.pass_those_that_wait();
    ledger.line.keeps_reserve = false;
    const auto is_long = [&](pb::Claim claim) {
      claim.set_parity_deferred(true), claim.clear_run_granted();
      return ledger.lacks_room_to_run(claim);
    };
    if (job_.matrix().has_computed() || ledger.disks.count() == 0 ||
        std::ranges::none_of(ledger.line.committed, is_long))
      return;
    pb::Claim pin;
    pin.set_pins(true);
    pin.set_shared_bucket(job_.matrix().bucket());
    pin.set_shared_size(stored_size_of(job_));
    const auto shortage = ledger.shortage(pin, store.room(ledger.buckets(pin)));
    if (!shortage) return;
    store.make_room(*shortage);
    throw Failure(error(Code::unavailable,
                        "the matrix of job {} cannot be pinned yet: a long job needs the room "
                        "on the workers' disks for its snapshots; try again when that has ended",
                        job_.id()));
  }

  void ask_for_parts() {
    const std::string id = control::matrix_id_of(job_);
    const bool is_its_own = id == job_.id() || (job_.matrix().has_computed() && job_.matrix_of().empty());
    if (!order_.can_send || !is_its_own) {
      // Another client may be sending it.
      if (job_.pin().unchecked() && control::pins_matrix(job_) && !control::restores_matrix(job_))
        update([](pb::Job& job) {
          control::pin_to_change(job).clear_until_s(), job.mutable_pin()->clear_held();
        });
      throw Failure(error(Code::not_found,
                          "the matrix of job {} is no longer stored; factor it under a new id", job_.id()));
    }
    // Its record has not heard that the time was over, and the pin would show it as stored.
    for (bool is_recorded = false; !is_recorded;) {
      const control::SeenMatrix seen = table.matrices().get(id);
      const std::uint64_t upload = control::upload_of(job_.matrix());
      if (seen.record && control::upload_of(seen.record->stored()) != upload) {
        table.matrices().record_look_at_patch(id, upload, true);
        break;
      }
      is_recorded = !seen.record || table.matrices().record_look(
                                        id, seen, control::MatrixTable::Gaps::on_all_workers, settings);
    }
    write_order(true);
    update([](pb::Job& job) { control::request_parts(job); });
    make_room();
  }

  void make_room() { store.make_room(store.bytes_per_worker(stored_size_of(job_))); }

  void have_reconsidered() {
    store.reconsider(job_.matrix().bucket());
    for (const std::uint64_t patch : control::patches_of(job_))
      store.reconsider(patch_bucket(job_.matrix(), patch));
  }

  const PinOrder& order_;
  pb::Job job_;
};

}  // namespace

pb::Job pin_matrix(const PinServices& services, const std::string& id, const PinOrder& order) {
  return Pinning(services, id, order).run();
}

}  // namespace farsolve::node
