#include "tests/simulation/auditors/low_rank_replay.hpp"

#include <numeric>

#include "matrix/sources/shape.hpp"
#include "numeric/low_rank/block_column.hpp"
#include "numeric/low_rank/fine/tile_packer.hpp"
#include "numeric/low_rank/reference.hpp"
#include "tests/models/tabulated.hpp"
#include "tests/simulation/auditors/special_scales.hpp"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

using namespace numeric::low_rank;

namespace {

template <numeric::Entry E>
LocalModel model_of(numeric::RowBlock<E> a) {
  const auto fill = [a](std::span<const Index> rows, std::span<const Index> cols, std::span<double> out) {
    for (E* to = reinterpret_cast<E*>(out.data()); const Index row : rows) {
      for (const Index col : cols) *to++ = a.row(row)[col];
    }
  };
  LocalModel model{fill, {}};
  const std::vector<double> points = matrix::TabulatedModel::points(a.n);
  for (Index i = 0; i < 3 * a.n; i += 3) model.points.push_back({points[i], points[i + 1], points[i + 2]});
  return model;
}

// The rows that a block has in one part of a coded matrix share a bundle.
template <numeric::Entry E>
std::vector<Strip> strips_from_bundles(numeric::RowBlock<E> a, const matrix::Shape& shape,
                                       const Analysis& analysis, const Accuracy& accuracy) {
  const Tiling& tiling = analysis.tiling;
  const ColumnPlaces places(analysis, [](Index) { return 0; });
  std::vector<Index> columns(a.n);
  std::iota(columns.begin(), columns.end(), 0);
  std::vector<Strip> strips;
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    StripCompressor<E> compressor(analysis, strip, accuracy);
    for (; !compressor.done(); compressor.end_round()) {
      std::map<Index, std::vector<typename TilePacker<E>::Row>> by_part;
      for (Index i = 0; i < tiling.width(strip); ++i) {
        const Index position = tiling.starts[strip] + i, row = tiling.rows[position];
        by_part[shape.part_of(row)].push_back({row, position, &compressor.order(), compressor.own_tiles(i)});
      }
      std::vector<Buffer> runs(tiling.width(strip));
      for (const auto& [part, rows] : by_part) {
        TilePacker<E> packer(places, rows);
        packer.add(columns, {.entries = {a.row(0).data(), a.n, a.n, a.n}});
        for (Index k = 0; const Buffer& packed : std::move(packer).result())
          runs[rows[k++].position - tiling.starts[strip]] = packed;
      }
      compressor.begin_round(std::move(runs));
      for (Index column = 0; column < tiling.blocks(); ++column) compressor.work(column);
    }
    strips.push_back(std::move(compressor).result());
  }
  return strips;
}

}  // namespace

LowRankReplay::LowRankReplay(const System& system, const pb::Attempt& attempt, bool rounds,
                             const codec::Cut* cut)
    : dtype_(attempt.dtype()), accuracy_(job::low_rank::accuracy_of(attempt)) {
  job::with_entry(dtype_, [&]<class E>(E) {
    const numeric::RowBlock<E> rows{system.a.as<const E>().data(), system.n, system.n};
    auto a = LocalMatrix<E>::of(rows);
    const auto shape = cut ? std::optional(matrix::Shape({}, *cut).grown_to(system.n)) : std::nullopt;
    for (Index part = 0; shape && part < shape->parts(); ++part) a.strips.push_back(shape->rows_of(part));
    if (const auto crossed =
            attempt.cross() ? analyse<E>(model_of(rows), attempt.panel_width()) : std::nullopt) {
      tiling_ = std::make_shared<Tiling>(crossed->tiling);
      columns_ = LocalCopy<E>(a, *crossed, strips_of(a, model_of(rows), *crossed, accuracy_)).take_columns();
      return;
    }
    const auto scales = special_scales(attempt, rows);
    Analysis analysis =
        scales ? analyse(a, attempt.panel_width(), *scales) : analyse(a, attempt.panel_width());
    has_strays_ = analysis.has_strays;
    if (accuracy_.is_fp64()) lift(a, analysis);
    tiling_ = std::make_shared<Tiling>(analysis.tiling);
    columns_ =
        shape
            ? LocalCopy<E>(a, analysis, strips_from_bundles(rows, *shape, analysis, accuracy_)).take_columns()
            : compress_all(a, analysis, accuracy_);
  });
  origin_ = origin_of(*tiling_);
  if (rounds) tiling_ = std::make_shared<Tiling>(rounds_.emplace(attempt, *tiling_, columns_).root());
}

Bands LowRankReplay::bands() const { return rounds_ ? Bands::of_root(tiling_) : Bands::whole(tiling_); }

void LowRankReplay::check_link(Index number, const Buffer& link, std::string_view whose) {
  rounds().check_link(number, link, whose);
  origin_ = rounds().root_origin().value_or(origin_);
}

