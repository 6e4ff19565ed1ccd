#pragma once

#include "codec/slabs/slab.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::matrix {

// Decodes a coded matrix's strips, wherever their slabs come from.
class SlabSource : public Source {
 public:
  const Shape& shape() const final { return shape_; }
  const codec::Cut* cut() const final { return cut_.get(); }
  void for_each_tile(const Part& part, const TileVisitor& visit, const TileScan& scan) const final;
  void for_each_piece(const Part& part, const Serves& serves, const PieceVisitor& visit,
                      const TileScan& scan) const final;

 protected:
  SlabSource(Shape shape, std::shared_ptr<const codec::Cut> cut)
      : cut_(std::move(cut)), shape_(std::move(shape)) {}

  // In any coding.
  virtual Buffer get(const Part& slab, const Part& strip) const = 0;
  // Those of the cut's key. It is called off the loop.
  virtual const codec::Identity& weights() const = 0;
  std::vector<Part> slabs_of(const Part& part) const;
  // Zero if it has not been seen.
  static Bytes size_of(const Part& slab);

 private:
  // Evenly spaced ones, of about so many bytes.
  static std::vector<Part> thinned(std::vector<Part> slabs, Bytes most);
  // In order, off the loop.
  void for_each_slab(const Part& part, const TileScan& scan,
                     const std::function<void(const codec::Slab&)>& visit) const;

  const std::shared_ptr<const codec::Cut> cut_;
  const Shape shape_;
};

}  // namespace farsolve::matrix
