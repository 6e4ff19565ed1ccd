#include "client/held/held_solve.hpp"

#include <cstring>
#include <set>

#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/uploader.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

std::vector<Endpoint> hosts_in(const Json& document) {
  std::vector<Endpoint> hosts;
  for (const Json& host : document.value("hosts", Json::array()))
    hosts.push_back({host.at("name"), host.at("site"), host.at("address")});
  return hosts;
}

void solve_as_job(Failover& cluster, const HeldMatrix& matrix, const RowSource& b, Trans trans,
                  HeldAnswer& answer) {
  constexpr Seconds kPollInterval{2};
  status(cluster, matrix.id, {}, matrix.input).value();
  const Submission submission{.id = generate_job_id(),
                              .matrix_of = matrix.id,
                              .rhs = &b,
                              .id_is_generated = true,
                              .transpose = trans != Trans::none,
                              .conjugate = trans == Trans::conjugate,
                              .label = "lu_solve",
                              .only_needs_result = true};
  const std::string input = submit(cluster, submission, {})->at("input_sha256");
  const auto ignore = [](const Json&) {};
  const Json job =
      wait_until_ended(cluster, submission.id, kPollInterval, ignore, Instant::max(), input).value();
  if (job.at("state") == "solved") {
    answer.warning = job.at("warning");
    stream_result(cluster, job, [&](Bytes offset, std::string_view piece) {
      if (offset + std::ssize(piece) > answer.x.size()) throw Failure(unexpected_reply());
      std::memcpy(answer.x.data() + offset, piece.data(), piece.size());
    }).value();
  } else {
    answer.failed_job = job;
  }
  std::ignore = erase(cluster, submission.id);
}

}  // namespace

HeldMatrix HeldMatrix::of(const Json& document) {
  if (document.at("input_sha256").is_null())
    throw Failure(error(Code::invalid, "job {} has not been factored", document.at("id").get<std::string>()));
  return {document.at("id"), document.at("input_sha256"), document.at("n"), matrix_dtype_in(document),
          hosts_in(document)};
}

Json HeldMatrix::document() const {
  Json listed = Json::array();
  for (const Endpoint& host : hosts)
    listed.push_back({{"name", host.name}, {"site", host.site}, {"address", host.address}});
  return {{"id", id}, {"input_sha256", input}, {"n", n}, {"matrix_dtype", name_of(dtype)}, {"hosts", listed}};
}

// A load case needs no preparation.
void get_ready(Failover&, HeldMatrix&) {}

HeldAnswer solve_held(Failover& cluster, HeldMatrix& matrix, const RowSource& b, Trans trans) {
  if (b.rows() != matrix.n)
    throw Failure(
        error(Code::invalid, "b has the wrong length: it has {} rows, and A has {}", b.rows(), matrix.n));
  const Dtype dtype = common_dtype(b.dtype(), matrix.dtype);
  HeldAnswer answer{b.rows(), b.cols(), dtype, Buffer::allocate(b.rows() * b.cols() * entry_bytes(dtype))};
  if (answer.x.empty()) return answer;
  const std::span numbers = answer.x.as<double>();
  dtype == b.dtype() ? b.read(0, numbers) : ComplexRows(b).read(0, numbers);
  check_finite("b", b.cols(), 0, numbers, dtype).value();
  solve_as_job(cluster, matrix, b, trans, answer);
  return answer;
}

}  // namespace farsolve::client
