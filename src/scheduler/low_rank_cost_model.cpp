#include "scheduler/low_rank_cost_model.hpp"

#include <algorithm>
#include <cmath>

#include "core/config.hpp"
#include "lu/low_rank/team.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::scheduler::low_rank {
namespace {

// Fitted in journal/0510. Flops are those of the FP32 kernel that would take as long.
constexpr double kFittedOrder = 64'000, kFittedTile = 512;
constexpr double kFactorBytes = 420e6, kFactorGrowth = 1.27;  // at that order, and as a power of it
constexpr double kUpdateFlops = 10e12, kUpdateGrowth = 1.9;
constexpr double kChainFlops = 2e9;  // of a step
// Of skeleton rounds, fitted in journal/1320: all their work, a level's longest chain at that tile, and the
// root.
constexpr double kRoundsFlopsPerRow = 30e6, kRoundsBytesPerRow = 16e3, kRoundsFactorShare = 0.5;
constexpr double kLevelChainFlops = 70e9, kLevelChainGrowth = 1.5, kRoundTripsPerLevel = 6;
constexpr double kRootSteps = 10, kRootStepFlops = 10e9, kShelves = 12, kRoundTripsPerSolve = 3;
constexpr double kOrderingFlopsPerRow = 2.2e6, kBisectionFlopsPerRow = 0.2e6;
constexpr double kScannedBytesPerS = 1.6e9, kDiskBytesPerS = 780e6, kSweptBytesPerS = 2e9;
constexpr double kEquilibrations = 2, kPackedNumberBytes = 2;
// Fitted in journal/1280: the rough tiles alone, and with either fine copy.
struct Compressing {
  double fine_tolerance, exact_passes;
  double fetched_bytes, flops_per_entry, fine_bytes;  // at that order
  double cross_share, cross_flops_per_entry;          // of a model with points: see journal/1430
};
constexpr std::array<Compressing, 3> kWaysToCompress{
    {{0, 0, 1.6e9, 350, 0, 0.22, 150},
     {numeric::low_rank::kSixDigits, 3, 3.7e9, 550, 1.3e9, 0.31, 260},
     {numeric::low_rank::kNineDigits, 2.3, 6.7e9, 800, 2.6e9, 0.39, 400}}};
constexpr double kFetchedGrowth = 1.56, kFlopsGrowth = -0.3, kFineGrowth = 1.43, kCrossGrowth = -0.65;
// Of that order.
constexpr double kAllNearUpTo = 0.1;
constexpr double kFineHolders = 2, kMostPatches = 128;
// A product with the fine copy: its bytes a second for the first column, and its flops a byte for each.
constexpr double kMultipliedBytesPerS = 5e9, kProductFlopsPerByte = 1.5, kVectorNumberBytes = 4,
                 kVectorHops = 2;
constexpr double kIterationsAfterRounds = 12, kColumnsInBatch = 16, kMostHelpers = 64;
// Without a copy, a hard model takes up to 35 passes where a usual one takes six (journal/4401). Rows that
// are gathered whole take so many times the bytes for one.
constexpr Index kCrawlsMatterFrom = 10'000;
constexpr double kMeanPassesWithoutCopy = 18, kFineOverRoughBytes = 2;
// Of a worker's memory. Stored rows want most of it for the page cache.
constexpr double kFineMemoryShare = 0.15, kFineMemoryShareOfModel = 0.4;
// A worker sends as much as it receives, on the same core.
constexpr double kWays = 2;
// Rows are read from the page cache while they take less than this part of a worker's memory.
constexpr double kCachedShare = 0.6;
// Of a matrix that is kept at one site, what each other site has of its even share.
constexpr double kFarShareOfKeptRows = 0.2;
constexpr double kRoundTripsToStart = 12, kRoundTripsPerPass = 3, kRoundTripsToPublish = 6;
// Fitted to one run on 256 machines, in journal/1281.
constexpr double kFewWorkers = 16, kWaitPerDoubling = 0.3;
// Of a pass over a coded matrix, which waits for its slowest reader (journal/4341).
constexpr double kDecodedBytesPerS = 2e9;
constexpr Seconds kPassWaitPerDoubling{2};
constexpr Seconds kHandoff{0.003};
// Of the usual size of the factors, what a team has room for: its columns, and then the slabs.
constexpr double kRoomForFactors = 5;
// Of that size, the compressed matrix of the shortest waves.
constexpr double kShortWaves = 3;
// Fitted in journal/4320: three holders and the compressor, and what short waves make of the usual size.
constexpr double kFineHoldersOfStored = 4, kFineOfShortWaves = 2.2;
// For each byte of its share of the compressed matrix, a worker has two of strips. If pauses make all four
// hosts of each task begin it, it also takes in eight of rows and columns, and sends as many. All of those
// come before it asks for room.
constexpr double kRoundsBytesPerCompressed = 18, kRoundsMemoryShare = 0.75;

double factor_bytes(const Problem& problem) {
  const double n = double(problem.n);
  return numbers_per_entry(problem.dtype) *
         std::min(kFactorBytes * std::pow(n / kFittedOrder, kFactorGrowth), kPackedNumberBytes * n * n);
}

double ring_of(Index workers) { return double(std::clamp<Index>(workers / 2, 1, lu::low_rank::kUsualRing)); }

class Model {
 public:
  Model(const Problem& problem, const Team& team, const Hardware& hardware)
      : problem_(problem),
        team_(team),
        hardware_(hardware),
        n_(problem.n),
        steps_(std::ceil(n_ / team.panel_width)),
        cross_(problem.model && problem.model->has_points),
        sketched_(problem.n >= Settings().sketch_from_n),
        iterations_(problem.n >= kRoundsPayFrom ? kIterationsAfterRounds : kUsualPasses) {}

