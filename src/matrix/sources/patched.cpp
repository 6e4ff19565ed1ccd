#include "matrix/sources/patched.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/patches/changes.hpp"
#include "matrix/sources/changed_lines.hpp"
#include "matrix/sources/tally.hpp"

namespace farsolve::matrix {
namespace {

// Entries past this share of the worker's memory are fetched again for each pass.
constexpr Index kMemoryPerKept = 8;
// Those of a strip then come in windows of about this share.
constexpr Index kMemoryPerWindow = 64;

// What is known of one matrix, such as its scales, is found by this name.
Shape named_for(Shape shape, const pb::PatchedMatrix& patched) {
  shape.bucket += "+" + to_hex(patched.identity());
  shape.patches = patched.identity();
  return shape;
}

class PatchedSource final : public Source {
 public:
  PatchedSource(std::shared_ptr<const Source> root, PatchReader& reader, const pb::StoredMatrix& matrix,
                const Shape& shape, const pb::PatchHolders& holders)
      : reader_(reader),
        matrix_(matrix),
        holders_(holders),
        shape_(named_for(shape, matrix.patched())),
        root_(std::move(root)),
        window_size_(std::max<Bytes>(1, reader.directory().self().memory / kMemoryPerWindow)),
        room_(reader.directory().self().memory / kMemoryPerKept) {}

  const Shape& shape() const override { return shape_; }

  void expect(std::span<const Part> parts) const override {
    const auto turn = fetching_.acquire();
    std::vector<Index> wanted;
    Bytes size = 0;
    for (const Part& part : parts) {
      if (!overlays_.contains(part.index) && (size += size_of_overlay(part.index)) <= room_)
        wanted.push_back(part.index);
    }
    std::ranges::sort(wanted);
    wanted.erase(std::ranges::unique(wanted).begin(), wanted.end());
    if (wanted.empty()) return;
    overlays_.merge(fetch(*changes_, wanted));
    for (const Index part : wanted) room_ -= size_of_overlay(part);
  }

  void read_ahead(const Part& part) const override {
    if (stored_rows(part) > 0) root_->read_ahead(part);
  }

  void for_each_tile(const Part& part, const TileVisitor& visit, const TileScan& scan) const override {
    if (!shape_.is_coded()) return Source::for_each_tile(part, visit, scan);
    if (!overlays_.contains(part.index)) expect({&part, 1});
    const codec::Cut& cut = *root_->cut();
    const Index stored = stored_rows(part) > 0 ? cut.n() : 0;
    Tally tally = 0;
    if (const auto kept = overlays_.find(part.index); kept != overlays_.end()) {
      tally = show_window(part, *changes_, kept->second, {scan, stored, shape_.n}, visit);
      return testify(part, {&tally, 1});
    }
    // Neighbours are patched together, so a patch may have gigabytes of one strip.
    probe("patch.read_strip_in_windows");
    const Index most_cols = ceil_div(shape_.n, ceil_div(size_of_overlay(part.index), window_size_));
    const auto start = [&](Index band) { return cut.cols().start(cut.first_cluster(band)); };
    const auto show = [&](Index first, Index end, const Window& window) {
      std::vector<Index> columns = shape_.cols.members(first, end);
      std::optional<Changes> some;
      offload(Lane::io,
              [&] { std::ranges::sort(columns), some.emplace(changes_->within(std::move(columns))); });
      tally += show_window(part, *some, fetch(*some, {&part.index, 1}).at(part.index), window, visit);
    };
    Window window{scan};
    for (Index band = 0; stored > 0 && band < cut.bands(); band = window.of_root.end_band) {
      Index end = band + 1;
      while (end < cut.bands() && start(end + 1) - start(band) <= most_cols) ++end;
      window.of_root.first_band = band, window.of_root.end_band = end;
      show(start(band), start(end), window);
    }
    window.of_root.end_band = 0;
    for (window.first_col = stored; window.first_col < shape_.n; window.first_col = window.end_col) {
      window.end_col = std::min(shape_.n, window.first_col + most_cols);
      show(window.first_col, window.end_col, window);
    }
    testify(part, {&tally, 1});
  }

