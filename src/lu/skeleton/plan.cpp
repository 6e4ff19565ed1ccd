#include "lu/skeleton/plan.hpp"

#include "core/digest.hpp"

namespace farsolve::lu::skeleton {

using numeric::low_rank::join_buffers;
using numeric::low_rank::split_buffers;

Plan::Plan(PanelDigest origin, std::vector<Index> starts)
    : origin_(origin), first_starts_(std::move(starts)) {}

Buffer Plan::link_of(const Buffer& merger, std::span<const Seal> seals, const Buffer& level) const {
  return join_buffers(
      std::array{bytes_of<PanelDigest>(std::array{digest()}), merger, bytes_of(seals), level});
}

Buffer Plan::opening(const Level& first) const { return link_of({}, {}, first.encode()); }

Buffer Plan::closing(const Merger& merger, std::span<const Seal> seals,
                     const std::optional<Level>& next) const {
  return link_of(merger.encode(), seals, next ? next->encode() : Buffer());
}

void Plan::add(const Buffer& link) {
  const std::vector<Buffer> pieces = split_buffers(link, 4);
  validate(!root_ && values_in<PanelDigest>(pieces[0], 1)[0] == digest(), "a link follows on the last");
  std::optional<Merger> merger;
  if (!levels_.empty()) merger = Merger::decode(levels_.back(), pieces[1]);
  const auto seals = values_in<Seal>(pieces[2], merger ? levels_.back().groups() : 0);
  validate(std::ranges::all_of(seals, [](const Seal& seal) { return is_below(seal.size, kGiB); }),
           "a group's factors have a size");
  if (merger && pieces[3].empty()) {
    root_ = std::make_shared<const Tiling>(merger->tiling());
  } else {
    Level next = Level::decode(pieces[3]);
    validate(next.number == levels() && next.starts == (merger ? merger->tiling().starts : first_starts_),
             "a level is of the matrix that the last has left");
    first_numbers_.push_back(groups() + next.groups());
    levels_.push_back(std::move(next));
  }
  if (merger) mergers_.push_back(std::move(*merger));
  seals_.insert(seals_.end(), seals.begin(), seals.end());
  links_.push_back(link);
  digests_.push_back(checksum(link.view()));
}

Plan Plan::cut_to(std::span<const PanelDigest> digests) const {
  const Index common = std::ranges::mismatch(digests_, digests).in1 - digests_.begin();
  if (common == std::ssize(links_)) return *this;
  Plan plan(origin_, first_starts_);
  for (const Buffer& link : std::span(links_).first(common)) plan.add(link);
  return plan;
}

Index Plan::blocks(Index level) const {
  return level == 0 ? std::ssize(first_starts_) - 1 : merger(level - 1).blocks();
}

GroupId Plan::group_at(Index number) const {
  validate(is_below(number, groups()), "a group is in one of the levels");
  const Index level = std::ranges::upper_bound(first_numbers_, number) - first_numbers_.begin() - 1;
  return {level, number - first_numbers_[level]};
}

Bytes Plan::factor_bytes() const {
  Bytes size = 0;
  for (const Seal& seal : seals_) size += seal.size;
  return size;
}

std::vector<std::vector<Index>> Plan::rounds_of(Index number) const {
  const std::vector<Index>& colours = level(number).colours;
  std::vector<std::vector<Index>> rounds(std::ranges::max(colours) + 1);
  for (Index group = 0; group < std::ssize(colours); ++group) rounds[colours[group]].push_back(group);
  std::erase_if(rounds, [](const std::vector<Index>& groups) { return groups.empty(); });
  return rounds;
}

Index Plan::rounds_before(Index level) const {
  return level == 0 ? 0 : rounds_before(level - 1) + std::ssize(rounds_of(level - 1));
}

}  // namespace farsolve::lu::skeleton
