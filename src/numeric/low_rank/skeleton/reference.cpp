#include "numeric/low_rank/skeleton/reference.hpp"

#include <map>

#include "numeric/timed.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

std::vector<Index> groups_of_colour(const Level& level, Index colour) {
  std::vector<Index> groups;
  for (Index g = 0; g < level.groups(); ++g) {
    if (level.colours[g] == colour) groups.push_back(g);
  }
  return groups;
}

template <Scalar T>
class LevelRun {
 public:
  LevelRun(const Level& level, const TiledMatrix& matrix, const ForEach& for_each)
      : level_(level), matrix_(matrix), for_each_(for_each), outcomes_(level.groups()), done_{level} {
    done_.efforts.resize(level.groups());
  }

  std::pair<FinishedLevel, TiledMatrix> run(const Contacts& contacts) {
    for (Index colour = 0; colour < level_.options.colours; ++colour) {
      const std::vector<Index> groups = groups_of_colour(level_, colour);
      for_each_(std::ssize(groups), [&](Index k) { run_task(groups[k]); });
    }
    std::vector<Survivors> survivors;
    for (const std::optional<Outcome>& outcome : outcomes_)
      done_.factors.push_back(outcome->factors), survivors.push_back(outcome->factors.survivors());
    done_.merger = plan_merger(level_, contacts, survivors);
    TiledMatrix next = next_matrix();
    return {std::move(done_), std::move(next)};
  }

 private:
  void run_task(Index g) {
    Effort& effort = done_.efforts[g];
    const Surroundings<T> surroundings = timed(effort.survey_s, [&] {
      std::vector<Tile<T>> column;
      for (const PackedTiles& tile : matrix_[g]) column.push_back(tile.unpack<T>(0));
      return survey<T>(level_, g, row_of(g), column);
    });
    const std::vector<Piece> pieces = pieces_for(g, level_.earlier_neighbours(g));
    outcomes_[g] = timed(effort.eliminate_s, [&] { return eliminate<T>(level_, surroundings, pieces); });
    for (Index h = 0; h < level_.groups(); ++h) effort.tiles_in += h == g ? 0 : matrix_[g][h].bytes().size();
    for (const Piece& piece : pieces) effort.pieces_in += piece.bytes().size();
    for (const Piece& piece : outcomes_[g]->pieces) effort.pieces_out += piece.bytes().size();
  }

  TiledMatrix next_matrix() {
    const Merger& merger = done_.merger;
    std::vector<std::vector<PackedTiles>> rows(level_.groups()), strips(merger.blocks());
    for_each_(level_.groups(), [&](Index g) {
      std::vector<Index> senders = level_.neighbours[g];
      senders.insert(std::ranges::lower_bound(senders, g), g);
      rows[g] = timed(done_.efforts[g].remaining_s, [&] {
        return remaining_rows<T>(level_, merger, g, row_of(g), pieces_for(g, senders));
      });
      for (const PackedTiles& tile : rows[g]) done_.efforts[g].rows_out += tile.bytes().size();
    });
    done_.merge_s.resize(merger.blocks());
    for_each_(merger.blocks(), [&](Index i) {
      for (Index j = 0; j < merger.blocks(); ++j) {
        std::vector<PackedTiles> of_members;
        for (const Index g : merger.members[i]) of_members.push_back(rows[g][j]);
        strips[i].push_back(
            timed(done_.merge_s[i], [&] { return merged_tile<T>(level_, merger, i, j, of_members); }));
      }
    });
    TiledMatrix next(merger.blocks());
    for (const std::vector<PackedTiles>& strip : strips) {
      for (Index j = 0; j < merger.blocks(); ++j) next[j].push_back(strip[j]);
    }
    return next;
  }

  std::vector<Tile<T>> row_of(Index g) const {
    std::vector<Tile<T>> row;
    for (const std::vector<PackedTiles>& column : matrix_) row.push_back(column[g].unpack<T>(0));
    return row;
  }

