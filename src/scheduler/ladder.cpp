#include "scheduler/ladder.hpp"

#include <algorithm>
#include <vector>

#include "numeric/low_rank/compression/compression.hpp"
#include "scheduler/low_rank_cost_model.hpp"
#include "scheduler/outcome.hpp"

namespace farsolve::scheduler {
namespace {

constexpr Index kUsualPanel = 256;
// A wider panel would make tiles too large to send and to save.
constexpr Index kWidestPanel = 1024;
// Each step costs a wide-area synchronization, so an attempt takes at most this many.
constexpr Index kMostSteps = 1500;
// Up to this order a job holds little memory, and may ask for any width: even 1 takes only minutes.
constexpr Index kLargestOrderOfAnyWidth = 4096;

// Narrower tiles have a shorter chain of dependent work, and more overhead (journal/0470).
constexpr Index kUsualTile = 512, kFewestBlocks = 8, kNarrowestUsualTile = 32;
// The work on tiles grows with the cube of their number, so a very large matrix gets wider ones.
constexpr Index kMostUsualBlocks = 240, kMostBlocks = 600;
// Waves leave a large skeleton in each group, so fewer groups leave a far smaller root (journal/1677).
constexpr Index kMostUsualComplexBlocks = 100;
// Tiles narrower than this pivot no better, and each is still a task and a message.
constexpr Index kNarrowestRetry = 8;
// The scaled entries are at most 2. With no more growth than this, other pivots would gain no digit.
constexpr double kSlightGrowth = 8;
// A job that names a narrower panel means the dense method.
constexpr Index kNarrowestCompressed = 64;
// Where only the low-rank method is allowed, the last leaves the tiles as exact as FP32 can have them.
constexpr std::array<numeric::low_rank::Accuracy, 3> kAccuracies{{{}, {3e-5, 32}, {0, 32}}};
// From this order on, a rung that seldom helps is worth its time.
constexpr Index kDenseIsDearFrom = 100'000;
// Tiles that do not compress, although the sample did, mostly have noise that it missed.
constexpr numeric::low_rank::Accuracy kLoose{3e-2};
constexpr Index kLooseIsWorthItFrom = 10'000;

// The FP64 rung (journal/3830 and 3831). Its copy's tolerance is a share of the softness that has been
// proven, which is commonly thirty times short of the truth. Lifted rows leave the matrix no softer than a
// usual one.
constexpr numeric::low_rank::Accuracy kInFp64{1e-4, 64};
constexpr double kFinePerSoftness = 1e-2, kFineBesidePenalties = 3e-10, kUsualFine = 1e-12, kFinest = 1e-15;
// With such a proven condition, the true one is over the 1e14 from which only dense factors may judge.
constexpr double kBeyondTight = 3e13;
// From this order on it is tried before the dense method even without a sign that it will help.
constexpr Index kLastHopeFrom = 10'000;

Index first_panel_width(const pb::Job& job) {
  const Index asked = job.options().panel_width();
  const Index chosen = job.panel_width() > 0 ? job.panel_width() : kUsualPanel;
  const Index narrowest = job.n() > kLargestOrderOfAnyWidth ? ceil_div(job.n(), kMostSteps) : 1;
  return std::min({asked > 0 ? std::max(asked, narrowest) : chosen, kWidestPanel, job.n()});
}

pb::Attempt rung(pb::Precision precision, Index panel_width, bool shuffled) {
  pb::Attempt attempt;
  attempt.set_precision(precision);
  attempt.set_panel_width(panel_width);
  attempt.set_shuffled_columns(shuffled);
  return attempt;
}

std::vector<pb::Attempt> rungs_of(const pb::Job& job) {
  const Index first = first_panel_width(job);
  const Index smallest = std::min(first, ceil_div(job.n(), kMostSteps));
  const Index smaller = std::max(smallest, first / 4);
  std::vector<pb::Attempt> rungs;
  if (!job.options().fp64_only()) rungs.push_back(rung(pb::FP32, first, false));
  rungs.push_back(rung(pb::FP64, first, false));
  if (smaller < first) rungs.push_back(rung(pb::FP64, smaller, false));
  rungs.push_back(rung(pb::FP64, smaller, true));
  rungs.push_back(rung(pb::FP64, smallest, true));
  // Factors in A's scales serve later jobs of either kind, and mostly do. Those that have the last word must
  // be in the scales of the equations.
  for (pb::Attempt& each : rungs)
    each.set_scaled_for_transpose(job.options().transpose() && each.precision() == pb::FP64);
  return rungs;
}

Index narrowest_tile(const pb::Job& job) { return std::min(ceil_div(job.n(), kMostBlocks), kWidestPanel); }

Index first_tile(const pb::Job& job) {
  const Index asked = job.options().panel_width();
  const Index most_blocks =
      job.matrix().dtype() == pb::COMPLEX128 ? kMostUsualComplexBlocks : kMostUsualBlocks;
  const Index usual = std::max(std::clamp(ceil_div(job.n(), kFewestBlocks), kNarrowestUsualTile, kUsualTile),
                               ceil_div(job.n(), most_blocks));
  return std::min({std::max(asked > 0 ? asked : usual, narrowest_tile(job)), kWidestPanel, job.n()});
}

pb::Attempt low_rank_rung(const pb::Job& job, Index tile, numeric::low_rank::Accuracy accuracy) {
  pb::Attempt attempt = rung(pb::FP32, tile, false);
  attempt.set_method(pb::LOW_RANK);
  attempt.set_tolerance(accuracy.tolerance);
  attempt.set_bits(accuracy.bits);
  attempt.set_dtype(job.matrix().dtype());
  return attempt;
}

bool is_spoilt(const pb::Attempt& attempt) {
  const Outcome outcome = outcome_of(attempt);
  return outcome != Outcome::running && outcome != Outcome::solved && cause_of(outcome) != Cause::matrix;
}

// Only the matrix moves a job down the ladder. Another job's factors say nothing of a rung either.
bool counts(const pb::Attempt& attempt) { return !attempt.reused_factors() && !is_spoilt(attempt); }

pb::Attempt same_rung(const pb::Job& job, const pb::Attempt& last) {
  pb::Attempt attempt = low_rank_rung(job, last.panel_width(), {last.tolerance(), last.bits()});
  attempt.set_precision(last.precision());
  attempt.set_cross(last.cross());
  attempt.set_scaled_for_transpose(last.scaled_for_transpose());
  if (is_fp64_rung(last)) attempt.set_fine_tolerance(last.fine_tolerance());
  return attempt;
}

// The job's own attempts by one method, but for those by cross approximation, and the FP64 rung's.
std::vector<const pb::Attempt*> climbed(const pb::Job& job, pb::Method method) {
  std::vector<const pb::Attempt*> attempts;
  for (const pb::Attempt& attempt : job.attempts()) {
    if (attempt.method() == method && counts(attempt) && !attempt.cross() && !is_fp64_rung(attempt))
      attempts.push_back(&attempt);
  }
  return attempts;
}

const pb::Attempt* last_fp64_rung(const pb::Job& job) {
  const auto is_own = [](const pb::Attempt& attempt) { return is_fp64_rung(attempt) && counts(attempt); };
  const auto last = std::ranges::find_if(job.attempts().rbegin(), job.attempts().rend(), is_own);
  return last == job.attempts().rend() ? nullptr : &*last;
}

pb::Attempt fp64_rung(const pb::Job& job, const pb::Attempt& last, double fine_tolerance) {
  pb::Attempt attempt = low_rank_rung(job, first_tile(job), kInFp64);
  attempt.set_precision(pb::FP64);
  attempt.set_fine_tolerance(fine_tolerance);
  attempt.set_scaled_for_transpose(last.scaled_for_transpose());
  return attempt;
}

// To the FP64 rung, before it had failed.
bool gave_way(const pb::Attempt& attempt) {
  return outcome_of(attempt) == Outcome::penalties || outcome_of(attempt) == Outcome::too_soft;
}

// Then no factors in single precision will serve either. But a large model may have given way only for being
// slow, and tighter tiles are then the last hope of one that has no other method.
bool has_failed_in_fp64(const pb::Job& job) {
  const pb::Attempt* const attempt = last_fp64_rung(job);
  const bool was_rough =
      attempt && (outcome_of(*attempt) == Outcome::too_rough || outcome_of(*attempt) == Outcome::inaccurate);
  if (was_rough && job.n() >= kLastHopeFrom && !may_go_dense(job)) return false;
  return attempt && (attempt->passes() > 0 || outcome_of(*attempt) == Outcome::ill_conditioned) &&
         outcome_of(*attempt) != Outcome::out_of_memory;
}

bool only_low_rank(const pb::Job& job) {
  return job.options().has_method() && job.options().method() == pb::LOW_RANK;
}

// Growth calls for narrower tiles, and anything else for more digits. Where the dense method is allowed, it
// is the better remedy for all but factors that were only a little too rough, unless the matrix is very
// large.
std::optional<pb::Attempt> low_rank_after(const pb::Job& job, const pb::Attempt& last) {
  const numeric::low_rank::Accuracy same{last.tolerance(), last.bits()};
  if (gave_way(last)) return low_rank_rung(job, last.panel_width(), same);
  const auto tighter =
      std::ranges::find_if(kAccuracies, [&](const auto& each) { return each.tolerance < last.tolerance(); });
  if (may_go_dense(job)) {
    if (last.tolerance() != kAccuracies[0].tolerance) return std::nullopt;
    const bool dense_is_dear = job.n() >= kDenseIsDearFrom;
    if (outcome_of(last) == Outcome::too_rough || (dense_is_dear && outcome_of(last) == Outcome::inaccurate))
      return low_rank_rung(job, last.panel_width(), *tighter);
    const bool too_dense =
        outcome_of(last) == Outcome::incompressible || outcome_of(last) == Outcome::out_of_memory;
    if (too_dense && job.n() >= (last.compressed_bytes() == 0 ? kLooseIsWorthItFrom : kDenseIsDearFrom))
      return low_rank_rung(job, last.panel_width(), kLoose);
    return std::nullopt;
  }
  if (outcome_of(last) == Outcome::out_of_memory) return std::nullopt;
  const Index narrower = std::max({last.panel_width() / 4, narrowest_tile(job), kNarrowestRetry});
  const bool may_narrow = narrower < last.panel_width() && last.panel_width() * 16 > first_tile(job);
  if (may_narrow && outcome_of(last) == Outcome::growth) return low_rank_rung(job, narrower, same);
  if (tighter != kAccuracies.end()) return low_rank_rung(job, last.panel_width(), *tighter);
  const bool pivoted_well = last.growth() > 0 && last.growth() <= kSlightGrowth;
  if (may_narrow && !pivoted_well && last.panel_width() == first_tile(job))
    return low_rank_rung(job, narrower, same);
  return std::nullopt;
}

// If nothing else can serve a transposed job, the low-rank ladder begins again in its equations' scales.
std::optional<pb::Attempt> low_rank_in_best_scales(const pb::Job& job, const pb::Attempt& last) {
  const bool fell_short = outcome_of(last) != Outcome::out_of_memory;
  const bool rescales =
      job.options().transpose() && !last.scaled_for_transpose() && fell_short && !may_go_dense(job);
  auto next = rescales ? low_rank_rung(job, first_tile(job), kAccuracies[0]) : low_rank_after(job, last);
  if (next) next->set_scaled_for_transpose(rescales || last.scaled_for_transpose());
  return next;
}

// Cross approximation evaluates an entry about once at most, and the other way four times, so it comes first
// at any cost of the kernel. However it fails, what it did not see may be to blame: the whole ladder follows.
std::optional<pb::Attempt> first_low_rank_rung(const pb::Job& job, std::optional<double> sampled) {
  bool cross = job.matrix().computed().has_points() && !job.has_scales();
  for (const pb::Attempt& attempt : job.attempts()) {
    if (!attempt.cross() || attempt.reused_factors()) continue;
    sampled = attempt.tolerance(), cross = false;
  }
  if (!sampled && !only_low_rank(job)) return std::nullopt;
  pb::Attempt attempt = low_rank_rung(job, first_tile(job), {sampled.value_or(kAccuracies[0].tolerance)});
  attempt.set_cross(cross);
  return attempt;
}

std::optional<pb::Attempt> next_rung(const pb::Job& job, std::optional<double> sampled) {
  const auto low_rank = climbed(job, pb::LOW_RANK), dense = climbed(job, pb::DENSE);
  const bool needs_dense_fp64 = has_failed_in_fp64(job);
  if (needs_dense_fp64 && only_low_rank(job)) return std::nullopt;
  if (low_rank.empty() && dense.empty() && !needs_dense_fp64) {
    if (auto first = first_low_rank_rung(job, sampled)) return first;
  }
  if (!low_rank.empty() && dense.empty() && !needs_dense_fp64) {
    // Whatever went wrong after the compression, the rounds may be to blame.
    if (const pb::Attempt& last = *low_rank.back(); last.skeleton_levels() > 0 && last.compressed_bytes() > 0)
      return low_rank_rung(job, last.panel_width(), {last.tolerance(), last.bits()});
    const auto again = low_rank_in_best_scales(job, *low_rank.back());
    if (again || only_low_rank(job)) return again;
  }
  auto rungs = rungs_of(job);
  // Single precision could not tell the matrix from a singular one either.
  const bool suspect =
      needs_dense_fp64 || (!low_rank.empty() && outcome_of(*low_rank.back()) == Outcome::ill_conditioned);
  const Index next = std::ssize(dense) + (suspect && rungs[0].precision() == pb::FP32);
  if (next >= std::ssize(rungs)) return std::nullopt;
  rungs[next].set_dtype(job.matrix().dtype());
  return rungs[next];
}

// Nothing, if the last attempt failed for a reason that the FP64 rung does not cure.
std::optional<pb::Attempt> first_fp64_rung(const pb::Job& job, const std::optional<pb::Attempt>& usual) {
  const pb::Attempt& last = *job.attempts().rbegin();
  const double condition = last.passes() > 0 ? job.accuracy().condition_estimate() : 0;
  const bool is_own = !last.cross() && !last.reused_factors();
  const bool is_soft =
      is_own && outcome_of(last) == Outcome::ill_conditioned && 0 < condition && condition < kBeyondTight;
  const bool lost_its_probe = is_own && last.passes() > 0 && condition == 0;
  const bool is_last_hope =
      lost_its_probe && job.n() >= kLastHopeFrom && (!usual || usual->method() == pb::DENSE);
  if (!gave_way(last) && !is_soft && !is_last_hope) return std::nullopt;
  // The copy must show the softest motion, which the last attempt has measured.
  const double fine = outcome_of(last) == Outcome::penalties ? kFineBesidePenalties
                      : condition > 0
                          ? std::clamp(kFinePerSoftness / condition, kFinest, kFineBesidePenalties / 10)
                          : kUsualFine;
  return fp64_rung(job, last, fine);
}

// If it does not fit or compress, the ladder goes on from the attempt before it.
std::optional<pb::Attempt> with_fp64_rung(const pb::Job& job, std::optional<pb::Attempt> usual) {
  if (job.attempts().empty() || job.attempts().rbegin()->method() != pb::LOW_RANK) return usual;
  const pb::Attempt& last = *job.attempts().rbegin();
  if (has_fp64_rung_left(job)) {
    const auto first = first_fp64_rung(job, usual);
    return first ? first : usual;
  }
  if (&last != last_fp64_rung(job)) return usual;
  const bool rounds_differed = outcome_of(last) == Outcome::inaccurate && last.passes() == 0;
  const bool blames_rounds =
      last.skeleton_levels() > 0 &&
      (outcome_of(last) == Outcome::too_rough || outcome_of(last) == Outcome::growth || rounds_differed);
  return blames_rounds ? same_rung(job, last) : usual;
}

// What single precision suspects after the FP64 rung has had no room is not why the job fails.
std::string last_word(const pb::Job& job) {
  const pb::Attempt* const tight = last_fp64_rung(job);
  if (tight && outcome_of(*tight) == Outcome::out_of_memory)
    return "the model needs low-rank factors in FP64, and " + tight->detail();
  return job.attempts().rbegin()->detail();
}

}  // namespace

bool has_fp64_rung_left(const pb::Job& job) { return !last_fp64_rung(job); }

bool may_go_dense(const pb::Job& job) { return !only_low_rank(job) && !job.too_large_for_dense(); }

bool is_worth_sampling(const pb::Job& job, const Settings& settings) {
  const pb::JobOptions& options = job.options();
  const bool narrow = options.panel_width() > 0 &&
                      options.panel_width() < std::min(kNarrowestCompressed, settings.low_rank_from_n);
  return !options.has_method() && !options.fp64_only() && !narrow && job.n() >= settings.low_rank_from_n &&
         climbed(job, pb::LOW_RANK).empty() && climbed(job, pb::DENSE).empty();
}

Index skeleton_levels(const pb::Job& job, const pb::Attempt& attempt, const Settings& settings) {
  const Index from_n = settings.skeleton_from_n > 0 ? settings.skeleton_from_n : low_rank::kRoundsPayFrom;
  const bool is_noisy = attempt.tolerance() > kAccuracies[0].tolerance;  // they would take that for rank
  const bool is_first = is_fp64_rung(attempt) ? !last_fp64_rung(job) : climbed(job, pb::LOW_RANK).empty();
  return job.n() >= from_n && !is_noisy && is_first ? settings.skeleton_levels : 0;
}

bool may_be_low_rank(const pb::Job& job, const Settings& settings) {
  return only_low_rank(job) || is_worth_sampling(job, settings);
}

// Factors in the scales that were stated for the transpose's unknowns serve no other system.
std::optional<pb::Attempt> next_attempt(const pb::Job& job, std::optional<double> sampled,
                                        bool has_fp64_rung) {
  if (!job.attempts().empty()) {
    const pb::Attempt& last = *job.attempts().rbegin();
    if (last.method() == pb::LOW_RANK && !last.reused_factors() && is_spoilt(last))
      return same_rung(job, last);
  }
  auto next = next_rung(job, sampled);
  if (has_fp64_rung) next = with_fp64_rung(job, std::move(next));
  if (next && job.has_scales()) next->set_scaled_for_transpose(job.options().transpose());
  return next;
}

pb::Method first_method(const pb::Job& job, const Settings& settings) {
  if (job.has_reserved_for()) return job.reserved_for();
  return only_low_rank(job) || is_worth_sampling(job, settings) ? pb::LOW_RANK : pb::DENSE;
}

pb::Attempt first_attempt(const pb::Job& job, pb::Method method) {
  if (method == pb::LOW_RANK) return low_rank_rung(job, first_tile(job), kAccuracies[0]);
  pb::Attempt attempt = rungs_of(job).front();
  attempt.set_dtype(job.matrix().dtype());
  return attempt;
}

bool may_reuse(const pb::Job& job, const pb::Attempt& earlier) {
  if (earlier.scaled_for_transpose() && !job.options().transpose()) return false;
  if (earlier.scales() != 0 && earlier.scaled_for_transpose() != job.options().transpose()) return false;
  if (job.options().fp64_only() && (earlier.precision() != pb::FP64 || earlier.method() != pb::DENSE))
    return false;
  if (job.options().has_method() && job.options().method() != earlier.method()) return false;
  const Index width = earlier.method() == pb::LOW_RANK ? first_tile(job) : first_panel_width(job);
  return job.options().panel_width() == 0 || width == earlier.panel_width();
}

std::string too_large_reason(const pb::Job& job) {
  return fmt::format(
      "the job is too large for this cluster: the workers have too little memory for the dense method, and "
      "the "
      "low-rank one did not serve ({}); add workers",
      job.attempts().empty() ? "a sample of the rows does not compress" : last_word(job));
}

std::string exhausted_reason(const pb::Job& job) {
  if (only_low_rank(job)) {
    return fmt::format(
        "low-rank factors gave no answer that passed the accuracy gate in {} attempts: allow the dense "
        "method. The last: {}",
        job.attempts_size(), last_word(job));
  }
  return fmt::format(
      "no answer passed the accuracy gate in {} attempts, down to panel width {} with shuffled columns. The "
      "last: {}",
      job.attempts_size(), job.attempts().rbegin()->panel_width(), job.attempts().rbegin()->detail());
}

}  // namespace farsolve::scheduler
