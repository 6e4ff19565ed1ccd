#include "control/jobs/matrix_findings.hpp"

#include <functional>

#include "control/etcd/keys.hpp"

namespace farsolve::control {
namespace {

constexpr std::size_t kMarksAtOnce = 40;

// Of its upload and its patches.
std::vector<std::uint64_t> numbers_of(const pb::Job& job) {
  std::vector<std::uint64_t> numbers = patches_of(job);
  numbers.push_back(upload_of(job.matrix()));
  return numbers;
}

bool is_of_another_upload(const SeenMatrix& seen, const pb::Job& job) {
  return seen.record && upload_of(seen.record->stored()) != upload_of(job.matrix());
}

// Until `change` has nothing more to write.
void amend(KeyValue& etcd, const pb::Job& job,
           const std::function<void(const std::string& id, const SeenMatrix&, Transaction&)>& change) {
  const std::string id = matrix_id_of(job);
  if (id.empty()) return;
  for (;;) {
    const SeenMatrix seen = matrix_in(etcd.commit({.reads = {{keys_of_matrix(id)}}})->reads[0]);
    Transaction write{.conditions = {{record_key(id), seen.record_revision}}};
    // The job's next write may take the record, and an earlier release has noted the loss only there.
    if (is_of_another_upload(seen, job) && seen.record->state() != pb::Matrix::WHOLE) {
      const std::uint64_t other = upload_of(seen.record->stored());
      if (!seen.evicted_patches.contains(other)) write.puts.push_back({eviction_key(id, other), ""});
    }
    change(id, seen, write);
    if (write.puts.empty() && write.erasures.empty()) return;
    const bool is_all = write.erasures.size() < kMarksAtOnce;
    if (etcd.commit(write)->held && is_all) return;
  }
}

}  // namespace

void record_as_whole(KeyValue& etcd, const pb::Job& job) {
  amend(etcd, job, [&](const std::string& id, const SeenMatrix& seen, Transaction& write) {
    for (const std::uint64_t number : numbers_of(job)) {
      if (write.erasures.size() >= kMarksAtOnce) break;
      if (seen.evicted_patches.contains(number))
        write.erasures.push_back(KeyRange::only(eviction_key(id, number)));
      if (seen.unreadable_patches.contains(number))
        write.erasures.push_back(KeyRange::only(gap_key(id, number)));
    }
    const auto record = record_by(job);
    if (record && !is_of_another_upload(seen, job) &&
        (!seen.record || encode(*seen.record) != encode(*record)))
      write.puts.push_back({record_key(id), encode(*record)});
  });
}

void record_as_absent(KeyValue& etcd, const pb::Job& job) {
  auto record = record_by(job);
  if (!record) return;
  record->set_unreadable(true), record->set_durability(pb::ONE_COPY);
  amend(etcd, job, [&](const std::string& id, const SeenMatrix& seen, Transaction& write) {
    if (!seen.record) write.puts.push_back({record_key(id), encode(*record)});
    if (is_of_another_upload(seen, job)) write.puts.push_back({gap_key(id, upload_of(job.matrix())), ""});
  });
}

void doubt_losses(KeyValue& etcd, const pb::Job& job) {
  amend(etcd, job, [&](const std::string& id, const SeenMatrix& seen, Transaction& write) {
    const bool is_on_record = seen.record && !is_of_another_upload(seen, job);
    for (const std::uint64_t number : numbers_of(job)) {
      if (write.erasures.size() >= kMarksAtOnce || !seen.evicted_patches.contains(number)) continue;
      write.erasures.push_back(KeyRange::only(eviction_key(id, number)));
      if (!is_on_record || number != upload_of(job.matrix())) write.puts.push_back({gap_key(id, number), ""});
    }
    if (is_on_record && seen.record->state() != pb::Matrix::WHOLE)
      write.puts.push_back({record_key(id), encode(with_loss_in_doubt(*seen.record))});
  });
}

}  // namespace farsolve::control
