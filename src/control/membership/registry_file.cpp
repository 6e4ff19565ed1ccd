#include "control/membership/registry_file.hpp"

#include "control/etcd/sealed_file.hpp"
#include "control/membership/worker_registry.hpp"
#include "core/validation.hpp"

namespace farsolve::control {
namespace {

constexpr char kFile[] = "control/roster";

}  // namespace

pb::RememberedWorkers RegistryFile::recall() {
  if (latest_) return *latest_;
  pb::RememberedWorkers workers;
  const auto loaded = load_sealed(disk_, kFile);
  if (!loaded || !parse_bounded(loaded.value(), workers) || workers.names_size() != workers.records_size())
    workers.Clear();
  return workers;
}

bool RegistryFile::keep(const std::vector<Member>& workers) {
  if (!latest_) recall();  // throws rather than let a later release's file be overwritten
  latest_.emplace();
  for (const Member& worker : workers) {
    latest_->add_names(worker.name);
    pb::WorkerRecord& record = *latest_->add_records() = record_of(worker);
    record.set_down(true);
  }
  const std::string bytes = latest_->SerializeAsString();
  if (bytes != on_disk_ && save_sealed(disk_, kFile, bytes)) on_disk_ = bytes;
  return bytes == on_disk_;
}

}  // namespace farsolve::control
