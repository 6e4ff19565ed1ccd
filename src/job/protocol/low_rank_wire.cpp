#include "job/protocol/low_rank_wire.hpp"

#include "numeric/low_rank/substitution.hpp"
#include "store/store.hpp"

namespace farsolve::job::low_rank {

Buffer encode_analysis(const Analysis& analysis) {
  return join_buffers(
      std::array{encode(analysis.scaling), encode(analysis.balancing), analysis.encode_order()});
}

Analysis decode_analysis(Index n, const Buffer& bytes) {
  const std::vector<Buffer> pieces = split_buffers(bytes, 3);
  Analysis analysis{decode_scaling(pieces[0].view(), n), decode_scaling(pieces[1].view(), n)};
  analysis.decode_order(n, pieces[2]);
  return analysis;
}

AnalysisName name_of_analysis(const pb::Blob& saved) {
  return checksum(fmt::to_string(fmt::join(saved.digests(), ""))) | 1;
}

AnalysisName name_of_analysis(const Buffer& encoded) {
  pb::Blob as_if_saved;
  for (Bytes first = 0; first < encoded.size(); first += store::kBlobBlockSize)
    as_if_saved.add_digests(sha256(encoded.view().substr(first, store::kBlobBlockSize)));
  return name_of_analysis(as_if_saved);
}

void encode_holders(const Holders& holders, google::protobuf::RepeatedPtrField<wire::Holders>& encoded) {
  for (const std::vector<lu::WorkerId>& workers : holders) assign(encoded.Add()->mutable_workers(), workers);
}

Holders decode_holders(const google::protobuf::RepeatedPtrField<wire::Holders>& encoded, Index workers) {
  Holders holders;
  for (const wire::Holders& some : encoded) {
    validate(all_below(some.workers(), workers), "holders are in the worker group");
    holders.emplace_back(some.workers().begin(), some.workers().end());
  }
  return holders;
}

wire::StartTeam encode_team(const Team& team) {
  wire::StartTeam message;
  encode_holders(team.holders, *message.mutable_holders());
  message.set_finished(team.finished);
  for (const Slab& slab : team.slabs) {
    wire::StartTeam::Slab& encoded = *message.add_slabs();
    encoded.set_first(slab.first);
    encoded.set_end(slab.end);
    assign(encoded.mutable_holders(), slab.holders);
    assign(encoded.mutable_deputies(), slab.deputies);
  }
  encode_holders(team.shelves, *message.mutable_shelves());
  return message;
}

Team decode_team(const wire::StartTeam& message, Index columns, Index workers) {
  validate(message.holders_size() == columns && is_below(message.finished(), columns + 1),
           "a team has every column");
  Team team{{}, message.finished(), {}, decode_holders(message.shelves(), workers)};
  for (const auto& holders : message.holders()) {
    const bool finished = std::ssize(team.holders) < team.finished;
    validate(all_between(holders.workers(), finished ? 0 : kNobody, workers) &&
                 (finished || holders.workers_size() == message.holders(columns - 1).workers_size()),
             "a column has a holder in the worker group, or none, for each replica");
    team.holders.emplace_back(holders.workers().begin(), holders.workers().end());
  }
  Index end = 0;
  for (const auto& slab : message.slabs()) {
    validate(slab.first() == std::exchange(end, slab.end()) && slab.first() < end &&
                 all_below(slab.holders(), workers) && all_below(slab.deputies(), workers),
             "slabs follow one another, and lie in the worker group");
    team.slabs.push_back({slab.first(),
                          slab.end(),
                          {slab.holders().begin(), slab.holders().end()},
                          {slab.deputies().begin(), slab.deputies().end()}});
  }
  validate(end == columns, "slabs cover the columns");
  return team;
}

wire::PanelReport report_of(const Tiling& tiling, const Panel& panel) {
  const Pivots& pivots = panel.lower.pivots();
  wire::PanelReport report;
  report.set_step(pivots.step);
  report.set_digest(panel.lower.digest());
  report.set_previous(pivots.previous_digest);
  report.set_size(panel.size());
  *report.mutable_growth() = encode(lu::Growth{pivots.max_u, pivots.max_multiplier, pivots.zero_pivot});
  report.set_usual_pivot(pivots.usual_pivot);
  const Index dense = tiling.width(pivots.step) * (tiling.n() - tiling.starts[pivots.step + 1]);
  if (dense > 0) report.set_density(double(panel.lower.tiles().entries()) / double(dense));
  const auto rank_of = [&](Index i) {
    if (i == pivots.step) return tiling.width(i);
    return i < pivots.step ? panel.upper.shape(i).rank : panel.lower.tiles().shape(i - pivots.step).rank;
  };
  const Index blocks = tiling.blocks(), cells = cells_for(blocks);
  for (Index cell = 0; cell < cells; ++cell) {
    const Index first = ceil_div(cell * blocks, cells), end = ceil_div((cell + 1) * blocks, cells);
    Index sum = 0;
    for (Index i = first; i < end; ++i) sum += rank_of(i);
    report.add_ranks(std::uint32_t(ceil_div(sum, end - first)));
  }
  return report;
}

Positions positions_for(const Tiling& tiling, const Slab& slab, const wire::SweepSlab& request) {
  if (request.forward() && request.backward()) return {0, tiling.n()};
  const bool lower = uses_lower(request.adjoint() ? numeric::Op::adjoint : numeric::Op::plain,
                                request.forward() ? Sweep::forward : Sweep::backward);
  return lower ? Positions{tiling.starts[slab.first], tiling.n()} : Positions{0, tiling.starts[slab.end]};
}

}  // namespace farsolve::job::low_rank
