#pragma once

#include "job/protocol/wire.hpp"
#include "lu/holders.hpp"
#include "lu/low_rank/team.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

// The low-rank method on a cluster. run.cpp is its coordinator's side, and session.cpp a worker's.
namespace farsolve::job::low_rank {

// As a poll's `factor_below`, it holds back compressing and the skeleton rounds too.
inline constexpr Index kHoldEarlyWork = -1;

using namespace numeric::low_rank;
using namespace lu::low_rank;
using lu::Holders;

// Decoding throws Failure.
Buffer encode_analysis(const Analysis& analysis);
Analysis decode_analysis(Index n, const Buffer& bytes);

// An analysis's origin is only of its tiling, which one with other scales may share. Its name is of all its
// bytes. Zero is the name that an earlier release gives, which may stand for any.
using AnalysisName = std::uint64_t;
AnalysisName name_of_analysis(const Buffer& encoded);
AnalysisName name_of_analysis(const pb::Blob& saved);
inline bool may_be_same(AnalysisName one, AnalysisName other) {
  return one == other || one == 0 || other == 0;
}

void encode_holders(const Holders& holders, google::protobuf::RepeatedPtrField<wire::Holders>& encoded);
Holders decode_holders(const google::protobuf::RepeatedPtrField<wire::Holders>& encoded, Index workers);

wire::StartTeam encode_team(const Team& team);
Team decode_team(const wire::StartTeam& message, Index columns, Index workers);

// The side of a RankMap.
inline Index cells_for(Index blocks) { return std::min<Index>(blocks, 32); }
wire::PanelReport report_of(const Tiling& tiling, const Panel& panel);
inline PanelId id_of(const wire::PanelReport& report) {
  return {report.step(), report.digest(), report.previous()};
}

inline Accuracy accuracy_of(const pb::Attempt& attempt) {
  return {.tolerance = attempt.tolerance(),
          .bits = attempt.bits(),
          .samples = attempt.samples(),
          .fine_tolerance = attempt.fine_tolerance()};
}

// The positions that a slab's sweeps need.
struct Positions {
  Index first;
  Index end;
};
Positions positions_for(const Tiling& tiling, const Slab& slab, const wire::SweepSlab& request);

}  // namespace farsolve::job::low_rank
