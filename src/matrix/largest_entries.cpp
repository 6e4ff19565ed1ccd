#include "matrix/largest_entries.hpp"

#include <numeric>

#include "core/probe.hpp"

namespace farsolve::matrix {
namespace {

using numeric::low_rank::Neighbours;

// First those in which some row may have its largest entry, since what they hold rules out the others.
std::vector<Index> bands_by_promise(const codec::Cut& cut, numeric::View<const double> bounds) {
  std::vector<double> largest(bounds.rows), promise(cut.bands());
  for (Index k = 0; k < bounds.rows * bounds.cols; ++k)
    largest[k % bounds.rows] = std::max(largest[k % bounds.rows], bounds.data[k]);
  for (Index band = 0; band < cut.bands(); ++band) {
    for (Index tile = cut.first_cluster(band); tile < cut.first_cluster(band + 1); ++tile) {
      for (Index i = 0; i < bounds.rows; ++i)
        promise[band] = std::max(promise[band], bounds(i, tile) / largest[i]);
    }
  }
  std::vector<Index> bands(cut.bands());
  std::iota(bands.begin(), bands.end(), 0);
  std::ranges::stable_sort(bands, std::greater{}, [&](Index band) { return promise[band]; });
  return bands;
}

}  // namespace

template <numeric::Entry E>
Buffer LargestEntries::of(const Part& part, const StripSurvey* survey) const {
  const Shape& shape = rows_.shape();
  const Bytes each = Neighbours::record_size(numeric::kRealsIn<E>);
  const Buffer found = Buffer::allocate(shape.rows_in(part.index) * each);
  const auto records_of = [&](const Tile& tile) {
    return found.as<std::byte>().subspan((tile.first_row - shape.start(part.index)) * each, tile.rows * each);
  };
  const auto take = [&](const Tile& tile) {
    search_.extend(tile.first_row, tile.first_col, std::span(columns_).subspan(tile.first_col, tile.cols),
                   entries_of<E>(tile), records_of(tile));
  };
  const codec::Cut* const cut = rows_.source().cut();
  if (!survey || !cut) {
    rows_.sweep(part, [&](const Tile& tile) {
      if (tile.first_col == 0) std::ranges::fill(records_of(tile), std::byte{});
      take(tile);
    });
    return found;
  }

  std::ranges::fill(found.as<std::byte>(), std::byte{});
  numeric::Matrix<double> bounds;
  std::vector<Index> bands;
  offload(Lane::step, [&] {
    bounds = survey->envelope.bounds(scaling_, shape.start(part.index));
    bands = bands_by_promise(*cut, bounds);
  });
  const auto may_matter = [&](Index tile) {
    return search_.may_change<E>(found.as<const std::byte>(),
                                 {bounds.column(tile), std::size_t(bounds.rows)});
  };
  for (const Index band : bands) {
    bool is_wanted = false;
    for (Index tile = cut->first_cluster(band); tile < cut->first_cluster(band + 1); ++tile)
      is_wanted = is_wanted || may_matter(tile);
    probe(is_wanted ? "survey.searched_slab" : "survey.ruled_out_slab");
    if (is_wanted)
      rows_.scan_tiles(part, take,
                       {.first_band = band, .end_band = band + 1, .wants = may_matter, .lane = Lane::step});
  }
  return found;
}

template Buffer LargestEntries::of<double>(const Part&, const StripSurvey*) const;
template Buffer LargestEntries::of<numeric::Complex>(const Part&, const StripSurvey*) const;

}  // namespace farsolve::matrix
