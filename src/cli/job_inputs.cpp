#include "cli/job_inputs.hpp"

#include "client/formats/array_files.hpp"
#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/rows_digest.hpp"
#include "client/upload/scales.hpp"
#include "store/coding/block.hpp"

namespace farsolve::cli {
namespace {

std::vector<std::string> readings_of(const std::string& file, const Json& job) {
  std::vector<std::string> readings{file, file + ":order=C", file + ":order=F", file + ":skip=1"};
  for (const client::Mark& delimiter : client::kDelimiters) {
    for (const client::Mark& decimal : client::kDecimalMarks)
      readings.push_back(fmt::format("{}:delimiter={},decimal={}", file, delimiter.word, decimal.word));
  }
  for (const char* dtype : {"float64", "float32", "complex128", "complex64"}) {
    readings.push_back(fmt::format("{}:dtype={}", file, dtype));
    for (const char order : {'C', 'F'}) {
      readings.push_back(fmt::format("{}:dtype={},order={},shape={}x{}", file, dtype, order,
                                     job.value("n", 0), job.value("rhs_count", 0)));
    }
  }
  return readings;
}

bool is_b_of(const Json& job, const client::RowSource& present, std::span<const double> scales) {
  const client::ComplexRows as_complex(present);
  const client::RowSource& loads = client::result_dtype(job) == pb::COMPLEX128 ? as_complex : present;
  const client::RhsAndScales sent(loads, scales);
  std::vector<double> start(
      std::min(sent.rows() * sent.numbers_per_row(), store::kBlobBlockSize / kNumberBytes));
  sent.read(0, start);
  return job.at("rhs_start_sha256") == to_hex(sha256(client::bytes_of(start))) &&
         job.at("result_sha256") != client::digest_of_rows(loads);
}

}  // namespace

void check_is_no_input_of(client::Failover& cluster, const Json& job, const std::string& file,
                          Inputs inputs) {
  if (std::error_code missing; !std::filesystem::is_regular_file(file, missing)) return;
  // x outlives them.
  const auto kept =
      capture([&] { return client::scales_of_job(cluster, job.at("id"), job.at("transpose")); });
  const std::vector<double> scales = kept ? kept.value() : std::vector<double>();
  for (const std::string& reading : readings_of(file, job)) {
    const auto input = capture([&]() -> std::string_view {
      const auto present = client::open_array(reading, client::Wanted::rhs).value();
      if (inputs == Inputs::scales_and_b && is_b_of(job, *present, scales)) return "b";
      const bool are_scales = !scales.empty() && client::read_scales(*present) == scales &&
                              job.at("result_sha256") != client::digest_of_rows(*present);
      return are_scales ? "the scales" : "";
    });
    if (input && !input->empty())
      throw Failure(error(Code::invalid, "{} holds {}; write x to a file of its own", file, input.value()));
  }
}

}  // namespace farsolve::cli
