// What a referee has heard, for the referee of a later coordinator.
#include "core/validation.hpp"
#include "job/coordinator/epoch/model_referee.hpp"
#include "lu/skeleton/plan.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job {

using numeric::low_rank::join_buffers;
using numeric::low_rank::split_buffers;

// The number of reports, and those.
Buffer ModelReferee::testify() const {
  std::map<std::string, pb::ModelReport> by_worker;
  for (const auto& [part, claim] : first_claims_) {
    pb::ModelReport& report = by_worker[claim.worker];
    report.set_worker(claim.worker), report.add_parts(part), report.add_checksums(claim.checksum);
  }
  std::vector<Buffer> reports;
  for (const auto& [worker, report] : by_worker)
    reports.push_back(Buffer::copy_of(report.SerializeAsString()));
  return join_buffers(
      std::array{lu::skeleton::bytes_of<Index>(std::array{Index(reports.size())}), join_buffers(reports)});
}

void ModelReferee::hear_testimony(const Buffer& testimony) {
  const std::vector<Buffer> pieces = split_buffers(testimony, 2);
  const Index count = lu::skeleton::values_in<Index>(pieces[0], 1)[0];
  validate(is_below(count, testimony.size()), "a testimony counts its reports");
  for (const Buffer& bytes : split_buffers(pieces[1], count)) {
    pb::ModelReport report;
    validate(parse_bounded(bytes.view(), report), "a testimony consists of reports");
    hear(report);
  }
}

}  // namespace farsolve::job
