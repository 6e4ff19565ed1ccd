#include "matrix/sources/coded.hpp"

#include <map>

#include "codec/slabs/slab.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::matrix {
namespace {

// One is decoded while the next ones come from the disk, or from other workers.
constexpr Index kSlabsAtOnce = 3;

class CodedSource final : public Source {
 public:
  CodedSource(store::Store& store, Shape shape, std::shared_ptr<const codec::Cut> cut, Bytes room,
              FindHolders find_holders)
      : store_(store),
        cut_(std::move(cut)),
        shape_(std::move(shape)),
        room_(room),
        find_holders_(std::move(find_holders)) {}

  const Shape& shape() const override { return shape_; }
  const codec::Cut* cut() const override { return cut_.get(); }

  void for_each_tile(const Part& part, const TileVisitor& visit, const TileScan& scan) const override {
    const Index first_row = shape_.start(part.index);
    const auto show = [&](auto, std::span<const Index> cols, codec::ConstTile tile) {
      visit({first_row,
             tile.shape.rows,
             shape_.cols.position_of(cols[0]),
             tile.shape.cols,
             {tile.data, std::size_t(tile.shape.numbers())}});
    };
    for_each_slab(part, scan, [&](const codec::Slab& slab) { slab.decode(show, scan.most_rows).value(); });
  }

  void for_each_piece(const Part& part, const Serves& serves, const PieceVisitor& visit,
                      const TileScan& scan) const override {
    const Index first_row = shape_.start(part.index);
    const auto placed = [&](Index cluster, const codec::Piece& piece, const codec::Factors* factors,
                            std::span<const double> numbers) {
      return Piece{first_row + piece.row,
                   piece.shape.rows,
                   cut_->cols().start(cluster) + piece.col,
                   piece.shape.cols,
                   piece.part,
                   factors,
                   numbers};
    };
    const auto ask = [&](Index cluster, const codec::Piece& piece, const codec::Factors& factors) {
      return serves(placed(cluster, piece, &factors, {}));
    };
    const auto show = [&](const auto&... piece) { visit(placed(piece...)); };
    for_each_slab(part, scan, [&](const codec::Slab& slab) { slab.for_each_piece(ask, show).value(); });
  }

  void read_ahead(const Part& part) const override {
    for (const Part& slab : slabs_of(part)) {
      if (const auto here = copy_here(slab)) {
        store_.read_ahead(*here);
      } else if (!part.holders.empty() && kept_bytes_ + size_of(slab) <= room_) {
        get(slab, part);
      }
    }
  }

 private:
  std::vector<Part> slabs_of(const Part& part) const {
    std::vector<Part> slabs = blocks_of(part);
    validate(is_below(part.index, cut_->strips()) && std::ssize(slabs) == cut_->bands(),
             "a strip has a slab in each band");
    return slabs;
  }

  // Zero if it has not been seen.
  static Bytes size_of(const Part& slab) {
    const auto named = StoredPart::named(slab.digest, kMaxPartBytes);
    return named && named->form == Form::slab ? named->size : 0;
  }

  // Evenly spaced ones, of about so many bytes.
  static std::vector<Part> thinned(std::vector<Part> slabs, Bytes most) {
    Bytes all = 0;
    for (const Part& slab : slabs) all += size_of(slab);
    if (all <= most) return slabs;
    std::vector<Part> some(ceil_div(std::ssize(slabs) * most, all));
    for (std::size_t i = 0; i < some.size(); ++i)
      some[i] = slabs[(2 * i + 1) * slabs.size() / (2 * some.size())];
    return some;
  }

