#include "core/api/run.hpp"

#include <algorithm>

#include "core/api/job_id.hpp"
#include "core/digest.hpp"

namespace farsolve {
namespace {

constexpr std::string_view kIssuedMark = "run-";
constexpr std::size_t kDrawnDigits = 24, kCheckDigits = 8;

// Without the owner, whom a client need not name.
std::string tied_to(const std::string& job_id, std::string_view drawn) {
  const std::string check = to_hex(sha256(fmt::format("{} {}", own_id(job_id), drawn)));
  return fmt::format("{}{}{}", kIssuedMark, drawn, check.substr(0, kCheckDigits));
}

}  // namespace

std::string issue_run(const std::string& job_id, std::string_view entropy) {
  return tied_to(job_id, to_hex(sha256(entropy)).substr(0, kDrawnDigits));
}

bool is_issued_run(std::string_view run) {
  return run.starts_with(kIssuedMark) && run.size() == kIssuedMark.size() + kDrawnDigits + kCheckDigits &&
         run.find_first_not_of("0123456789abcdef", kIssuedMark.size()) == run.npos;
}

Status check_run_name(std::string_view name) {
  const auto allowed = [](char c) {
    return (c >= '0' && c <= '9') || (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') ||
           std::string_view("._-:+").find(c) != std::string_view::npos;
  };
  if (!name.empty() && name.size() <= kLongestRunName && std::ranges::all_of(name, allowed)) return {};
  return error(Code::invalid, "a run's name is 1 to {} letters, digits and the signs . _ - : +",
               kLongestRunName);
}

Status check_run_of(const std::string& job_id, std::string_view name) {
  if (!is_issued_run(name) || name == tied_to(job_id, name.substr(kIssuedMark.size(), kDrawnDigits)))
    return check_run_name(name);
  return error(Code::invalid, "the run {} was not issued for job {}; {}", name, job_id,
               how_to_get_a_run(job_id));
}

std::string how_to_get_a_run(const std::string& job_id) {
  return fmt::format(
      "each time the senders start, get a run with RUN=$(farsolve begin {}), and give --run $RUN to every "
      "upload and to the commit. In Python that is client.begin(id), in C and Fortran farsolve_get(job, "
      "\"run\", ...), and over HTTP POST /v1/jobs/ID/runs",
      own_id(job_id));
}

}  // namespace farsolve
