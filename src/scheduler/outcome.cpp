#include "scheduler/outcome.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "core/error.hpp"

namespace farsolve::scheduler {
namespace {

struct Row {
  Outcome outcome;
  std::string_view name;
  std::optional<Cause> cause = {};
};

constexpr std::array<Row, 19> kRows{{{Outcome::running, "running"},
                                     {Outcome::solved, "solved"},
                                     {Outcome::singular, "singular", Cause::matrix},
                                     {Outcome::undetermined, "undetermined", Cause::matrix},
                                     {Outcome::growth, "growth", Cause::matrix},
                                     {Outcome::inaccurate, "inaccurate", Cause::matrix},
                                     {Outcome::ill_conditioned, "ill_conditioned", Cause::matrix},
                                     {Outcome::too_rough, "too_rough", Cause::matrix},
                                     {Outcome::too_soft, "too_soft", Cause::matrix},
                                     {Outcome::penalties, "penalties", Cause::matrix},
                                     {Outcome::scattered, "scattered", Cause::matrix},
                                     {Outcome::incompressible, "incompressible", Cause::matrix},
                                     {Outcome::out_of_memory, "out_of_memory", Cause::matrix},
                                     {Outcome::model_failed, "model_failed", Cause::matrix},
                                     {Outcome::crowded, "crowded", Cause::resources},
                                     {Outcome::confined, "confined", Cause::resources},
                                     {Outcome::short_of_workers, "short_of_workers", Cause::resources},
                                     {Outcome::checkpoint_lost, "checkpoint_lost", Cause::fault},
                                     {Outcome::diverged, "diverged", Cause::fault}}};

const Row& row_of(Outcome outcome) {
  const auto row = std::ranges::find(kRows, outcome, &Row::outcome);
  require(row != kRows.end(), "every outcome has a row");
  return *row;
}

}  // namespace

Cause cause_of(Outcome outcome) {
  require(row_of(outcome).cause.has_value(), "only a failure has a cause");
  return *row_of(outcome).cause;
}

std::string_view name_of(Outcome outcome) { return row_of(outcome).name; }

Outcome outcome_of(const pb::Attempt& attempt) {
  const auto row = std::ranges::find(kRows, attempt.outcome(), &Row::name);
  return row == kRows.end() ? Outcome::inaccurate : row->outcome;
}

void set_outcome(pb::Attempt& attempt, Outcome outcome) {
  require(row_of(outcome).cause != Cause::resources, "a shortage does not end an attempt");
  attempt.set_outcome(std::string(name_of(outcome)));
}

}  // namespace farsolve::scheduler