  // The root's without the lines that have changed, and then those.
  void for_each_piece(const Part& part, const Serves& serves, const PieceVisitor& visit,
                      const TileScan& scan) const override {
    if (!overlays_.contains(part.index)) expect({&part, 1});
    const auto kept = overlays_.find(part.index);
    if (!scan.may_overlap || !shape_.is_coded() || kept == overlays_.end())
      return Source::for_each_piece(part, serves, visit, scan);
    const Overlay& overlay = kept->second;
    const ChangedLines lines(shape_, part.index, overlay.whole_rows, changes_->cols(), overlay.in_cols);
    if (stored_rows(part) > 0)
      root_->for_each_piece(
          part, serves, [&](const Piece& piece) { lines.show_without_them(piece, visit); }, scan);
    offload(Lane::compute, [&] { lines.show(visit); });
  }

  Buffer read(const Part& part) const override {
    const Overlay overlay = overlay_of(part);
    if (overlay.is_empty()) return root_->read(part);
    const Buffer rows = Buffer::allocate(shape_.rows_in(part.index) * shape_.row_size());
    std::vector<Tally> tallies(shape_.rows_in(part.index));
    for_each_row(part, kRowsAtOnce, [&](Index row, const std::byte* stored) {
      std::byte* const entries = rows.data() + row * shape_.row_size();
      compose(overlay, row, stored, entries);
      if (part.shown) tallies[row] = tally_of_row(shape_.start(part.index) + row, entries);
    });
    return testify(part, tallies), rows;
  }

  void scan(const Part& part, Bytes stride, const Scanner& scanner) const override {
    const Overlay overlay = overlay_of(part);
    if (overlay.is_empty()) return root_->scan(part, stride, scanner);
    const Bytes size = shape_.row_size();
    const Index rows = shape_.rows_in(part.index), height = std::clamp<Index>(stride / size, 1, rows);
    const Buffer stretch = Buffer::allocate(height * size);
    std::vector<Tally> tallies(rows);
    for_each_row(part, height, [&](Index row, const std::byte* stored) {
      const Index place = row % height;
      compose(overlay, row, stored, stretch.data() + place * size);
      if (part.shown)
        tallies[row] = tally_of_row(shape_.start(part.index) + row, stretch.data() + place * size);
      if (place == height - 1 || row == rows - 1)
        scanner((row - place) * size, stretch.slice(0, (place + 1) * size));
    });
    testify(part, tallies);
  }

  void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const override {
    const Overlay overlay = overlay_of(part);
    if (overlay.is_empty()) return root_->scan_rows(part, rows, scanner);
    const Buffer entries = Buffer::allocate(shape_.row_size());
    const auto show = [&](Index row, const std::byte* stored) {
      compose(overlay, row, stored, entries.data());
      scanner(row * entries.size(), entries);
    };
    std::vector<Index> stored, whole;
    for (const Index row : rows) (overlay.whole_rows.contains(row) ? whole : stored).push_back(row);
    if (!stored.empty()) {
      root_->scan_rows(part, stored, [&](Bytes offset, const Buffer& row) {
        show(offset / root_->shape().row_size(), row.data());
      });
    }
    if (whole.empty()) return;
    offload(Lane::io, [&] {
      for (const Index row : whole) show(row, nullptr);
    });
  }

 private:
  static constexpr Index kRowsAtOnce = 4;

  // A part's ChangedEntries, with its rows by their places.
  struct Overlay {
    Buffer in_cols;
    std::map<Index, Buffer> whole_rows;

    bool is_empty() const { return in_cols.empty() && whole_rows.empty(); }
  };

  // Some of the root's tiles, and then the columns at these positions, which the root lacks.
  struct Window {
    TileScan of_root;
    Index first_col = 0, end_col = 0;
  };

  Index stored_rows(const Part& part) const { return root_->shape().rows_in(part.index); }

  // Only with the turn for fetching.
  const Changes& changes() const {
    if (changes_) return *changes_;
    Changes changes(reader_, matrix_, shape_.n, holders_);
    for (const std::vector<Index>* named : {&changes.rows(), &changes.cols()}) {
      const Index root_n = root_->shape().n;
      validate(named->end() - std::ranges::lower_bound(*named, root_n) == shape_.n - root_n,
               "patches have all that they append");
    }
    return changes_.emplace(std::move(changes));
  }

  Bytes size_of_overlay(Index part) const {
    const std::vector<Index>& named = changes().rows();
    const Index whole = std::ranges::count_if(
        shape_.rows_of(part), [&](Index row) { return std::ranges::binary_search(named, row); });
    return whole * shape_.row_size() + shape_.rows_in(part) * size_in_cols();
  }

