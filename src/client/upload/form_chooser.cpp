#include "client/upload/form_chooser.hpp"

#include "client/rows/parallel.hpp"
#include "client/upload/soonest.hpp"
#include "codec/slabs/cut.hpp"
#include "core/headroom.hpp"
#include "core/memory_limit.hpp"

namespace farsolve::client {
namespace {

constexpr Seconds kTimeToProbe{0.4};

}  // namespace

void on_all_cores(Index count, const std::function<void(Index)>& body) {
  in_parallel(count, reader_count(), body);
}

bool FormChooser::is_worth_trying(Bytes memory) const {
  if (coding_ != Coding::automatic) return coding_ == Coding::coded;
  return matrix_.n * matrix_.row_size() >= kLeastCoded && memory <= std::min(memory_limit(), headroom()) / 2;
}

std::optional<codec::Ordering> FormChooser::choose(const codec::Entries& all) {
  if (coding_ == Coding::automatic && !codec::has_like_columns(all, on_all_cores)) return std::nullopt;
  return order_if_sooner(all,
                         [&](const codec::Threads& threads) { return codec::find_ordering(all, threads); });
}

std::optional<codec::Ordering> FormChooser::choose(const codec::Entries& strip,
                                                   const codec::Entries& sample) {
  if (coding_ == Coding::automatic && !codec::has_like_columns(sample, on_all_cores)) return std::nullopt;
  std::optional<codec::Ordering> ordering = order_if_sooner(strip, [&](const codec::Threads& threads) {
    return codec::Ordering{codec::Order::natural(strip.rows()), codec::order_of_columns(sample, threads)};
  });
  if (ordering) ordering->rows = codec::strips_of_parts(matrix_.n, matrix_.dtype);
  return ordering;
}

// The line is measured while the order is sought, which is given up as soon as no coding could keep up with
// it.
std::optional<codec::Ordering> FormChooser::order_if_sooner(const codec::Entries& tried,
                                                            const Search& search) {
  if (coding_ == Coding::coded) return search(on_all_cores);
  Circumstances at{matrix_.n * matrix_.row_size(), ceil_div(matrix_.n, codec::kClusterSize), core_count()};
  const std::vector<Json> workers = live_workers(cluster_);
  for (const Json& worker : workers) {
    at.worker_cores += worker.at("threads").get<Index>();
    at.worker_memory += worker.at("memory_bytes").get<Bytes>();
    at.free_disk += worker.at("disk_free_bytes").get<Bytes>();
  }
  if (at.has_room_for_raw()) probe_.emplace(cluster_, workers, kTimeToProbe, at.raw_size);
  std::once_flag is_measured;
  double line_bytes_per_s = 0;
  const auto loses = [&](const codec::Trial& trial) {
    if (probe_) std::call_once(is_measured, [&] { line_bytes_per_s = probe_->bytes_per_s(); });
    return is_raw_sooner(at, line_bytes_per_s, trial);
  };
  const auto is_outrun = [&] {
    if (!probe_) return false;
    return is_raw_sooner(at, probe_->least_bytes_per_s(), kBestTrial) ||
           (probe_->is_over() && loses(kBestTrial));
  };
  struct Outrun {};
  const codec::Threads unless_outrun = [&](Index count, const std::function<void(Index)>& body) {
    on_all_cores(count, [&](Index k) { is_outrun() ? throw Outrun() : body(k); });
  };
  try {
    codec::Ordering ordering = search(unless_outrun);
    const codec::Trial trial = codec::try_coding(tried, ordering.rows, ordering.cols, unless_outrun);
    cheapest_ = trial.cheapest();
    if (trial.is_worth_coding() && !loses(trial)) return ordering;
  } catch (const Outrun&) {
    probe_->stop();
  }
  return std::nullopt;
}

}  // namespace farsolve::client
