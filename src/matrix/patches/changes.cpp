#include "matrix/patches/changes.hpp"

#include "core/repeated_field.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

constexpr Index kErrandsAtOnce = 128;
constexpr Bytes kBytesUnderWay = 48 * kMiB;

}  // namespace

Changes::Changes(PatchReader& reader, const pb::StoredMatrix& matrix, Index n,
                 const pb::PatchHolders& holders, Index depth)
    : reader_(reader), n_(n), numbers_(numbers_per_entry(matrix.dtype())) {
  for (const Member& worker : reader.directory().workers()) {
    if (worker.live && std::ranges::count(holders.workers(), worker.name) > 0) workers_[worker.name] = worker;
  }
  std::vector<const pb::MatrixPatch*> patches;
  std::vector<PatchPlaces> places = places_of_patches(matrix, holders);
  for (auto next = places.begin(); const pb::MatrixPatch& patch : matrix.patched().patches()) {
    const PatchParts parts = parts_of(patch, matrix.dtype());
    validate(parts.n <= n, "a patch is within its matrix");
    PatchPlaces& own = *next++;
    if (patch.depth() <= depth) continue;
    layers_.push_back({parts, patch_bucket(matrix, patch.number()), std::move(own)});
    patches.push_back(&patch);
  }
  std::vector<pb::PatchListing> listings(layers_.size());
  for_each_index(std::ssize(layers_), kErrandsAtOnce, [&](Index i) {
    std::vector<std::string> names;
    for (const Member& holder : holders_of(layers_[i], layers_[i].parts.count()))
      names.push_back(holder.name);
    listings[i] = read_listing(reader.store(), matrix, *patches[i], names);
  }).value();
  offload(Lane::io, [&] { flatten(listings); });
}

void Changes::flatten(std::span<const pb::PatchListing> listings) {
  const std::vector<Surviving> surviving = find_surviving(listings);
  for (Index i = 0; i < std::ssize(layers_); ++i) {
    layers_[i].digests.assign(listings[i].digests().begin(), listings[i].digests().end());
    layers_[i].own_cols = surviving[i].cols;
    for (const Index place : surviving[i].rows) row_origins_[listings[i].rows(int(place))] = {i, place};
    for (const Index place : surviving[i].cols) cols_.push_back(listings[i].cols(int(place)));
  }
  for (const auto& [row, origin] : row_origins_) rows_.push_back(row);
  std::ranges::sort(cols_);
  for (Index i = 0; i < std::ssize(layers_); ++i) {
    for (const Index place : surviving[i].cols)
      layers_[i].places.push_back(std::ranges::lower_bound(cols_, listings[i].cols(int(place))) -
                                  cols_.begin());
  }
}

Changes Changes::within(std::vector<Index> columns) const {
  require(within_.empty() && !columns.empty(), "a window has some of all the columns");
  Changes some = *this;
  some.cols_.clear();
  std::ranges::set_intersection(cols_, columns, std::back_inserter(some.cols_));
  for (Layer& layer : some.layers_) {
    const std::vector<Index> own_cols = std::exchange(layer.own_cols, {}),
                             places = std::exchange(layer.places, {});
    for (std::size_t k = 0; k < places.size(); ++k) {
      const auto kept = std::ranges::equal_range(some.cols_, cols_[places[k]]);
      if (!kept.empty())
        layer.own_cols.push_back(own_cols[k]), layer.places.push_back(kept.begin() - some.cols_.begin());
    }
  }
  some.within_ = std::move(columns);
  return some;
}

Index Changes::place_of(Index column) const {
  return within_.empty() ? column : std::ranges::lower_bound(within_, column) - within_.begin();
}

std::vector<Member> Changes::holders_of(const Layer& layer, Index block) const {
  std::vector<Member> holders;
  for (const std::string& name : layer.holders[block]) {
    if (workers_.contains(name)) holders.push_back(workers_.at(name));
  }
  return holders;
}

