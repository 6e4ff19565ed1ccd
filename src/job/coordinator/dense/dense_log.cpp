#include "job/coordinator/dense/dense_log.hpp"

#include "job/protocol/hold_points.hpp"
#include "job/protocol/wire.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostWinnersInEntry = 32'768;

}  // namespace

DenseLog::DenseLog(JobJournal& job_journal)
    : job_journal_(job_journal), layout_(decode(job_journal.entry<wire::Layout>(0))), checkpoint_(layout_) {
  for (Index i = 1; i < job_journal.entries(); ++i)
    extend(checkpoint_, job_journal.entry<wire::Winners>(i), layout_);
}

Status DenseLog::commit(const lu::PanelLog& log) {
  const Index first = checkpoint_.steps();
  require(log.starts_with(first, checkpoint_.fingerprint(first)), "a checkpoint extends the one before it");
  // A held job's log stays ahead of its checkpoint, as that of a running one is.
  const Index end = std::min({log.steps(), first + kMostWinnersInEntry / layout_.panel_width(),
                              held_step(job_journal_.job().id()) - 1});
  if (end <= first) return capture([this] { job_journal_.save(); });

  const wire::Winners entry = winners_between(log, first, end);
  if (const Status written = job_journal_.append(entry, end); !written) return written;
  extend(checkpoint_, entry, layout_);
  return {};
}

}  // namespace farsolve::job