  Bytes size_in_cols() const { return std::ssize(changes_->cols()) * entry_bytes(shape_.dtype); }

  std::map<Index, Overlay> fetch(const Changes& changes, std::span<const Index> parts) const {
    std::vector<Index> rows;
    for (const Index part : parts) std::ranges::copy(shape_.rows_of(part), std::back_inserter(rows));
    std::ranges::sort(rows);
    const ChangedEntries entries = changes.fetch(rows);
    std::map<Index, Overlay> overlays;
    const Bytes size = std::ssize(changes.cols()) * entry_bytes(shape_.dtype);
    for (const Index part : parts) overlays[part].in_cols = Buffer::allocate(shape_.rows_in(part) * size);
    offload(Lane::io, [&] {
      for (Index i = 0; size > 0 && i < std::ssize(rows); ++i)
        std::copy_n(entries.in_cols.data() + i * size, size,
                    overlays[shape_.part_of(rows[i])].in_cols.data() + shape_.place_of(rows[i]) * size);
    });
    for (Index i = 0; const Index row : entries.whole_rows) {
      const Bytes length = entries.of_whole_rows.size() / std::ssize(entries.whole_rows);
      overlays[shape_.part_of(row)].whole_rows[shape_.place_of(row)] =
          entries.of_whole_rows.slice(i++ * length, length);
    }
    return overlays;
  }

  Overlay overlay_of(const Part& part) const {
    if (!overlays_.contains(part.index)) expect({&part, 1});
    const auto kept = overlays_.find(part.index);
    return kept != overlays_.end() ? kept->second : fetch(*changes_, {&part.index, 1}).at(part.index);
  }

  // In order, off the loop, with what the root has of each. It may begin again.
  void for_each_row(const Part& part, Index height,
                    const std::function<void(Index row, const std::byte* stored)>& visit) const {
    const Bytes size = root_->shape().row_size();
    const Index stored = stored_rows(part);
    Index row = 0;
    if (stored > 0) {
      root_->scan(part, height * size, [&](Bytes offset, const Buffer& stretch) {
        validate(offset + stretch.size() <= stored * size, "a stored part has only its rows");
        for (row = offset / size; (row + 1) * size <= offset + stretch.size(); ++row)
          visit(row, stretch.data() + (row * size - offset));
      });
    }
    validate(row == stored, "a stored part has all its rows");
    if (row == shape_.rows_in(part.index)) return;
    offload(Lane::io, [&] {
      for (; row < shape_.rows_in(part.index); ++row) visit(row, nullptr);
    });
  }

  void compose(const Overlay& overlay, Index row, const std::byte* stored, std::byte* out) const {
    if (const auto whole = overlay.whole_rows.find(row); whole != overlay.whole_rows.end())
      return void(std::copy_n(whole->second.data(), shape_.row_size(), out));
    require(stored != nullptr, "a row that no patch has is stored");
    std::copy_n(stored, root_->shape().row_size(), out);
    const Index numbers = numbers_per_entry(shape_.dtype);
    const double* from = overlay.in_cols.as<const double>().data() + row * size_in_cols() / kNumberBytes;
    for (const Index col : changes_->cols()) {
      for (Index k = 0; k < numbers; ++k) reinterpret_cast<double*>(out)[col * numbers + k] = *from++;
    }
  }

  // Once the root has shown its content.
  static void testify(const Part& part, std::span<const Tally> tallies) {
    if (part.shown) *part.shown = with_tally(*part.shown, std::reduce(tallies.begin(), tallies.end()));
  }

  // These two go by the lines that the patches name, and not by the overlay from which the entries came.
  Tally tally_of_row(Index row, const std::byte* bytes) const {
    const auto* const entries = reinterpret_cast<const double*>(bytes);
    const Index numbers = numbers_per_entry(shape_.dtype);
    const bool is_named = std::ranges::binary_search(changes_->rows(), row);
    Tally tally = 0;
    for (Index k = 0; k < (is_named ? shape_.n : std::ssize(changes_->cols())); ++k) {
      const Index col = is_named ? k : changes_->cols()[k];
      tally += tally_of(row, col, entries + col * numbers, numbers);
    }
    return tally;
  }

