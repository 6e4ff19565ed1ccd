#include "job/worker/low_rank/model_compressor.hpp"

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "numeric/low_rank/cross/cross_strip.hpp"
#include "numeric/low_rank/cross/survey.hpp"

namespace farsolve::job::low_rank {
namespace {

// For one turn on a compute thread.
constexpr Index kTilesAtOnce = 12;

BlockSurvey block_in(const wire::SurveyModel& request, Index n) {
  validate(is_below(request.unknowns_size() - 1, kWidestTile) && all_below(request.unknowns(), n) &&
               request.samples_size() <= n && all_below(request.samples(), n) &&
               request.weights_size() == request.samples_size(),
           "a block and its samples are in the matrix");
  return {{request.unknowns().begin(), request.unknowns().end()},
          {request.samples().begin(), request.samples().end()},
          {request.weights().begin(), request.weights().end()}};
}

}  // namespace

const matrix::Entries& ModelCompressor::entries() const {
  validate(source_.entries() != nullptr, "only a model has single entries");
  return *source_.entries();
}

Buffer ModelCompressor::points() {
  if (points_.empty()) points_ = entries().points();
  return points_;
}

Buffer ModelCompressor::survey(const wire::SurveyModel& request, const Buffer& payload) {
  if (request.task() == wire::SurveyModel::POINTS) return points();
  const Index n = source_.shape().n;
  Buffer found;
  entries().evaluate([&](const Fill& fill) {
    with_entry(source_.shape().dtype, [&]<class E>(E) {
      if (request.task() == wire::SurveyModel::NORM) {
        found = Buffer::allocate(sizeof(double));
        found.as<double>()[0] = estimate_norm1<E>(fill, decode_scaling(payload.view(), n));
      } else if (const auto analysis = analyse_block<E>(fill, n, block_in(request, n))) {
        found = encode_analysis(*analysis);
      }
    });
  });
  return found;
}

auto ModelCompressor::compress(const Analysis& analysis, Index strip, Accuracy accuracy, bool may_give_up)
    -> std::optional<Made> {
  const Buffer places = points();
  const Index blocks = analysis.tiling.blocks(), turns = ceil_div(blocks, kTilesAtOnce);
  return with_entry(source_.shape().dtype, [&]<class E>(E) -> std::optional<Made> {
    std::optional<CrossStrip<E>> cross;
    bool compresses = false;
    entries().evaluate([&](const Fill& fill) {
      compresses = cross.emplace(analysis, places.as<const Point>(), strip, accuracy).begin(fill);
    });
    if (may_give_up && !compresses) return probe("cross.gave_up"), std::nullopt;
    for_each_index(turns, threads_, [&](Index turn) {
      entries().evaluate([&](const Fill& fill) {
        for (Index column = turn; column < blocks; column += turns) cross->work(fill, column);
      });
    }).value();
    probe("cross.compressed_strip");
    return Made{std::move(*cross).result(), cross->evaluated_entries(), cross->is_misscaled()};
  });
}

}  // namespace farsolve::job::low_rank