  // The quickest for so many right-hand sides, of those that the workers have room for.
  const Compressing& best_way(Index count) const {
    const double columns = double(count), share = problem_.model ? kFineMemoryShareOfModel : kFineMemoryShare;
    return *std::ranges::min_element(kWaysToCompress, {}, [&](const Compressing& how) {
      const double held = (1 + kFineHolders) * fine_share(how);
      if (held > (sketched_ || may_crawl() ? share * double(hardware_.memory) : 0)) return Seconds::max();
      // Half of the patches' filling is hidden behind the factorisation.
      return gathering(how) + transfer(held) / 2 + passes(how) * exact_product(columns) +
             iterations_ * fine_product(how, columns) + decoding_for_want_of_a_copy(how);
    });
  }

  // Of one copy, on each worker.
  double fine_share(const Compressing& how) const { return fine_bytes(how) / double(team_.workers); }

  Cost cost() const {
    const Compressing& how = best_way(1);
    const Seconds reading = cross_ ? Seconds() : kEquilibrations * input_pass();
    const Seconds loading = kRoundTripsToStart * hardware_.round_trip + reading + ordering() + gathering(how);
    const bool with_rounds = problem_.n >= kRoundsPayFrom;
    const Seconds sweeps =
        with_rounds ? Seconds(shelf_bytes() / kSweptBytesPerS) + kRoundTripsPerSolve * hardware_.round_trip
                    : Seconds(factor_bytes(problem_) / kSweptBytesPerS);
    const Seconds refining = passes(how) * input_pass() +
                             iterations_ * (sweeps + kRoundTripsPerPass * hardware_.round_trip) +
                             iterations_ * fine_product(how, 1) + kRoundTripsToPublish * hardware_.round_trip;
    const double in_rings = std::min(1.0, 2 * ring_of(team_.workers) / team_.workers);
    return {
        .loading = stragglers() * loading * correction(Hardware::compressing),
        .factoring = (with_rounds ? stragglers() * rounds_and_root() : overlapped({chain(), holder_work()})) *
                     correction(Hardware::ring),
        .refining = stragglers() * refining * correction(Hardware::passes),
        .busy = stragglers() *
                ((reading + compressing(how)) * correction(Hardware::compressing) +
                 (with_rounds ? rounds_work() : in_rings * holder_work()) * correction(Hardware::ring) +
                 passes(how) * input_pass() * correction(Hardware::passes))};
  }

 private:
  double correction(Hardware::Term term) const { return hardware_.corrections[term]; }
  Seconds arithmetic(double flops) const {
    return Seconds(flops * products_per_entry(problem_.dtype) / hardware_.speed.fp32);
  }
  Seconds transfer(double bytes) const { return Seconds(kWays * bytes / hardware_.worker_bytes_per_s); }
  // Most steps wait for the slowest of all the workers, which is busy for as long.
  double stragglers() const {
    return 1 + kWaitPerDoubling * std::log2(std::max(1.0, double(hardware_.workers) / kFewWorkers));
  }
  Seconds ordering() const {
    return Seconds((cross_ ? kBisectionFlopsPerRow : kOrderingFlopsPerRow) * n_ / hardware_.speed.fp32);
  }

