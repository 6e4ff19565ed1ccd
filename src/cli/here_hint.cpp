#include "cli/here_hint.hpp"

#include <unistd.h>

#include <condition_variable>

#include "cli/report.hpp"
#include "cli/solve_here.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/coded_upload.hpp"
#include "core/memory_limit.hpp"

namespace farsolve::cli {
namespace {

// For so long the line must have been in use. Time in which it waits for the sender does not count.
constexpr Seconds kMeasured{3}, kBetweenLooks{0.25};
constexpr Seconds kWorthAHint{60};
constexpr double kFarLonger = 3, kCodedShare = 0.2;

std::string hint_for(Index n, Dtype dtype, const SubmitOptions& options, double line_bytes_per_s) {
  const Bytes size = n * n * entry_bytes(dtype);
  const bool may_be_coded =
      options.coding == "coded" || (options.coding == "auto" && size >= client::kLeastCoded);
  const Seconds upload(double(size) * (may_be_coded ? kCodedShare : 1) / line_bytes_per_s);
  const bool is_dense = options.method == "dense" || options.precision == "fp64";
  const auto guess = here::guess_time(n, dtype, is_dense, {client::core_count(), page_cache_size()});
  if (!guess || upload < std::max(kWorthAHint, kFarLonger * guess->time)) return "";
  return fmt::format(
      "hint: at {:.3g} Mbit/s, sending A takes about {}{}. With --here, this machine would solve it in "
      "roughly {}{}, and save nothing but x\n",
      8e-6 * line_bytes_per_s, format_duration(upload.count()), may_be_coded ? " or more" : "",
      format_duration(std::max(1.0, guess->time.count())), guess->must_compress ? " if it compresses" : "");
}

}  // namespace

HereHint::HereHint(client::Failover& cluster, const Invocation& invocation, const SubmitOptions& options,
                   const client::RowSource* a) {
  if (!a || option_for_cluster(invocation, options)) return;
  client::try_to_start(
      thread_, [&line = cluster.line(), options, n = a->rows(), dtype = a->dtype()](std::stop_token stop) {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any never;
        while (never.wait_for(lock, stop, kBetweenLooks, [] { return false; }), !stop.stop_requested()) {
          const client::Line::Totals totals = line.totals(std::chrono::steady_clock::now());
          if (totals.busy < kMeasured || totals.carried == 0) continue;
          const std::string hint = hint_for(n, dtype, options, line.bytes_per_s());
          if (!hint.empty()) remark((::isatty(STDERR_FILENO) ? "\r\033[K" : "") + hint);
          return;
        }
      });
}

}  // namespace farsolve::cli
