#pragma once

#include <map>

#include "matrix/patches/chain.hpp"
#include "matrix/patches/patch_reader.hpp"

namespace farsolve::matrix {

// What some rows of a patched matrix have from its patches.
struct ChangedEntries {
  // Of each row, its entries in Changes::cols(). They mean nothing for a row that is among the whole ones.
  Buffer in_cols;
  std::vector<Index> whole_rows;  // that a patch names, ascending
  Buffer of_whole_rows;           // all their entries
};

// The latest patches of a matrix, flattened: each entry comes straight from the last patch that has it. Calls
// wait in a fiber, and throw Failure.
class Changes {
 public:
  // Since the matrix of that depth.
  Changes(PatchReader& reader, const pb::StoredMatrix& matrix, Index n, const pb::PatchHolders& holders,
          Index depth = 0);

  // Those that the patches name, ascending.
  const std::vector<Index>& rows() const { return rows_; }
  const std::vector<Index>& cols() const { return cols_; }
  // The same, as if the matrix had only these columns, which ascend. It shares nothing with this.
  Changes within(std::vector<Index> columns) const;
  // Where a whole row has its entry in that column.
  Index place_of(Index column) const;
  // The rows ascend.
  ChangedEntries fetch(std::span<const Index> rows) const;

 private:
  struct Layer {
    PatchParts parts;
    std::string bucket;
    PatchPlaces holders;
    std::vector<Digest> digests = {};
    std::vector<Index> own_cols = {};  // of its C, those that survive
    std::vector<Index> places = {};    // of those, in cols()
  };
  struct Origin {
    Index layer, place;
  };
  // Some rows of a part of a patch.
  struct Errand {
    std::map<Index, Index> rows;  // of R or C, and for which of the result's
  };
  using Errands = std::map<std::pair<Index, Index>, Errand>;  // by layer and part

  Index row_length() const { return within_.empty() ? n_ : std::ssize(within_); }
  void flatten(std::span<const pb::PatchListing> listings);
  std::vector<Member> holders_of(const Layer& layer, Index block) const;
  void run(const Layer& layer, Index part, const Errand& errand, const ChangedEntries& entries) const;
  void cross(std::span<const Index> rows, const ChangedEntries& entries) const;

  PatchReader& reader_;
  const Index n_, numbers_;                // in an entry
  std::map<std::string, Member> workers_;  // the live ones among the holders
  std::vector<Layer> layers_;
  std::vector<Index> rows_, cols_;
  std::vector<Index> within_;  // empty for all columns
  std::map<Index, Origin> row_origins_;
};

}  // namespace farsolve::matrix