ChangedEntries Changes::fetch(std::span<const Index> rows) const {
  ChangedEntries entries{Buffer::allocate(std::ssize(rows) * std::ssize(cols_) * numbers_ * kNumberBytes)};
  std::ranges::set_intersection(rows, rows_, std::back_inserter(entries.whole_rows));
  entries.of_whole_rows =
      Buffer::allocate(std::ssize(entries.whole_rows) * row_length() * numbers_ * kNumberBytes);

  Errands errands;
  for (Index i = 0; i < std::ssize(entries.whole_rows); ++i) {
    const Origin origin = row_origins_.at(entries.whole_rows[i]);
    const Index part = layers_[origin.layer].parts.of_rows().part_of(origin.place);
    errands[{origin.layer, part}].rows[origin.place] = i;
  }
  for (Index k = 0; k < std::ssize(layers_); ++k) {
    const PatchParts::Side side = layers_[k].parts.of_cols();
    for (Index i = 0; i < std::ssize(rows) && rows[i] < side.height && !layers_[k].own_cols.empty(); ++i)
      errands[{k, side.part_of(rows[i])}].rows[rows[i]] = i;
  }
  std::vector<Errands::const_pointer> all;
  for (const auto& errand : errands) all.push_back(&errand);
  Semaphore under_way(kBytesUnderWay);
  for_each_index(std::ssize(all), kErrandsAtOnce, [&](Index i) {
    const Layer& layer = layers_[all[i]->first.first];
    const Index part = all[i]->first.second, count = std::ssize(all[i]->second.rows);
    const auto permit = under_way.acquire(count * layer.parts.side_of(part).width * numbers_ * kNumberBytes);
    run(layer, part, all[i]->second, entries);
  }).value();
  if (!entries.whole_rows.empty() && !cols_.empty()) offload(Lane::io, [&] { cross(rows, entries); });
  return entries;
}

void Changes::run(const Layer& layer, Index part, const Errand& errand, const ChangedEntries& entries) const {
  const PatchParts::Side side = layer.parts.side_of(part);
  const bool is_of_rows = part < layer.parts.of_rows().end_part();
  pb::ReadPatchPart request;
  request.set_bucket(layer.bucket);
  request.set_index(part);
  request.set_digest(layer.digests[part]);
  request.set_dtype(layer.parts.dtype);
  request.set_width(side.width);
  for (const auto& [row, i] : errand.rows) request.add_rows(row - side.first_row(part));
  const Index length = place_of(side.width);  // of a row of R
  if (is_of_rows && length == 0) return;
  if (is_of_rows && length < side.width) assign(request.mutable_entries(), std::span(within_).first(length));
  if (!is_of_rows && std::ssize(layer.own_cols) < side.width)
    assign(request.mutable_entries(), layer.own_cols);
  // Nearly every worker has all of a small block.
  const bool is_small = layer.parts.size(part) <= store::kSmallBlock;
  const Buffer reply = reader_.read(request, is_small ? std::vector<Member>() : holders_of(layer, part));

  offload(Lane::io, [&] {
    const double* from = reply.as<const double>().data();
    const auto take = [&](const Buffer& to, Index entry, Index count) {
      std::copy_n(from, count * numbers_, to.as<double>().begin() + entry * numbers_);
      from += count * numbers_;
    };
    for (const auto& [row, i] : errand.rows) {
      if (is_of_rows) take(entries.of_whole_rows, i * row_length(), length);
      for (Index k = 0; !is_of_rows && k < std::ssize(layer.places); ++k)
        take(entries.in_cols, i * std::ssize(cols_) + layer.places[k], 1);
    }
  });
}

// A row gives way to the columns of its own patch, and of later ones. Those include all that it is too short
// for.
void Changes::cross(std::span<const Index> rows, const ChangedEntries& entries) const {
  for (Index i = 0; i < std::ssize(entries.whole_rows); ++i) {
    const Index row = entries.whole_rows[i], place = std::ranges::lower_bound(rows, row) - rows.begin();
    const auto from = entries.in_cols.as<const double>().begin() + place * std::ssize(cols_) * numbers_;
    const auto to = entries.of_whole_rows.as<double>().begin() + i * row_length() * numbers_;
    for (const Layer& layer : std::span(layers_).subspan(row_origins_.at(row).layer)) {
      for (const Index k : layer.places)
        std::copy_n(from + k * numbers_, numbers_, to + place_of(cols_[k]) * numbers_);
    }
  }
}

}  // namespace farsolve::matrix
