#include "matrix/strip_surveys.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/runtime/traffic_class.hpp"
#include "matrix/part_scales.hpp"
#include "matrix/sources/coded.hpp"
#include "store/coding/block_name.hpp"

namespace farsolve::matrix {
namespace {

// About, for each column: of a cut and a shape, and of a strip's survey. For each of its rows and slabs.
constexpr Bytes kBytesOfCut = 22, kBytesOfSurvey = 16, kBytesOfSlabRow = 32, kBytesOfStrip = kKiB;
// A survey is a hundred short tasks in a row, and a whole job may wait for it.
constexpr Lane kLane = Lane::step;
constexpr Seconds kWorthExplaining{1};

}  // namespace

void SlabSurvey::add(codec::ConstTile tile) {
  if (!magnitudes_) magnitudes_.emplace(tile.shape.rows);
  magnitudes_->add<double>({tile.data, tile.shape.rows, tile.shape.row_numbers()});
}

auto StripSurveys::find(const std::string& bucket) -> std::shared_ptr<Matrix> {
  return matrices_.find<Matrix>(bucket);
}

auto StripSurveys::find_or_begin(const Shape& shape) -> std::shared_ptr<Matrix> {
  if (auto known = find(shape.bucket); known && known->shape == shape) return known;
  return matrices_.add(ledger_, shape.bucket, std::shared_ptr<Matrix>(new Matrix{shape}),
                       kBytesOfCut * shape.n);
}

auto StripSurveys::room_for(Matrix& matrix, Index strip) -> Strip* {
  const Shape& shape = matrix.shape;
  const Bytes size = kBytesOfStrip + kBytesOfSurvey * shape.n +
                     kBytesOfSlabRow * shape.rows_in(strip) * (matrix.cut ? matrix.cut->bands() : 1);
  if (matrix.strips.contains(strip) || matrices_.grow(shape.bucket, &matrix, size))
    return &matrix.strips[strip];
  return probe("survey.lacked_room"), nullptr;
}

void StripSurveys::watch(store::Store& store, const std::string& bucket,
                         std::shared_ptr<const codec::Cut> cut) {
  if (const auto known = find(bucket); known && known->cut == cut) return;
  if (!surveying_) {
    surveying_.emplace(this_runtime());
    listening_ = store.on_whole_copy([this, &store](const store::BlockId& id) { on_slab(store, id); });
  }
  find_or_begin({bucket, *cut})->cut = cut;
  for (Index strip = 0; strip < cut->strips(); ++strip) on_slab(store, {bucket, cut->slab_at(strip, 0)});
}

void StripSurveys::note(const store::BlockId& block, SlabSurvey slab) {
  require(slab.magnitudes_.has_value(), "a slab has tiles");
  const auto matrix = find(block.bucket);
  if (!matrix || !matrix->cut) return;
  Strip* const strip = room_for(*matrix, matrix->cut->strip_of(block.index));
  if (strip && !strip->survey && std::ssize(strip->slabs) < matrix->cut->bands())
    strip->slabs.emplace(store::content_of(block.digest), std::move(slab));
}

// Of two versions of a slab it takes either, and the content shows whether the matrix has that one.
void StripSurveys::on_slab(store::Store& store, const store::BlockId& block) {
  const auto matrix = find(block.bucket);
  if (!matrix || !matrix->cut || block.index >= matrix->cut->slabs()) return;
  const Index strip = matrix->cut->strip_of(block.index);
  std::vector<Part> slabs(matrix->cut->bands());
  for (Index band = matrix->cut->bands(); band-- > 0;) {
    const auto here = store.whole_copy_of(block.bucket, matrix->cut->slab_at(strip, band));
    if (!here) return;
    slabs[band] = {here->index, here->digest};
  }
  Strip* const kept = room_for(*matrix, strip);
  if (!kept) return;
  surveying_->spawn([this, &store, matrix, kept, part = part_of(strip, slabs)] {
    const InClass in_class(TrafficClass::upload);
    std::ignore = capture([&] {
      if (is_strip(part.digest))
        make_on_arrival(*kept, {coded_source(store, matrix->shape, matrix->cut, 0), {}, 1}, part);
    });
  });
}

// It yields to all else, and on a busy worker can take a minute. So a solve never waits for it, but takes
// over.
void StripSurveys::make_on_arrival(Strip& strip, const Rows& rows, const Part& part) {
  const auto make_in_turn = [&] {
    const auto turn = strip.turn_on_arrival.acquire(), place = on_arrival_.acquire();
    make(strip, rows, part);
  };
  race({[&] { strip.wanted.wait([&] { return strip.is_wanted; }); }, make_in_turn}).value();
}

std::shared_ptr<const StripSurvey> StripSurveys::known(const Shape& shape, const Part& strip) {
  const auto matrix = find(shape.bucket);
  if (!matrix || matrix->shape != shape || !matrix->strips.contains(strip.index)) return nullptr;
  const auto survey = matrix->strips.at(strip.index).survey;
  return survey && survey->content == content_of(strip) ? survey : nullptr;
}

std::shared_ptr<const StripSurvey> StripSurveys::of(const Rows& rows, const Part& part) {
  require(rows.source().cut() != nullptr, "a strip is surveyed as it was sent");
  const auto matrix = find_or_begin(rows.shape());
  Strip passing;
  Strip* const kept = room_for(*matrix, part.index);
  Strip& strip = kept ? *kept : passing;
  strip.is_wanted = true, strip.wanted.notify();
  const auto turn = strip.turn.acquire();
  const Instant began = now();
  const Index noted = std::ssize(strip.slabs);
  const auto earlier = strip.survey, survey = make(strip, rows, part);
  if (const Seconds took = now() - began; took > kWorthExplaining) {
    spdlog::info(
        "Strip {} of {} was surveyed only now, in {:.1f} s. {} of its {} slabs had been measured. Holders: "
        "{}",
        part.index, rows.shape().bucket, took.count(), noted, blocks_of(part).size(),
        fmt::join(part.holders, ", "));
  }
  probe(survey != earlier ? "survey.decoded_strip" : "survey.spared_decoding");
  return survey;
}

std::shared_ptr<const StripSurvey> StripSurveys::make(Strip& strip, const Rows& rows, const Part& part) {
  if (strip.survey && strip.survey->content == content_of(part)) return strip.survey;
  const Shape& shape = rows.shape();
  const Index height = shape.rows_in(part.index);
  StripSurvey made{content_of(part), numeric::RowMagnitudes(height)};
  for (Index band = 0; const Part& slab : blocks_of(part)) {
    SlabSurvey measured;
    if (const auto noted = strip.slabs.find(Digest(store::content_of(slab.digest)));
        noted != strip.slabs.end())
      measured = noted->second;
    const auto see = [&](const Tile& tile) {
      const Index numbers = std::ssize(tile.numbers) / height;
      measured.add({tile.numbers.data(), {height, numbers, 1}, numbers});
    };
    if (!measured.magnitudes_) {
      rows.scan_tiles(part, see, {.first_band = band, .end_band = band + 1, .lane = kLane});
      if (!strip.survey) strip.slabs.emplace(store::content_of(slab.digest), measured);
    }
    made.magnitudes.add(measured.magnitudes_.value()), ++band;
  }
  numeric::Equilibrations scales(shape.n);
  const auto bound = [&](const Tile& tile, std::span<const int> exponents) {
    if (tile.first_col == 0)
      made.envelope = numeric::low_rank::Envelope({exponents.begin(), exponents.end()});
    shape.dtype == pb::FLOAT64 ? made.envelope.add(entries_of<double>(tile))
                               : made.envelope.add(entries_of<numeric::Complex>(tile));
  };
  Equilibrator(rows, scales).add(part, {.magnitudes = &made.magnitudes, .visit = bound, .lane = kLane});
  offload(kLane, [&] { made.scales = scales.encode(0, shape.n); });
  strip.survey = std::make_shared<const StripSurvey>(std::move(made));
  strip.slabs.clear();
  return strip.survey;
}

}  // namespace farsolve::matrix