  std::vector<Piece> pieces_for(Index g, const std::vector<Index>& senders) const {
    std::vector<Piece> pieces;
    for (const Index h : senders) pieces.push_back(*std::ranges::find(outcomes_[h]->pieces, g, &Piece::to));
    return pieces;
  }

  const Level& level_;
  const TiledMatrix& matrix_;
  const ForEach& for_each_;
  std::vector<std::optional<Outcome>> outcomes_;
  FinishedLevel done_;
};

template <Scalar T>
View<T> rows_of(const Level& level, Index group, View<T> y) {
  return y.row_range(level.starts[group], level.starts[group + 1]);
}

}  // namespace

template <Scalar T>
Matrix<T> FinishedLevel::forward(Op op, View<T> y, const ForEach& for_each) const {
  std::vector<std::map<Index, std::pair<const Part*, Matrix<T>>>> inboxes(level.groups());  // by sender
  const auto receive = [&](Index g) {
    for (const auto& [sender, change] : std::exchange(inboxes[g], {}))
      add_to_rows<T>(rows_of(level, g, y), change.first->rows, change.second);
  };
  for (Index colour = 0; colour < level.options.colours; ++colour) {
    const std::vector<Index> groups = groups_of_colour(level, colour);
    std::vector<std::vector<Matrix<T>>> changes(level.groups());
    for_each(std::ssize(groups), [&](Index k) {
      const Index g = groups[k];
      receive(g);
      changes[g] = factors[g].forward<T>(op, rows_of(level, g, y));
    });
    for (const Index g : groups) {
      for (Index i = 0; const Part& part : factors[g].halo())
        inboxes[part.group][g] = {&part, changes[g][i++]};
    }
  }
  for_each(level.groups(), receive);
  return merger.ascend<T>(level, y);
}

template <Scalar T>
void FinishedLevel::backward(Op op, In<T> solved, View<T> y, const ForEach& for_each) const {
  merger.descend<T>(level, solved, y);
  for (Index colour = level.options.colours - 1; colour >= 0; --colour) {
    const std::vector<Index> groups = groups_of_colour(level, colour);
    for_each(std::ssize(groups), [&](Index k) {
      const Index g = groups[k];
      std::vector<Matrix<T>> of_halo;
      for (const Part& part : factors[g].halo())
        of_halo.push_back(gather_rows<T>(rows_of(level, part.group, y), part.rows));
      factors[g].backward<T>(op, rows_of(level, g, y), of_halo);
    });
  }
}

template <Scalar T>
std::vector<FinishedLevel> run_rounds(const Options& options, const Tiling& tiling, TiledMatrix& matrix,
                                      const ForEach& for_each) {
  Contacts contacts(tiling.blocks());
  for (Index g = 0; g < tiling.blocks(); ++g) {
    std::vector<Index> ranks;
    for (const std::vector<PackedTiles>& column : matrix) ranks.push_back(column[g].shape(0).rank);
    contacts.add_strip(g, ranks);
  }
  std::vector<FinishedLevel> levels;
  for (std::optional level = plan_level(options, 0, tiling.starts, contacts); level;) {
    auto [done, next] = LevelRun<T>(*level, matrix, for_each).run(contacts);
    matrix = std::move(next);
    contacts = contacts.merged(done.merger.members);
    level = next_level(done.level, done.merger, contacts);
    levels.push_back(std::move(done));
  }
  return levels;
}

#define INSTANTIATE(T)                                                                           \
  template Matrix<T> FinishedLevel::forward<T>(Op, View<T>, const ForEach&) const;               \
  template void FinishedLevel::backward<T>(Op, In<T>, View<T>, const ForEach&) const;            \
  template std::vector<FinishedLevel> run_rounds<T>(const Options&, const Tiling&, TiledMatrix&, \
                                                    const ForEach&);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