bool factors_are_too_rough(const System& system, const pb::Attempt& attempt) {
  if (attempt.precision() == pb::FP64) return false;
  constexpr Index kSteps = 8;
  constexpr double kLeastKept = 0.3;  // of the error, in a step
  return job::with_entry(attempt.dtype(), [&]<class E>(E) {
    const numeric::RowBlock<E> rows{system.a.as<const E>().data(), system.n, system.n};
    const auto a = LocalMatrix<E>::of(rows);
    const Accuracy accuracy = job::low_rank::accuracy_of(attempt);
    const Index width = attempt.panel_width(), levels = attempt.skeleton_levels();
    const auto lu =
        attempt.cross()
            ? ReferenceLu<E>(a, model_of(rows), analyse<E>(model_of(rows), width).value(), accuracy, levels)
            : ReferenceLu<E>(a, analyse(a, width), accuracy, levels);
    const numeric::Matrix<E> error(system.n, 1);
    const std::span<E> entries(error.data, system.n);
    for (Index i = 0; i < system.n; ++i) entries[i] = std::cos(double(i * i));
    double kept = 1;
    for (Index step = 0; step < kSteps && kept > 0; ++step) {
      const auto product = lu.as_system().multiply(error, numeric::Summation::working);
      const numeric::Matrix<E> found = lu.solve(numeric::Op::plain, product.signed_sum);
      std::ranges::transform(entries, std::span(found.data, system.n), entries.begin(), std::minus{});
      kept = std::abs(std::ranges::max(entries, {}, [](E entry) { return std::abs(entry); }));
      for (E& entry : entries) entry /= kept;
    }
    return kept > kLeastKept;
  });
}

double LowRankReplay::share_of_entries() const {
  Index entries = 0;
  for (const auto& column : columns_) {
    for (const PackedTiles& tile : column) entries += tile.entries();
  }
  return double(entries) / double(tiling_->n() * tiling_->n());
}

void LowRankReplay::admit(const Multipliers& multipliers) {
  multipliers_.emplace(multipliers.digest(), multipliers);
}

// If L is still that of a known history, the change is in U, and the sweeps cannot be recomputed.
void LowRankReplay::admit(const Panel& panel) {
  if (multipliers_.contains(panel.lower.digest())) excuse(panel.step());
  admit(panel.lower);
}

void LowRankReplay::check(const PanelId& panel, std::string_view whose) {
  if (multipliers_.contains(panel.digest)) return;
  waiting_.try_emplace(panel.digest, panel, whose);
  const auto is_judged = [this](const auto& entry) { return judge(entry.second.first, entry.second.second); };
  while (std::erase_if(waiting_, is_judged) > 0) continue;
}

void LowRankReplay::check(const Multipliers& multipliers, std::string_view whose) {
  excused_.contains(multipliers.pivots().step) ? admit(multipliers) : check(PanelId::of(multipliers), whose);
}

void LowRankReplay::check(const Panel& panel, std::string_view whose) {
  check(panel.lower, whose);
  const auto known = panels_.find(panel.lower.digest());
  if (known == panels_.end() || excused_.contains(panel.step())) return;
  expect(panel.encode().view() == known->second.encode().view(), "panel {} of {} has a wrong U", panel.step(),
         whose);
}

bool LowRankReplay::judge(const PanelId& id, std::string_view whose) {
  const auto chain = chain_to(id.previous);
  if (!chain) return false;
  const Panel panel = job::with_entry(dtype_, [&]<class E>(E) {
    return with_rough_scalar<E>(accuracy_, [&]<class T>(T) { return panel_after<T>(*chain); });
  });
  if (accuracy_.is_fp64()) probe("audit.fp64_panel");
  if (panel.lower.digest() != id.digest) {
    expect(excused_.contains(id.step), "panel {} of {} does not follow from the history that it names",
           id.step, whose);
    return true;
  }
  const auto same_step = [&](const auto& entry) { return entry.second.step() == id.step; };
  if (std::ranges::any_of(panels_, same_step)) probe("audit.panel_of_second_history");
  probe(dtype_ == pb::COMPLEX128 ? "audit.complex_panel" : "audit.panel");
  admit(panel.lower);
  panels_.emplace(id.digest, panel);
  return true;
}

template <numeric::Scalar T>
Panel LowRankReplay::panel_after(const std::vector<const Multipliers*>& chain) const {
  std::vector<Tile<T>> tiles;
  for (const PackedTiles& packed : columns_.at(chain.size())) tiles.push_back(packed.unpack<T>(0));
  BlockColumn<T> column(bands(), std::ssize(chain), std::move(tiles), accuracy_, origin_);
  for (const Multipliers* step : chain) column.apply(Step<T>(*step));
  return column.factor_whole();
}

std::optional<std::vector<const Multipliers*>> LowRankReplay::chain_to(PanelDigest last) const {
  std::vector<const Multipliers*> chain;
  for (; last != origin_; last = chain.back()->pivots().previous_digest) {
    if (!multipliers_.contains(last)) return std::nullopt;
    chain.push_back(&multipliers_.at(last));
  }
  std::ranges::reverse(chain);
  return chain;
}

std::vector<const Panel*> LowRankReplay::between(PanelDigest before, PanelDigest last) const {
  std::vector<const Panel*> chain;
  for (; last != before && last != origin_; last = chain.front()->lower.pivots().previous_digest) {
    if (!panels_.contains(last) || excused_.contains(panels_.at(last).step())) return {};
    chain.insert(chain.begin(), &panels_.at(last));
  }
  return chain;
}

bool LowRankReplay::conflict(PanelDigest one, PanelDigest other) const {
  const auto ones = chain_to(one), others = chain_to(other);
  if (!ones || !others) return false;
  const auto [in_one, in_other] = std::ranges::mismatch(*ones, *others);
  return in_one != ones->end() && in_other != others->end();
}

}  // namespace farsolve::simulation