  Tally tally_of_tile(const Tile& tile) const {
    const Index numbers = numbers_per_entry(shape_.dtype);
    const std::vector<Index> cols = shape_.cols.members(tile.first_col, tile.first_col + tile.cols);
    std::vector<Index> all(tile.cols), named;
    std::iota(all.begin(), all.end(), 0);
    std::ranges::copy_if(all, std::back_inserter(named),
                         [&](Index j) { return std::ranges::binary_search(changes_->cols(), cols[j]); });
    Tally tally = 0;
    for (Index i = 0; i < tile.rows; ++i) {
      const Index row = shape_.rows.member(tile.first_row + i);
      for (const Index j : std::ranges::binary_search(changes_->rows(), row) ? all : named)
        tally += tally_of(row, cols[j], &tile.numbers[(i * tile.cols + j) * numbers], numbers);
    }
    return tally;
  }

  // Returns the tally of its tiles, if the part is to be shown.
  Tally show_window(const Part& part, const Changes& changes, const Overlay& overlay, const Window& window,
                    const TileVisitor& visit) const {
    std::vector<double> numbers;
    Tally tally = 0;
    const auto show = [&](const Tile& stored) {
      const Tile tile = overlay.is_empty() ? stored : compose(changes, overlay, stored, numbers);
      if (part.shown) tally += tally_of_tile(tile);
      visit(tile);
    };
    if (stored_rows(part) > 0) root_->for_each_tile(part, show, window.of_root);
    const Index rows = std::min(window.of_root.most_rows, shape_.rows_in(part.index));
    for (Index first = window.first_col; first < window.end_col; first += codec::kClusterSize) {
      offload(Lane::compute, [&] {
        show({shape_.start(part.index), rows, first, std::min(codec::kClusterSize, window.end_col - first)});
      });
      if (window.of_root.between) window.of_root.between();
    }
    return tally;
  }

  // A tile without numbers is one that the root lacks.
  Tile compose(const Changes& changes, const Overlay& overlay, Tile tile,
               std::vector<double>& numbers) const {
    const Index width = numbers_per_entry(shape_.dtype);
    const std::vector<Index>& changed = changes.cols();
    const std::vector<Index> cols = shape_.cols.members(tile.first_col, tile.first_col + tile.cols);
    numbers.assign(tile.numbers.begin(), tile.numbers.end());
    numbers.resize(tile.rows * tile.cols * width);
    const auto put = [&](Index i, Index j, const Buffer& from, Index entry) {
      std::copy_n(&from.as<const double>()[entry * width], width, &numbers[(i * tile.cols + j) * width]);
    };
    for (Index j = 0; j < tile.cols; ++j) {
      const auto col = std::ranges::lower_bound(changed, cols[j]);
      for (Index i = 0; col != changed.end() && *col == cols[j] && i < tile.rows; ++i)
        put(i, j, overlay.in_cols, i * std::ssize(changed) + (col - changed.begin()));
    }
    std::vector<Index> places;
    for (const Index col : cols) places.push_back(changes.place_of(col));
    for (const auto& [i, whole] : overlay.whole_rows) {
      for (Index j = 0; i < tile.rows && j < tile.cols; ++j) put(i, j, whole, places[j]);
    }
    tile.numbers = numbers;
    return tile;
  }

  PatchReader& reader_;
  const pb::StoredMatrix matrix_;
  const pb::PatchHolders holders_;
  const Shape shape_;
  const std::shared_ptr<const Source> root_;
  const Bytes window_size_;
  mutable Semaphore fetching_{1};
  mutable std::optional<Changes> changes_;
  mutable std::map<Index, Overlay> overlays_;  // by part
  mutable Bytes room_;                         // for more of those
};

}  // namespace

std::shared_ptr<const Source> patched_source(std::shared_ptr<const Source> root, PatchReader& reader,
                                             const pb::StoredMatrix& matrix,
                                             const pb::PatchHolders& holders) {
  validate(!matrix.patched().patches().empty(), "a patched matrix has a patch");
  const Index n = matrix.patched().patches().rbegin()->n();
  validate(is_below(root->shape().n - 1, n), "patches make no matrix smaller");
  const Shape shape = root->shape().grown_to(n);
  return std::make_shared<PatchedSource>(std::move(root), reader, matrix, shape, holders);
}

void add_appended_parts(const Shape& shape, std::vector<Part>& parts) {
  const Index stored = std::ssize(parts);
  for (Index index = stored; stored > 0 && index < shape.parts(); ++index)
    parts.push_back({index, {}, parts[index % stored].holders});
}

}  // namespace farsolve::matrix
