#include "solve/band_solver.hpp"

#include <map>
#include <numeric>
#include <set>

namespace farsolve::solve {
namespace {

using lu::Band;
using lu::Positions;
using lu::Triangle;
using numeric::Matrix;
using numeric::Op;

constexpr Index kPatchesInFlight = 8;

Positions all_of(const Band& band) {
  Positions positions(band.size());
  std::iota(positions.begin(), positions.end(), band.first);
  return positions;
}

template <class Field>
std::span<const std::int32_t> as_span(const Field& field) {
  return {field.data(), std::size_t(field.size())};
}

template <class T>
class BandSolverOf final : public BandSolver {
 public:
  BandSolverOf(Peers& peers, const Factors& factors, const wire::Prepare& plan)
      : peers_(peers),
        shard_(factors.shard),
        epoch_(plan.epoch()),
        plan_(shard_.layout, {plan.holders().data(), std::size_t(plan.holders_size())},
              plan.attempt().precision()) {}

  lu::Growth gather() override {
    lu::Growth growth;
    for (Index band = 0; band < std::ssize(plan_.bands); ++band) {
      if (plan_.owner(band) == peers_.self()) growth.include(gather(band));
    }
    return growth;
  }

  With<wire::Patches> patches(Index band) override {
    const lu::FactorIndex& rows = index();
    With<wire::Patches> reply;
    offload(Lane::compute, [&] {
      std::vector<Buffer> values;
      for (const auto& patch : lu::diagonal_patches<T>(rows, plan_.bands.at(band))) {
        auto& described = *reply.message.add_patches();
        described.set_column(patch.column);
        assign(described.mutable_rows(), patch.rows);
        values.push_back(patch.values.buffer());
      }
      reply.payload = concatenate(values);
    });
    return reply;
  }

  // op(L·U)⁻¹: first the triangle that is solved from the top, then the other.
  Buffer substitute(const wire::Substitute& request, const Buffer& own_bands) override {
    std::map<Index, Matrix<T>> vectors;
    Bytes offset = 0;
    for (const auto& [band, block] : blocks_) {
      const Bytes size = plan_.bands[band].size() * request.rhs_count() * Bytes(sizeof(T));
      vectors[band] = Matrix<T>(own_bands.slice(offset, size), plan_.bands[band].size(), request.rhs_count());
      offset += size;
    }
    sweep(request, request.adjoint() ? Triangle::upper : Triangle::lower, true, vectors);
    sweep(request, request.adjoint() ? Triangle::lower : Triangle::upper, false, vectors);
    std::vector<Buffer> solved;
    for (const auto& [band, vector] : vectors) solved.push_back(vector.buffer());
    return concatenate(solved);
  }

  Buffer contribute(const wire::Contribute& request, const Buffer& partial_sums) override {
    const Band& band = plan_.bands.at(request.band());
    const Index count = request.solve().rhs_count();
    const std::tuple key(request.solve().solve(), request.lower(), request.band());
    if (!meetings_.contains(key))
      (meetings_[key] = std::make_shared<Meeting>())->sums = Matrix<T>::zeros(band.size(), count);
    const auto meeting = meetings_[key];

    lu::add_to_rows<T>(meeting->sums, as_span(request.gives()),
                       Matrix<T>(partial_sums, request.gives_size(), count), band.first);
    if (++meeting->arrived == std::ssize(plan_.workers)) {
      meetings_.erase(key);
      offload(Lane::compute, [&] {
        blocks_.at(request.band())
            .solve(request.lower() ? Triangle::lower : Triangle::upper, op_of(request.solve()),
                   meeting->sums);
      });
      meeting->solved = true;
      meeting->signal.notify();
    }
    meeting->signal.wait([&] { return meeting->solved; });
    return lu::gather_rows<T>(meeting->sums, as_span(request.needs()), band.first).buffer();
  }

 private:
  // All workers' partial sums for one band of one sweep, which become its unknowns.
  struct Meeting {
    Matrix<T> sums;
    Index arrived = 0;
    bool solved = false;
    Signal signal;
  };

  static Op op_of(const wire::Substitute& request) { return request.adjoint() ? Op::adjoint : Op::plain; }

