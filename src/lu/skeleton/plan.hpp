#pragma once

#include <deque>
#include <memory>

#include "numeric/low_rank/panel.hpp"
#include "numeric/low_rank/skeleton/merger.hpp"

// Skeleton rounds on many workers, without any I/O. numeric/low_rank/skeleton has the algorithm.
namespace farsolve::lu::skeleton {

using numeric::low_rank::PanelDigest;
using numeric::low_rank::Tiling;
using numeric::low_rank::skeleton::Level;
using numeric::low_rank::skeleton::Merger;

// What is recorded of a group's elimination.
struct Seal {
  PanelDigest digest = 0;  // of its results, and of the digests of the eliminations that it built on
  Bytes size = 0;          // of its factors
};

struct GroupId {
  Index level = 0;
  Index group = 0;
};

// All that has been decided in an attempt's rounds, as a chain of *links*. The first plans level 0. Each
// later one closes a level, with its merger and its seals, and plans the next level or leaves the root.
//
// A link holds the digest of the one before, and the first that of the analysis. The last digest is the
// origin of the root's history. So one digest names every pivot of the attempt up to there.
class Plan {
 public:
  // `starts` are those of the analysis' tiling.
  Plan(PanelDigest origin, std::vector<Index> starts);

  // The next link, which is yet to be added.
  Buffer opening(const Level& first) const;
  Buffer closing(const Merger& merger, std::span<const Seal> seals, const std::optional<Level>& next) const;
  // Throws Failure unless it follows on the last. References to earlier levels stay valid.
  void add(const Buffer& link);
  // With those of its links that begin the given chain.
  Plan cut_to(std::span<const PanelDigest> digests) const;

  const std::vector<Buffer>& links() const { return links_; }
  const std::vector<PanelDigest>& digests() const { return digests_; }
  PanelDigest digest() const { return digests_.empty() ? origin_ : digests_.back(); }

  Index levels() const { return std::ssize(levels_); }
  const Level& level(Index number) const { return levels_.at(number); }
  bool is_closed(Index level) const { return level < std::ssize(mergers_); }
  const Merger& merger(Index level) const { return mergers_.at(level); }
  // Null until the last level is closed.
  const std::shared_ptr<const Tiling>& root() const { return root_; }
  // Of a level's matrix. The root counts as the level after the last.
  Index blocks(Index level) const;

  // Groups are numbered through the levels.
  Index groups() const { return first_numbers_.back(); }
  Index number_of(GroupId id) const { return first_numbers_.at(id.level) + id.group; }
  GroupId group_at(Index number) const;
  // Of the groups of closed levels.
  const std::vector<Seal>& seals() const { return seals_; }
  Bytes factor_bytes() const;

  // The groups of each round, by their place in the level.
  std::vector<std::vector<Index>> rounds_of(Index level) const;
  // In the levels before this one.
  Index rounds_before(Index level) const;

 private:
  Buffer link_of(const Buffer& merger, std::span<const Seal> seals, const Buffer& level) const;

  PanelDigest origin_;
  std::vector<Index> first_starts_;
  std::vector<Buffer> links_;
  std::vector<PanelDigest> digests_;
  std::deque<Level> levels_;
  std::deque<Merger> mergers_;
  std::vector<Index> first_numbers_{0};
  std::vector<Seal> seals_;
  std::shared_ptr<const Tiling> root_;
};

// Plain numbers as bytes, and back. The second throws Failure unless there are `count`.
template <class T>
Buffer bytes_of(std::span<const T> values) {
  return Buffer::copy_of({reinterpret_cast<const char*>(values.data()), values.size_bytes()});
}
template <class T>
std::vector<T> values_in(const Buffer& bytes, Index count) {
  validate(bytes.size() == count * Bytes(sizeof(T)), "a list of numbers is whole");
  std::vector<T> values(count);
  std::copy_n(bytes.data(), bytes.size(), reinterpret_cast<std::byte*>(values.data()));
  return values;
}

}  // namespace farsolve::lu::skeleton