  double readers() const {
    return double(hardware_.workers) / double(problem_.is_kept_at_one_site ? hardware_.sites : 1);
  }

  Seconds input_pass() const {
    if (problem_.model) return computed_pass(problem_, team_);
    const double share = n_ * n_ * entry_bytes(problem_.dtype) / readers();
    const bool cached = share < kCachedShare * double(hardware_.memory);
    return Seconds(share / (cached ? kScannedBytesPerS * team_.threads : kDiskBytesPerS));
  }

  bool may_crawl() const { return !problem_.model && !sketched_ && problem_.n >= kCrawlsMatterFrom; }
  double passes(const Compressing& how) const {
    return how.fine_tolerance > 0 ? how.exact_passes : may_crawl() ? kMeanPassesWithoutCopy : iterations_;
  }
  // The few passes that any copy leaves cost alike.
  Seconds decoding_for_want_of_a_copy(const Compressing& how) const {
    if (!problem_.is_coded || how.fine_tolerance > 0) return {};
    const double share = n_ * n_ * entry_bytes(problem_.dtype) / double(team_.workers);
    return (iterations_ - kWaysToCompress[1].exact_passes) *
           (Seconds(share / kDecodedBytesPerS / team_.threads) +
            kPassWaitPerDoubling * std::log2(std::max(1.0, double(team_.workers) / kFewWorkers)));
  }
  double fine_bytes(const Compressing& how) const {
    return numbers_per_entry(problem_.dtype) * how.fine_bytes * std::pow(n_ / kFittedOrder, kFineGrowth);
  }

  double fetched(const Compressing& how) const {
    if (cross_) return 0;
    const double whole = n_ * n_ * kPackedNumberBytes * (how.fine_tolerance > 0 ? kFineOverRoughBytes : 1);
    return numbers_per_entry(problem_.dtype) *
           (sketched_ ? how.fetched_bytes * std::pow(n_ / kFittedOrder, kFetchedGrowth) : whole);
  }

  // Of the worker that has the most strips.
  Seconds compressing(const Compressing& how) const {
    const double part = std::ceil(steps_ / team_.workers) / steps_;
    if (cross_) {
      return std::pow(std::max(n_ / kFittedOrder, kAllNearUpTo), kCrossGrowth) * part *
             (how.cross_share * input_pass() * double(team_.workers) +
              arithmetic(how.cross_flops_per_entry * n_ * n_) / team_.threads);
    }
    const double flops = how.flops_per_entry * std::pow(n_ / kFittedOrder, kFlopsGrowth) * n_ * n_;
    return (sketched_ ? 2 : 1) * input_pass() + transfer(part * fetched(how)) +
           arithmetic(part * flops) / team_.threads;
  }

  Seconds gathering(const Compressing& how) const {
    return std::max(compressing(how), over_links(fetched(how)));
  }

  // Every worker gets all of x.
  Seconds exact_product(double columns) const {
    const double flops = 2 * n_ * n_ * columns / readers() / team_.threads;
    return input_pass() + arithmetic(flops) * hardware_.speed.fp32 / hardware_.speed.fp64 +
           transfer(n_ * columns * entry_bytes(problem_.dtype)) + hardware_.round_trip;
  }

  // On a square grid of patches, which helpers ask side by side.
  Seconds fine_product(const Compressing& how, double columns) const {
    if (how.fine_tolerance == 0) return {};
    const double patches = std::clamp(double(team_.workers) / kFineHolders, 1.0, kMostPatches),
                 batches = std::ceil(columns / kColumnsInBatch);
    const double own = fine_bytes(how) / patches / std::min(batches, kFineHolders) / team_.threads;
    const double sent = n_ * columns * numbers_per_entry(problem_.dtype) * kVectorNumberBytes * kVectorHops;
    return Seconds(batches * own / kMultipliedBytesPerS) +
           arithmetic(kProductFlopsPerByte * own * columns / numbers_per_entry(problem_.dtype)) +
           transfer(sent / std::min(batches, kMostHelpers)) + 2 * hardware_.round_trip;
  }