  // In order, off the loop.
  void for_each_slab(const Part& part, const TileScan& scan,
                     const std::function<void(const codec::Slab&)>& visit) const {
    std::vector<Part> slabs = thinned(slabs_of(part), scan.most_bytes);
    std::erase_if(slabs, [&](const Part& slab) {
      return cut_->band_of(slab.index) < scan.first_band || cut_->band_of(slab.index) >= scan.end_band;
    });
    Index next = 0;
    Signal advanced;
    for_each_index(std::ssize(slabs), kSlabsAtOnce, [&](Index i) {
      const Buffer bytes = get(slabs[i], part);
      advanced.wait([&] { return next == i; });
      offload(Lane::compute, [&] {
        codec::Slab slab = codec::Slab::parse(*cut_, slabs[i].index, bytes.view()).value();
        if (scan.wants) slab.leave_out([&](const auto& tile) { return !scan.wants(tile.cluster); });
        visit(slab);
      });
      if (scan.between) scan.between();
      ++next, advanced.notify();
    }).value();
  }

  // In any coding.
  std::optional<store::BlockId> copy_here(const Part& slab) const {
    return store_.whole_copy_of(shape_.bucket, slab.index, slab.digest);
  }

  // A slab of another worker may have to be decoded from parity, and every pass wants it again.
  Buffer get(const Part& slab, const Part& strip) const {
    if (const auto here = copy_here(slab)) {
      if (const Result<Buffer> bytes = store_.get(*here, slab.holders)) return bytes.value();
    }
    const auto kept = kept_.find(slab.index);
    if (kept != kept_.end()) return kept->second;
    const Buffer bytes = fetch(slab, strip);
    if (kept_bytes_ + bytes.size() <= room_ && kept_.emplace(slab.index, bytes).second)
      kept_bytes_ += bytes.size();
    return bytes;
  }

  // It may have been lost since it was located, and have come back in another coding.
  Buffer fetch(const Part& slab, const Part& strip) const {
    const std::vector<std::string> holders = holders_of(strip);
    const auto latest = [&] {
      const auto other = latest_names_.find({slab.index, raw_digest_of(slab.digest)});
      return other == latest_names_.end() ? slab.digest : other->second;
    };
    const Digest first = latest();
    const Result<Buffer> bytes = store_.get({shape_.bucket, slab.index, first}, holders);
    if (bytes) return bytes.value();
    if (const auto turn = looking_.acquire(); latest() == first) {
      for (const store::Holding& holding : one_form_of_each(store_.inventory(shape_.bucket).value()))
        latest_names_[{holding.id.index, raw_digest_of(holding.id.digest)}] = holding.id.digest;
    }
    if (latest() == first) return moved_.erase(strip.index), bytes.value();
    probe("matrix.read_other_form");
    return store_.get({shape_.bucket, slab.index, latest()}, holders).value();
  }

  // An answer takes a second if the strip has not moved, so it serves all its slabs.
  std::vector<std::string> holders_of(const Part& strip) const {
    if (!find_holders_ || strip.holders.empty()) return strip.holders;
    const auto known = moved_.find(strip.index);
    if (known != moved_.end()) return known->second;
    std::vector<std::string> holders = find_holders_(strip);
    return moved_[strip.index] = std::move(holders);
  }

  store::Store& store_;
  const std::shared_ptr<const codec::Cut> cut_;
  const Shape shape_;
  const Bytes room_;
  const FindHolders find_holders_;
  mutable std::map<Index, Buffer> kept_;  // by slab
  mutable Bytes kept_bytes_ = 0;
  mutable std::map<std::pair<Index, Digest>, Digest> latest_names_;  // by slab and content
  mutable std::map<Index, std::vector<std::string>> moved_;          // the holders, by strip
  mutable Semaphore looking_{1};
};

}  // namespace

std::shared_ptr<const Source> coded_source(store::Store& store, Shape shape,
                                           std::shared_ptr<const codec::Cut> cut, Bytes room,
                                           FindHolders find_holders) {
  return std::make_shared<CodedSource>(store, std::move(shape), std::move(cut), room,
                                       std::move(find_holders));
}

}  // namespace farsolve::matrix
