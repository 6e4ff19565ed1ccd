#pragma once

#include <map>

#include "core/runtime/kept_items.hpp"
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
// strip's home and its twin can both answer for it. It is only a cache, in memory: what finds no room
// is made when a solve asks for it.
class StripSurveys {
 public:
  explicit StripSurveys(MemoryLedger* ledger = nullptr) : ledger_(ledger) {}

  // From now on. The store must outlive this, and be the same in every call. This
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
  static constexpr Index kAtOnceOnArrival = 8;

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
  };

  std::shared_ptr<Matrix> find(const std::string& bucket);
  std::shared_ptr<Matrix> find_or_begin(const Shape& shape);
  void on_slab(store::Store& store, const store::BlockId& block);
  void make_on_arrival(Strip& strip, const Rows& rows, const Part& part);
  // Null if there is no room to keep its survey.
  Strip* room_for(Matrix& matrix, Index strip);
  static std::shared_ptr<const StripSurvey> make(Strip& strip, const Rows& rows, const Part& part);

  MemoryLedger* const ledger_;
  KeptItems matrices_;  // by bucket
  Semaphore on_arrival_{kAtOnceOnArrival};
  std::optional<Scope> surveying_;
  std::shared_ptr<void> listening_;
};

}  // namespace farsolve::matrix
