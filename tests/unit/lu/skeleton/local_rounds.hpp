#pragma once

#include "lu/skeleton/tasks.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::lu::skeleton {

namespace numerics = numeric::low_rank::skeleton;

inline constexpr PanelDigest kOrigin = 7;

// Two levels of a kernel on a line: by the reference, and by one worker that runs each task when it is
// needed.
struct Rounds {
  explicit Rounds(Index n = 1536, Index width = 48)
      : tiling(Tiling::natural(n, width)), plan(kOrigin, tiling.starts) {
    std::vector<numeric::Point> points;
    for (Index i = 0; i < tiling.n(); ++i) points.push_back({double(i), 0, 0});
    const numeric::Problem problem = numeric::kernel_problem(points, 0.2, [](double r) { return 1 / r; });
    const auto a = numeric::low_rank::LocalMatrix<double>::of(problem.rows());
    numeric::low_rank::Analysis analysis = analyse(a, tiling.width(0));
    analysis.tiling = tiling;
    root = matrix = compress_all(a, analysis, {});
    numerics::Options options = numerics::options_for({}, 2);
    options.fewest_groups = 2, options.width = 16;
    reference = numerics::run_rounds<float>(options, tiling, root, a.for_each);
    plan.add(plan.opening(reference[0].level));
    for (Index level = 0; level < std::ssize(reference); ++level) {
      std::vector<Seal> seals;
      for (const Report& report : reports_of(level)) seals.push_back(report.seal);
      const bool is_last = level + 1 == std::ssize(reference);
      plan.add(plan.closing(reference[level].merger, seals,
                            is_last ? std::nullopt : std::optional(reference[level + 1].level)));
    }
  }

  std::vector<Report> reports_of(Index level) {
    std::vector<Report> reports;
    for (Index group = 0; group < plan.blocks(level); ++group)
      reports.push_back(Report::decode(plan.level(level), group, of({Kind::elimination, level, group})));
    return reports;
  }

  Results of(TaskId task) {
    if (!results.contains(task)) results.emplace(task, run(task));
    return results.at(task);
  }

  Results run(TaskId task) {
    const auto [kind, level, group] = task;
    if (kind == Kind::elimination) {
      return survey(pb::FLOAT64, plan.level(level), group, of(task.as(Kind::row)),
                    of(task.as(Kind::column)))(of(task.as(Kind::earlier_pieces)));
    }
    if (kind == Kind::remainder) {
      return remainder(pb::FLOAT64, plan.level(level), plan.merger(level), group, of(task.as(Kind::row)),
                       of(task.as(Kind::earlier_pieces)), of(task.as(Kind::elimination)),
                       of(task.as(Kind::later_pieces)));
    }
    Results items;
    if (kind == Kind::strip && level == 0) {
      for (const auto& column : matrix) items.push_back(column[group].bytes());
      return items;
    }
    std::vector<Results> inputs;
    for (const Need& need : needs_of(plan, task)) {
      inputs.push_back(of(need.task));
      for (const Index item : need.items) items.push_back(inputs.back().at(item));
    }
    if (kind != Kind::strip) return items;
    items.clear();
    for (Index j = 0; j < plan.blocks(level); ++j)
      items.push_back(
          merged_tile(pb::FLOAT64, plan.level(level - 1), plan.merger(level - 1), group, j, inputs));
    return items;
  }

  const Tiling tiling;
  numerics::TiledMatrix matrix, root;
  std::vector<numerics::FinishedLevel> reference;
  Plan plan;
  std::map<TaskId, Results> results;
};

}  // namespace farsolve::lu::skeleton
