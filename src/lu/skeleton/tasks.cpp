#include "lu/skeleton/tasks.hpp"

#include <numeric>

#include "core/digest.hpp"
#include "numeric/low_rank/skeleton/task.hpp"

namespace farsolve::lu::skeleton {
namespace {

namespace numerics = numeric::low_rank::skeleton;
using numeric::low_rank::PackedTiles;
using numeric::low_rank::Tile;
using numerics::Piece;

// A gathered piece is two items: its sender's digest, and itself.
constexpr Index kItemsPerPiece = 2;

auto with_scalar(Dtype dtype, const Level& level, const auto& body) {
  using numeric::low_rank::with_rough_scalar;
  return dtype == pb::COMPLEX128 ? with_rough_scalar<numeric::Complex>(level.options.tiles, body)
                                 : with_rough_scalar<double>(level.options.tiles, body);
}

std::vector<Index> all_of(Index count) {
  std::vector<Index> items(count);
  std::iota(items.begin(), items.end(), 0);
  return items;
}

Index item_of_piece(const Level& level, Index from, Index to) {
  const std::vector<Index>& neighbours = level.neighbours[from];
  return kFirstPiece + (std::ranges::lower_bound(neighbours, to) - neighbours.begin()) + (to > from);
}

PanelDigest digest_of(PanelDigest content, std::span<const PanelDigest> built_on) {
  return checksum(bytes_of(built_on).view(), content);
}

template <numeric::Scalar T>
std::vector<Tile<T>> unpacked(const Results& items) {
  std::vector<Tile<T>> tiles;
  for (const Buffer& item : items) {
    const PackedTiles packed(item);
    validate(packed.size() == 1, "a strip has one tile for each column");
    tiles.push_back(packed.unpack<T>(0));
  }
  return tiles;
}

void add_pieces(const Level& level, const Results& gathered, std::vector<Piece>& pieces) {
  for (Index i = 0; i < std::ssize(gathered); i += kItemsPerPiece)
    pieces.emplace_back(level, gathered[i + 1]);
}

Results results_of(const numerics::Outcome& outcome, const Results& earlier_pieces) {
  Results results(kFirstPiece);
  results[kFactors] = outcome.factors.bytes();
  for (const Piece& piece : outcome.pieces) results.push_back(piece.bytes());
  PanelDigest content = 0;
  for (const Buffer& item : results) content = checksum(item.view(), content);
  std::vector<PanelDigest> built_on;
  for (Index i = 0; i < std::ssize(earlier_pieces); i += kItemsPerPiece)
    built_on.push_back(digest_in(earlier_pieces[i]));
  results[kDigest] = bytes_of<PanelDigest>(std::array{digest_of(content, built_on)});
  results[kReport] = numeric::low_rank::join_buffers(
      std::array{bytes_of<Seal>(std::array{Seal{content, results[kFactors].size()}}),
                 outcome.factors.survivors().encode()});
  return results;
}

}  // namespace

std::vector<Need> needs_of(const Plan& plan, TaskId task) {
  std::vector<Need> needs;
  if (task.kind == Kind::strip) {
    for (const Index member : plan.merger(task.level - 1).members[task.group])
      needs.push_back({{Kind::remainder, task.level - 1, member}, all_of(plan.blocks(task.level))});
  } else if (task.kind == Kind::row) {
    needs.push_back({task.as(Kind::strip), all_of(plan.blocks(task.level))});
  } else if (task.kind == Kind::column) {
    for (const Index strip : all_of(plan.blocks(task.level)))
      needs.push_back({{Kind::strip, task.level, strip}, {task.group}});
  } else {
    require(task.kind == Kind::earlier_pieces || task.kind == Kind::later_pieces, "the task gathers");
    const Level& level = plan.level(task.level);
    for (const Index sender : task.kind == Kind::earlier_pieces ? level.earlier_neighbours(task.group)
                                                                : level.later_neighbours(task.group))
      needs.push_back(
          {{Kind::elimination, task.level, sender}, {kDigest, item_of_piece(level, sender, task.group)}});
  }
  return needs;
}

Index links_for(TaskId task) { return task.level + (task.kind == Kind::remainder ? 2 : 1); }

std::pair<Index, Index> urgency_of(const Plan& plan, TaskId task) {
  if (task.kind == Kind::elimination) return {task.level, plan.level(task.level).colours[task.group]};
  return {task.level, task.kind == Kind::strip ? -1 : kLargestNumber};
}

PanelDigest digest_in(const Buffer& item) { return values_in<PanelDigest>(item, 1)[0]; }

Report Report::decode(const Level& level, Index group, const Results& items) {
  const std::vector<Buffer> pieces = numeric::low_rank::split_buffers(items.at(kReport), 2);
  const Seal alone = values_in<Seal>(pieces[0], 1)[0];
  Report report{
      numerics::Survivors::decode(level, pieces[1]), {digest_in(items[kDigest]), alone.size}, alone.digest};
  validate(report.survivors.group == group, "a report is of the group that was asked for");
  return report;
}

bool are_of_one_history(const Level& level, std::span<const Report> reports) {
  return std::ranges::all_of(reports, [&](const Report& report) {
    std::vector<PanelDigest> built_on;
    for (const Index sender : level.earlier_neighbours(report.survivors.group))
      built_on.push_back(reports[sender].seal.digest);
    return digest_of(report.content, built_on) == report.seal.digest;
  });
}

bool are_sealed(const Plan& plan, TaskId gathering, const Results& pieces) {
  Index item = 0;
  return std::ranges::all_of(needs_of(plan, gathering), [&](const Need& need) {
    return digest_in(pieces.at(std::exchange(item, item + kItemsPerPiece))) ==
           plan.seals().at(plan.number_of({need.task.level, need.task.group})).digest;
  });
}

Eliminate survey(Dtype dtype, const Level& level, Index group, const Results& row, const Results& column) {
  return with_scalar(dtype, level, [&]<class T>(T) -> Eliminate {
    return [&level, surroundings = numerics::survey<T>(level, group, unpacked<T>(row), unpacked<T>(column))](
               const Results& earlier_pieces) {
      std::vector<Piece> pieces;
      add_pieces(level, earlier_pieces, pieces);
      return results_of(numerics::eliminate<T>(level, surroundings, pieces), earlier_pieces);
    };
  });
}

Results remainder(Dtype dtype, const Level& level, const Merger& merger, Index group, const Results& row,
                  const Results& earlier_pieces, const Results& own, const Results& later_pieces) {
  std::vector<Piece> pieces{Piece(level, own.at(item_of_piece(level, group, group)))};
  add_pieces(level, earlier_pieces, pieces);
  add_pieces(level, later_pieces, pieces);
  std::ranges::sort(pieces, {}, &Piece::from);
  Results results;
  with_scalar(dtype, level, [&]<class T>(T) {
    for (const PackedTiles& tile :
         numerics::remaining_rows<T>(level, merger, group, unpacked<T>(row), pieces))
      results.push_back(tile.bytes());
  });
  return results;
}

Buffer merged_tile(Dtype dtype, const Level& level, const Merger& merger, Index i, Index j,
                   std::span<const Results> remainders) {
  std::vector<PackedTiles> rows;
  for (const Results& of_member : remainders) rows.emplace_back(of_member.at(j));
  return with_scalar(dtype, level,
                     [&]<class T>(T) { return numerics::merged_tile<T>(level, merger, i, j, rows).bytes(); });
}

bool HeldRounds::has(const Need& need) const {
  const auto entry = results.find(need.task);
  return entry != results.end() && all_below(need.items, std::ssize(entry->second));
}

bool HeldRounds::fits(TaskId task, const Results& items) const {
  return task.kind != Kind::elimination || !plan.is_closed(task.level) ||
         digest_in(items.at(kDigest)) == plan.seals()[plan.number_of({task.level, task.group})].digest;
}

void HeldRounds::keep_to(std::span<const PanelDigest> digests) {
  plan = plan.cut_to(digests);
  std::erase_if(results, [this](const auto& entry) {
    const auto& [task, items] = entry;
    return task.kind > Kind::remainder || links_for(task) > std::ssize(plan.links()) || !fits(task, items);
  });
}

void HeldRounds::keep_only_factors() {
  std::erase_if(results, [](const auto& entry) { return entry.first.kind != Kind::elimination; });
  for (auto& [task, items] : results) items.resize(kFirstPiece);
}

Bytes HeldRounds::size() const {
  Bytes size = 0;
  for (const auto& [task, items] : results) {
    for (const Buffer& item : items) size += item.size();
  }
  return size;
}

}  // namespace farsolve::lu::skeleton
