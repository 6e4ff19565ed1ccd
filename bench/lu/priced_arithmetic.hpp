#pragma once

#include <algorithm>
#include <random>
#include <utility>

#include "lu/dense/tasks/arithmetic.hpp"

namespace farsolve::bench {

// Computes nothing, and keeps account of what it would have cost. Its pieces have sizes and no elements,
// and its winners are drawn by lot.
class PricedArithmetic final : public lu::Arithmetic {
 public:
  PricedArithmetic(Bytes scalar_bytes, double flops_per_s) : scalar_(scalar_bytes), rate_(flops_per_s) {}

  double take_seconds() { return std::exchange(seconds_, 0); }
  // Of which only the first `real` bytes may be touched.
  static Buffer hollow(Bytes size, Bytes real = 1) {
    return {{new std::byte[real], std::default_delete<std::byte[]>()}, size};
  }

  Bytes scalar_bytes() const override { return scalar_; }

  Buffer propose(lu::Rows live, std::span<const Index> ids) const override {
    return best_of({ids.begin(), ids.end()}, live.width);
  }
  Buffer merge(std::span<const Buffer> proposals, Index width) const override {
    std::vector<Index> ids;
    for (const Buffer& proposal : proposals) std::ranges::copy(ids_of(proposal, width), back_inserter(ids));
    return best_of(std::move(ids), width);
  }
  Buffer decide(std::span<const Buffer> proposals, Index width, const lu::Layout&) const override {
    return merge(proposals, width);
  }

  void swap(lu::Rows top, std::span<const Index>) const override {
    seconds_ += kCacheMissS * top.count() * top.width;
  }
  double max_abs(lu::Rows) const override { return 0; }
  Buffer allocate(Index elements) const override { return hollow(elements * scalar_); }
  Buffer cut(lu::Rows rows, const Buffer& header) const override {
    const Buffer piece = hollow(header.size() + rows.count() * rows.width * scalar_, header.size());
    std::copy_n(header.data(), header.size(), piece.data());
    seconds_ += piece.size() / kCopiedBytesPerS;
    return piece;
  }
  void paste(const Buffer& piece, lu::Rows) const override { seconds_ += piece.size() / kCopiedBytesPerS; }
  Buffer stack(std::span<const Buffer> shares, Index) const override { return join(shares); }
  Buffer join(std::span<const Buffer> pieces) const override {
    Bytes size = 0;
    for (const Buffer& piece : pieces) size += piece.size();
    return hollow(size);
  }

  std::unique_ptr<Trsm> prepare_trsm(const Buffer&, Index width) const override {
    seconds_ += 2.0 / 3 * width * width * width / (kPanelEfficiency * rate_);
    return std::make_unique<PricedTrsm>(*this);
  }

  Buffer select(const lu::Multipliers&, lu::Rows) const override { return {}; }
  void gemm(lu::Rows rows, const Buffer&, const Buffer& a12, numeric::Multiplication) const override {
    const double depth = double(a12.size()) / (rows.width * scalar_);
    seconds_ += 2 * depth * (rows.count() + kPackingRows) * (rows.width + kPackingRows) / rate_;
  }

 private:
  static constexpr double kPanelEfficiency = 0.5;
  static constexpr double kCopiedBytesPerS = 4e9;
  static constexpr double kCacheMissS = 10e-9;
  static constexpr double kPackingRows = 16;  // packing a factor costs as much as this many more rows

  struct PricedTrsm final : Trsm {
    explicit PricedTrsm(const PricedArithmetic& of) : owner(of) {}
    lu::Growth trsm(lu::Rows rows) const override {
      owner.seconds_ += 2.0 * rows.count() * rows.width * rows.width / (kEfficiency * owner.rate_);
      return {};
    }
    static constexpr double kEfficiency = 0.7;
    const PricedArithmetic& owner;
  };

  std::span<const Index> ids_of(const Buffer& proposal, Index width) const {
    return proposal.as<const Index>().first(proposal.size() / proposed_row_bytes(width));
  }
  Buffer best_of(std::vector<Index> ids, Index width) const {
    const Index count = std::min(width, std::ssize(ids));
    seconds_ += (std::ssize(ids) - count / 3.0) * count * width / (kPanelEfficiency * rate_);
    const Buffer proposal = hollow(count * proposed_row_bytes(width), count * Bytes(sizeof(Index)));
    std::ranges::sample(ids, proposal.as<Index>().begin(), count, random_);
    return proposal;
  }

  const Bytes scalar_;
  const double rate_;
  mutable double seconds_ = 0;
  mutable std::mt19937_64 random_{1};
};

}  // namespace farsolve::bench
