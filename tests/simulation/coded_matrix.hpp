#pragma once

#include <list>
#include <numeric>
#include <random>

#include "codec/encoder.hpp"
#include "codec/slabs/slab.hpp"
#include "node/saving/submission.hpp"

namespace farsolve::simulation {

// A matrix as its sender would code it, in a random order and in small ragged clusters.
class CodedMatrix {
 public:
  CodedMatrix(const Buffer& numbers, codec::Cut cut) : numbers_(numbers), cut_(std::move(cut)) {
    const codec::Identity identity = codec::identity_of(cut_);
    std::vector<Index> all(cut_.n());
    std::iota(all.begin(), all.end(), 0);
    coding_.set_cut_sha256(sha256(cut_bytes().view()));
    coding_.set_sum(codec::Sum(identity.of_rows(all, all, numbers.as<const double>())).encode());
    for (Index slab = 0; slab < cut_.slabs(); ++slab) {
      codec::Sum sum;
      for_each_tile(
          slab, [&](auto rows, auto cols, auto tile) { sum += codec::sum_of(identity, rows, cols, tile); });
      parts_.push_back(sum.encode());
    }
    parts_.push_back(coding_.cut_sha256());
  }

  // It has about so many strips.
  static codec::Cut random_cut(const std::string& key, Index n, Dtype dtype, Index strips,
                               std::uint64_t seed) {
    std::mt19937_64 random(seed);
    const auto order = [&](Index clusters) {
      const Index mean = std::min(ceil_div(n, clusters), codec::kClusterSize);
      std::vector<Index> members(n), sizes;
      for (Index i = 0; i < n; ++i) members[i] = i, std::swap(members[i], members[random() % (i + 1)]);
      for (Index left = n; left > 0; left -= sizes.back())
        sizes.push_back(std::min(left, mean / 2 + 1 + Index(random() % mean)));
      return codec::Order::of(std::move(members), sizes).value();
    };
    codec::Order rows = order(strips);
    return {key, dtype, {std::move(rows), order(3)}};
  }

  const codec::Cut& cut() const { return cut_; }
  Buffer cut_bytes() const { return Buffer::copy_of(cut_.encode()); }
  const Digest& cut_sha256() const { return coding_.cut_sha256(); }
  const std::vector<Digest>& parts() const { return parts_; }
  const Digest& sum(Index slab) const { return parts_[slab]; }

  // Each `form` gives other bytes, of another size.
  Buffer slab(Index index, int form = 0) const {
    std::vector<std::string> tiles;
    codec::Encoder encoder;
    for_each_tile(index, [&](auto, auto, codec::ConstTile tile) {
      tiles.emplace_back(encoder.encode(tile, form % 2 == 0 ? codec::Effort::plain : codec::Effort::none));
    });
    return codec::join_slab(tiles);
  }

  void name_in(node::Submission& submission) const {
    submission.matrix_parts = parts_, submission.coding = coding_;
  }

 private:
  void for_each_tile(Index slab, const codec::Slab::Visit& visit) const {
    const Index strip = cut_.strip_of(slab), band = cut_.band_of(slab),
                width = numbers_per_entry(cut_.dtype());
    for (Index k = cut_.first_cluster(band); k < cut_.first_cluster(band + 1); ++k) {
      const auto rows = cut_.rows().cluster(strip), cols = cut_.cols().cluster(k);
      std::vector<double> tile;
      for (const Index i : rows) {
        for (const Index j : cols) {
          const auto entry = numbers_.as<const double>().subspan((i * cut_.n() + j) * width, width);
          tile.insert(tile.end(), entry.begin(), entry.end());
        }
      }
      const codec::Shape shape = cut_.tile_shape(strip, k);
      visit(rows, cols, {tile.data(), shape, shape.row_numbers()});
    }
  }

  Buffer numbers_;
  codec::Cut cut_;
  pb::Coding coding_;
  std::vector<Digest> parts_;
};

// The user's number of the row or column that is stored there. Those that patches append keep theirs.
inline Index member_at(const codec::Order& order, Index position) {
  return position < order.size() ? order.members()[position] : position;
}

}  // namespace farsolve::simulation