  // Bytes that come from all sites alike, and go to the team's.
  Seconds over_links(double bytes) const {
    if (problem_.is_kept_at_one_site && team_.sites == 1) bytes *= kFarShareOfKeptRows;
    return Seconds(hardware_.sites > 1 ? bytes / (hardware_.sites * team_.sites) / hardware_.link_bytes_per_s
                                       : 0);
  }

  // Of each worker.
  Seconds rounds_work() const {
    const double rows = n_ / double(team_.workers);
    return arithmetic(kRoundsFlopsPerRow * rows) / team_.threads +
           transfer(kRoundsBytesPerRow * rows * numbers_per_entry(problem_.dtype));
  }

  double shelf_bytes() const {
    const double holders = std::clamp(double(team_.workers) / double(team_.sites), 1.0, kShelves);
    return kRoundsFactorShare * factor_bytes(problem_) / holders;
  }

  // Two levels. The shelves are filled while the root is factored.
  Seconds rounds_and_root() const {
    const Seconds level =
        arithmetic(kLevelChainFlops * std::pow(team_.panel_width / kFittedTile, kLevelChainGrowth)) +
        kRoundTripsPerLevel * hardware_.round_trip;
    const Seconds root = kRootSteps * (arithmetic(kRootStepFlops) + kHandoff + hardware_.round_trip / 2);
    return overlapped({2 * level, rounds_work()}) + overlapped({root, transfer(shelf_bytes())});
  }

  // Half of the factors are multipliers, and each holder receives them all and passes them on.
  Seconds holder_work() const {
    const double flops = kUpdateFlops * std::pow(n_ / kFittedOrder, kUpdateGrowth);
    return transfer(factor_bytes(problem_) / 2) +
           arithmetic(flops / std::min(ring_of(team_.workers), steps_)) / team_.threads;
  }

  // Each step: receive the multipliers, update the next column, and choose its pivots.
  Seconds chain() const {
    const double flops = kChainFlops * std::pow(team_.panel_width / kFittedTile, 3);
    const double flops_below = kUpdateFlops * std::pow(n_ / kFittedOrder, kUpdateGrowth) * 2 / steps_;
    const Seconds hops = hardware_.round_trip / 2 * (team_.sites > 2 ? 2 / ring_of(team_.workers) : 0);
    return steps_ * (arithmetic(flops) + kHandoff + hops) + arithmetic(flops_below) / team_.threads +
           2 * transfer(factor_bytes(problem_) / 2);
  }

  const Problem& problem_;
  const Team& team_;
  const Hardware& hardware_;
  const double n_, steps_;
  const bool cross_, sketched_;
  const double iterations_;
};

}  // namespace

Cost cost_of(const Problem& problem, const Team& team, const Hardware& hardware) {
  return Model(problem, team, hardware).cost();
}

double fine_tolerance_for(const Problem& problem, Index right_hand_sides, const Team& team,
                          const Hardware& hardware) {
  return Model(problem, team, hardware).best_way(std::max<Index>(1, right_hand_sides)).fine_tolerance;
}

// The patches. The strips fit in the room for the factors, of which the rounds need little.
Bytes fine_memory_of(const Problem& problem, const Team& team, const Hardware& hardware) {
  if (problem.method != pb::LOW_RANK) return 0;
  const Model model(problem, team, hardware);
  const double waves = problem.dtype == pb::COMPLEX128 ? kFineOfShortWaves : 1;
  return Bytes((problem.model ? kFineHolders : kFineHoldersOfStored * waves) *
               model.fine_share(model.best_way(1)));
}

bool rounds_fit(double compressed_bytes, double memory) {
  return kRoundsBytesPerCompressed * compressed_bytes <= kRoundsMemoryShare * memory;
}

bool rounds_fit_at_high_ranks(Index n, Dtype dtype, double memory) {
  return rounds_fit(kShortWaves * factor_bytes({n, pb::FP32, dtype}), memory);
}

// At worst every tile comes whole. Those rows are gone before the team begins.
Bytes memory_of(const Problem& problem, Index workers) {
  const double gathered =
      problem.model && problem.model->has_points
          ? 0
          : double(problem.n * problem.n * numbers_per_entry(problem.dtype)) * kPackedNumberBytes;
  const auto held =
      Bytes(std::max(gathered / workers, kRoomForFactors * factor_bytes(problem) / ring_of(workers)));
  return held + working_memory(0);
}

}  // namespace farsolve::scheduler::low_rank
