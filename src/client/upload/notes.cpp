#include "client/upload/notes.hpp"

#include <fmt/ranges.h>

#include "client/jobs.hpp"
#include "core/api/run.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

std::string variable(const char* name) {
  const char* const value = std::getenv(name);
  return value ? value : "";
}

// Not by the JSON library, which ends the process if it lacks memory.
void send(const Notes& notes, std::string document, bool is_receipt) {
  if (!is_named_run(notes.run)) return;
  document.pop_back();
  document += fmt::format(R"(,"receipt":{},"launch":"{}"}})", is_receipt, own_launch());
  notes.cluster.call({"POST", job_path(notes.id) + "/notes", document}).value();
}

std::string document_of(const Notes& notes, RowRange rows, const std::vector<Index>& parts) {
  return fmt::format(R"({{"run":"{}","n":{},"dtype":"{}","first_row":{},"end_row":{},"parts":[{}]}})",
                     notes.run, notes.cut.n, name_of(notes.cut.dtype), std::min(rows.first, notes.cut.n),
                     std::min(rows.end, notes.cut.n), fmt::join(parts, ","));
}

}  // namespace

// All tasks of an array are one launch, even if some are started again.
std::string own_launch() {
  const std::string array = variable("SLURM_ARRAY_JOB_ID"), of_pbs = variable("PBS_JOBID");
  const std::pair<const char*, std::string> systems[] = {
      {"SLURM_JOB_NAME",
       array.empty() ? variable("SLURM_JOB_ID") + "." + variable("SLURM_RESTART_COUNT") : array},
      {"PBS_JOBNAME", of_pbs.substr(0, of_pbs.find('['))},
      {"LSB_JOBNAME", variable("LSB_JOBID")}};
  const auto short_for = [](std::string_view text) { return to_hex(sha256(text).substr(0, 8)); };
  for (const auto& [name, number] : systems) {
    const std::string script = variable(name);
    if (!script.empty()) return short_for(script.substr(0, script.find('['))) + "/" + short_for(number);
  }
  return "";
}

void Notes::begin(RowRange rows, const std::vector<Index>& parts) const {
  send(*this, document_of(*this, rows, parts), false);
}

void Notes::give_receipt(RowRange rows) const { send(*this, document_of(*this, rows, {}), true); }

void Notes::give_receipt(std::string share_document) const { send(*this, std::move(share_document), true); }

}  // namespace farsolve::client