  const lu::FactorIndex& index() {
    const auto permit = indexing_.acquire();
    if (!index_) offload(Lane::compute, [this] { index_.emplace(shard_); });
    return *index_;
  }

  lu::Growth gather(Index band) {
    const Index size = plan_.bands[band].size();
    auto& block = blocks_
                      .try_emplace(band, shard_.layout, plan_.bands[band],
                                   Buffer::allocate(size * size * Bytes(sizeof(T))))
                      .first->second;
    wire::GetPatches request;
    request.set_epoch(epoch_);
    request.set_band(band);
    const Index workers = std::ssize(plan_.workers);
    for_each_index(workers, kPatchesInFlight, [&](Index i) {
      const auto reply =
          peers_.call<wire::Patches>(plan_.workers[(i + peers_.self()) % workers], request).value();
      offload(Lane::compute, [&] {
        Bytes offset = 0;
        for (const auto& patch : reply.message.patches()) {
          const Index width = shard_.layout.width(patch.column());
          const Bytes bytes = patch.rows_size() * width * Bytes(sizeof(T));
          block.add({patch.column(),
                     {patch.rows().begin(), patch.rows().end()},
                     Matrix<T>(reply.payload.slice(offset, bytes), patch.rows_size(), width)});
          offset += bytes;
        }
      });
    }).value();
    lu::Growth growth;
    offload(Lane::compute, [&] { growth = block.factor(); });
    return growth;
  }

  // A band's owner also adds the right-hand side, and keeps all the unknowns as the next one.
  void sweep(const wire::Substitute& solve, Triangle triangle, bool ascending,
             std::map<Index, Matrix<T>>& vectors) {
    lu::Sweep<T> sweep(index(), triangle, op_of(solve), solve.rhs_count());
    wire::Contribute request;
    *request.mutable_solve() = solve;
    request.set_lower(triangle == Triangle::lower);
    const Index bands = std::ssize(plan_.bands);
    for (Index turn = 0; turn < bands; ++turn) {
      const Index number = ascending ? turn : bands - 1 - turn;
      const Band& band = plan_.bands[number];
      const bool own = vectors.contains(number);
      const Positions gives = own ? all_of(band) : sweep.gives(band), needs = own ? gives : sweep.needs(band);
      Matrix<T> sums;
      offload(Lane::compute, [&] {
        sums = sweep.partial_sums(band, gives);
        if (own) lu::add_to_rows<T>(sums, gives, vectors.at(number), band.first);
      });

      request.set_band(number);
      assign(request.mutable_gives(), gives);
      assign(request.mutable_needs(), needs);
      const Buffer reply =
          peers_.call<wire::Done>(plan_.owner(number), request, sums.buffer()).value().payload;
      const Matrix<T> unknowns(reply, std::ssize(needs), solve.rhs_count());
      if (own) vectors[number] = unknowns;
      if (turn + 1 < bands) offload(Lane::compute, [&] { sweep.learn(band, needs, unknowns); });
    }
  }

  Peers& peers_;
  const lu::Shard& shard_;
  const Epoch epoch_;
  const BandPlan plan_;
  Semaphore indexing_{1};
  std::optional<lu::FactorIndex> index_;
  std::map<Index, lu::DiagonalBlock<T>> blocks_;
  std::map<std::tuple<Index, bool, Index>, std::shared_ptr<Meeting>> meetings_;
};

}  // namespace

BandPlan::BandPlan(const lu::Layout& layout, std::span<const WorkerId> holders, pb::Precision precision) {
  const std::set<WorkerId> distinct(holders.begin(), holders.end());
  workers.assign(distinct.begin(), distinct.end());
  bands = lu::cut_into_bands(layout, std::ssize(workers), scalar_bytes(precision));
}

std::unique_ptr<BandSolver> BandSolver::create(Peers& peers, const Factors& factors,
                                               const wire::Prepare& plan) {
  return with_scalar(factors.attempt.precision(), [&]<class T>(T) -> std::unique_ptr<BandSolver> {
    return std::make_unique<BandSolverOf<T>>(peers, factors, plan);
  });
}

}  // namespace farsolve::solve
