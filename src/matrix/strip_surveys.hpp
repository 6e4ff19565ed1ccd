#pragma once

#include <list>
#include <map>

#include "matrix/rows.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "numeric/low_rank/ordering/envelope.hpp"
#include "store/store.hpp"

namespace farsolve::matrix {

// What the ordering needs of a strip, in under a hundredth of its raw bytes. It is the same in any coding.
struct StripSurvey {
  Digest content;  // of the strip
  numeric::RowMagnitudes magnitudes;
  Buffer scales = {};  // its numeric::Equilibrations, encoded
  numeric::low_rank::Envelope envelope{};
};

// What the survey needs of a slab, from the decoding that checks it on its arrival.
class SlabSurvey {
 public:
  // Each of its tiles once, in their order. Their rows have no gaps.
  void add(codec::ConstTile tile);

 private:
  friend class StripSurveys;

  std::optional<numeric::RowMagnitudes> magnitudes_;
};

// A worker surveys each strip of an upload as soon as its disk has all the slabs, however they came. So a
// strip's home and its twin can both answer for it. It is only a cache, in memory.
class StripSurveys {
 public:
  // From now on, for the latest few buckets. The store must outlive this, and be the same in every call. This
  // and note() never wait.
  void watch(store::Store& store, const std::string& bucket, std::shared_ptr<const codec::Cut> cut);
  // A row's scale is known only with the last of its slabs, so a survey takes two decodings. This spares the
  // first one a slab that is about to be stored.
  void note(const store::BlockId& block, SlabSurvey slab);
  // Null unless it has been made.
  std::shared_ptr<const StripSurvey> known(const Shape& shape, const Part& strip);
  // Makes it if need be. The source must have a cut. Waits in a fiber, and throws Failure.
  std::shared_ptr<const StripSurvey> of(const Rows& rows, const Part& strip);

 private:
  struct Strip {
    std::shared_ptr<const StripSurvey> survey;
    std::map<Digest, SlabSurvey> slabs;  // by their contents, until it is made
    Semaphore turn_on_arrival{1}, turn{1};
    bool is_wanted = false;  // by a solve
    Signal wanted;
  };
  struct Matrix {
    Shape shape;
    std::shared_ptr<const codec::Cut> cut = {};  // if it is watched
    std::map<Index, Strip> strips = {};
    Bytes bytes = 0;
  };

  std::shared_ptr<Matrix> find(const std::string& bucket);
  std::shared_ptr<Matrix> find_or_begin(const Shape& shape);
  void on_slab(store::Store& store, const store::BlockId& block);
  void make_on_arrival(Matrix& matrix, const Rows& rows, const Part& strip);
  // Returns whether it had to be made.
  bool make(Matrix& matrix, const Rows& rows, const Part& strip);

  std::list<std::shared_ptr<Matrix>> matrices_;  // the latest first
  std::optional<Scope> surveying_;
  std::shared_ptr<void> listening_;
};

}  // namespace farsolve::matrix
