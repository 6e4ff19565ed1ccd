#include "job/worker/dense/band_solver.hpp"

#include <map>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "lu/dense/triangular/substitution.hpp"

namespace farsolve::job {
namespace {

using lu::Positions;
using lu::Slab;
using lu::Triangle;
using numeric::Matrix;
using numeric::Op;

constexpr Bytes kPatchBytesInFlight = 24 * kMiB;
constexpr Index kLeastPatchesInFlight = 3;
constexpr Index kMostPatchesInFlight = 256;
constexpr Index kMostUnknowns = Index(1) << 28;  // more than a message can carry

template <class Field>
std::span<const std::int32_t> as_span(const Field& field) {
  return {field.data(), std::size_t(field.size())};
}

Op op_of(const wire::Substitute& request) { return request.adjoint() ? Op::adjoint : Op::plain; }

// One triangle of one solve, with the slabs in the order in which it takes them.
struct SweepOrder {
  SweepOrder(const lu::BandPlan& plan, const wire::Substitute& request, Triangle of)
      : solve(request), triangle(of), op(op_of(request)) {
    for (Index turn = 0, count = std::ssize(plan.slabs); turn < count; ++turn) {
      const Index slab = is_first() ? turn : count - 1 - turn;
      if (!plan.slabs[slab].serves(triangle)) continue;
      if (bands.empty() || plan.slabs[bands.back()[0]].band != plan.slabs[slab].band) bands.emplace_back();
      bands.back().push_back(slab);
    }
  }

  // Of the solve's two. It goes from left to right, and the second comes back.
  bool is_first() const { return triangle == lu::first_triangle(op); }

  struct Place {
    bool in_first_band;
    std::span<const Index> earlier, later;  // slabs of the same band
  };
  Place place_of(Index slab) const {
    auto band = bands.begin();
    while (std::ranges::count(*band, slab) == 0) ++band;
    const auto at = std::ranges::find(*band, slab);
    return {band == bands.begin(), {band->begin(), at}, {at + 1, band->end()}};
  }

  const wire::Substitute& solve;
  Triangle triangle;
  Op op;
  std::vector<std::vector<Index>> bands;
};

template <class T>
class BandSolverOf final : public BandSolver {
 public:
  BandSolverOf(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan)
      : services_(services),
        peers_(peers),
        factors_(factors),
        layout_(factors.shard.layout),
        epoch_(plan.epoch()),
        placement_(decode_placement(plan)),
        plan_(layout_, placement_, sizeof(T), sizeof(numeric::EntryOf<T>)) {
    // The worker's number may have passed to another since.
    std::erase_if(factors.slabs, [this](const auto& kept) {
      return kept.first.owner != peers_.self() || std::ranges::count(plan_.slabs, kept.first) == 0;
    });
  }

  Bytes memory_needed() const override { return own_bytes_before(std::ssize(plan_.slabs)); }

  lu::Growth gather(Index number) override {
    const Slab& slab = own_slab(number);
    const bool kept = factors_.slabs.contains(slab);
    const Buffer memory = kept ? factors_.slabs.at(slab)
                               : allocate_slab(factors_, slab.elements() * Bytes(sizeof(T)),
                                               own_bytes_before(number), services_);
    lu::GatheredSlab<T> gathered(layout_, slab, memory);
    lu::Growth growth;
    if (kept) {
      probe("solve.reused_slab");
      for (Index step = slab.columns.first_step; step < slab.columns.end_step; ++step)
        offload(Lane::compute, [&] { growth.include(finish(gathered, step)); });
    } else {
      growth = fetch_patches(number, gathered);
    }
    factors_.slabs[slab] = memory;
    slabs_.emplace(number, std::move(gathered));
    gathered_.notify();
    return growth;
  }

  bool has_patch(const wire::GetPatch& request) const override {
    validate(is_below(request.slab(), std::ssize(plan_.slabs)) &&
                 factors_.shard.tiles.contains(layout_.tile(request.tile())),
             "a patch is of one of this worker's tiles");
    const lu::Tile& tile = factors_.shard.tiles.at(layout_.tile(request.tile()));
    return tile.finished() && !tile.busy &&
           factors_.shard.log.steps() >= plan_.slabs.at(request.slab()).rows().end_step;
  }

  With<wire::Patch> patch(const wire::GetPatch& request) override {
    // The engine may extend the shard's log while the thread reads it.
    const lu::TileId id = layout_.tile(request.tile());
    lu::Shard copy(layout_);
    copy.log = factors_.shard.log;
    copy.tiles[id] = factors_.shard.tiles.at(id);
    With<wire::Patch> reply;
    offload(Lane::compute, [&] {
      const auto patch = lu::patch_of<T>(copy, id, plan_.slabs.at(request.slab()).rows());
      assign(reply.message.mutable_rows(), patch.rows);
      reply.payload = patch.values.buffer();
    });
    return reply;
  }

  // op(L·U)⁻¹. The worker's tiles and each of its slabs take part by themselves, as their inputs come.
  void substitute(const wire::Substitute& request, const Buffer& own_slabs) override {
    check(request);
    validate(factors_.complete(), "a solve follows the factorisation");
    const SweepOrder first(plan_, request, lu::first_triangle(op_of(request))),
        second(plan_, request, lu::second_triangle(op_of(request)));
    std::vector<std::function<void()>> parts{[&] { sweep(first); }, [&] { sweep(second); }};
    for (Index number = 0, offset = 0; number < std::ssize(plan_.slabs); ++number) {
      const Slab& slab = plan_.slabs[number];
      if (slab.owner != peers_.self()) continue;
      if (slab.serves(second.triangle))
        parts.push_back([&, number] { host(second, number, unknowns_of(first, number)); });
      if (!slab.serves(first.triangle)) continue;
      const Bytes size = slab.columns.size() * request.rhs_count() * Bytes(sizeof(T));
      validate(offset + size <= own_slabs.size(), "a solve comes with its right-hand sides");
      const Matrix<T> b(own_slabs.slice(offset, size), slab.columns.size(), request.rhs_count());
      offset += size;
      parts.push_back([&, number, b] { host(first, number, b); });
    }
    for_each_index(std::ssize(parts), std::ssize(parts), [&](Index i) { parts[i](); }).value();
  }

  Buffer contribute(const wire::Contribute& request, const Buffer& partial_sums) override {
    check(request.solve());
    const lu::StepRange& columns = own_slab(request.slab()).columns;
    validate(all_between(request.gives(), columns.first, columns.end) &&
                 all_between(request.needs(), columns.first, columns.end),
             "a contribution is to its slab's rows");
    const SweepOrder sweep_order(plan_, request.solve(), request.lower() ? Triangle::lower : Triangle::upper);
    validate(plan_.slabs[request.slab()].serves(sweep_order.triangle),
             "a contribution is to its slab's triangle");
    const auto reduction = attend(sweep_order, request.slab());
    const Index origin = columns.first;
    if (request.awaited()) {
      numeric::add_to_rows<T>(reduction->sums, as_span(request.gives()),
                              Matrix<T>(partial_sums, request.gives_size(), reduction->sums.cols), origin);
      if (--reduction->awaited == 0) reduction->changed.notify();
    }
    if (request.needs().empty()) return {};
    reduction->changed.wait([&] { return reduction->solved; });
    return numeric::gather_rows<T>(reduction->sums, as_span(request.needs()), origin).buffer();
  }

  bool is_negative(Index number) override {
    own_slab(number);
    gathered_.wait([&] { return slabs_.contains(number); });
    return slabs_.at(number).is_negative();
  }

 private:
  using Gift = lu::Patch<T>;  // of partial sums

  // The partial sums for one slab in one sweep, which become its unknowns.
  struct Reduction {
    Matrix<T> sums;
    Index awaited;  // contributions
    Index absent;   // callers, awaited or not, and the owner
    bool solved = false;
    Signal changed;
  };

  const Slab& own_slab(Index number) const {
    validate(is_below(number, std::ssize(plan_.slabs)) && plan_.slabs[number].owner == peers_.self(),
             "a slab is with its owner");
    return plan_.slabs[number];
  }

  void check(const wire::Substitute& solve) const {
    validate(0 < solve.rhs_count() && solve.rhs_count() <= kMostUnknowns / layout_.n(),
             "a solve has right-hand sides");
  }

  Bytes own_bytes_before(Index number) const {
    Bytes total = 0;
    for (const Slab& slab : std::span(plan_.slabs).first(number)) {
      if (slab.owner == peers_.self()) total += round_up(slab.elements() * Bytes(sizeof(T)), kPageSize);
    }
    return total;
  }

  lu::Growth finish(lu::GatheredSlab<T>& gathered, Index step) const {
    validate(factors_.scaling.has_value(), "the input is loaded before slabs are gathered");
    lu::Growth growth = gathered.finish(step);
    growth.zero_pivot |=
        pivots_drowned(factors_.attempt, *factors_.scaling, layout_.width(step), growth.max_u);
    return growth;
  }

  lu::Growth fetch_patches(Index number, lu::GatheredSlab<T>& gathered) {
    const Slab& slab = plan_.slabs[number];
    const Index groups = layout_.groups(), steps = slab.columns.end_step - slab.columns.first_step;
    const Index patch_bytes = ceil_div(slab.elements() * Bytes(sizeof(T)), steps * groups);
    const Index width =
        std::clamp(kPatchBytesInFlight / patch_bytes, kLeastPatchesInFlight, kMostPatchesInFlight);
    std::map<Index, Index> arrived;
    Semaphore one_at_a_time(1);
    lu::Growth growth;
    for_each_index(steps * groups, width, [&](Index i) {
      const Index step = slab.columns.first_step + i / groups;
      wire::GetPatch request;
      request.set_epoch(epoch_);
      request.set_slab(number);
      request.set_tile(layout_.number({i % groups, step}));
      const auto reply = peers_.ask<wire::Patch>(placement_.holders[request.tile()], request).value();
      const auto& rows = reply.message.rows();
      validate(all_between(rows, slab.rows().first, slab.rows().end), "a patch is of its slab's rows");
      const auto permit = one_at_a_time.acquire();
      offload(Lane::compute, [&, last = ++arrived[step] == groups] {
        gathered.add(step, {{rows.begin(), rows.end()}, {reply.payload, rows.size(), layout_.width(step)}});
        if (last) growth.include(finish(gathered, step));
      });
    }).value();
    return growth;
  }

  const lu::FactorIndex& index() {
    const auto permit = indexing_.acquire();
    if (!index_) offload(Lane::compute, [this] { index_.emplace(factors_.shard); });
    return *index_;
  }

  // The first band has no earlier unknowns to wait for, and the last one's are of no use to any tile.
  void sweep(const SweepOrder& sweep_order) {
    const lu::FactorIndex& tiles = index();
    std::optional<lu::Sweep<T>> sweep;
    offload(Lane::compute, [&] {
      sweep.emplace(tiles, sweep_order.triangle, sweep_order.op, sweep_order.solve.rhs_count());
    });
    Semaphore one_at_a_time(1);
    for (const std::vector<Index>& band : sweep_order.bands) {
      const bool first = &band == &sweep_order.bands.front(), last = &band == &sweep_order.bands.back();
      std::vector<std::optional<Gift>> gifts(band.size());
      offload(Lane::compute, [&] {
        for (Index i = 0; !first && i < std::ssize(band); ++i)
          gifts[i] = {sweep->gives(plan_.slabs[band[i]]), sweep->partial_sums(plan_.slabs[band[i]])};
      });
      for_each_index(std::ssize(band), std::ssize(band), [&](Index i) {
        const Slab& slab = plan_.slabs[band[i]];
        const Matrix<T> unknowns =
            visit(sweep_order, band[i], gifts[i], last ? Positions() : sweep->needs(slab));
        if (unknowns.rows == 0) return;
        const auto permit = one_at_a_time.acquire();
        offload(Lane::compute, [&] { sweep->learn(slab, unknowns); });
      }).value();
    }
  }

  // The slabs of a triangle that have columns in common with this one.
  std::vector<Index> overlapping(Index slab, Triangle triangle) const {
    const lu::StepRange& own = plan_.slabs[slab].columns;
    std::vector<Index> found;
    for (Index number = 0; number < std::ssize(plan_.slabs); ++number) {
      const Slab& other = plan_.slabs[number];
      if (other.serves(triangle) && other.columns.first < own.end && own.first < other.columns.end)
        found.push_back(number);
    }
    return found;
  }

  // What the first course leaves for a slab of the second.
  Matrix<T> unknowns_of(const SweepOrder& first, Index slab) {
    const lu::StepRange& own = plan_.slabs[slab].columns;
    const auto unknowns = Matrix<T>::zeros(own.size(), first.solve.rhs_count());
    const std::vector<Index> sources = overlapping(slab, first.triangle);
    for_each_index(std::ssize(sources), std::ssize(sources), [&](Index i) {
      Positions shared = lu::positions_in(plan_.slabs[sources[i]].columns);
      std::erase_if(shared, [&](Index position) { return position < own.first || position >= own.end; });
      numeric::add_to_rows<T>(unknowns, shared, visit(first, sources[i], std::nullopt, shared), own.first);
    }).value();
    return unknowns;
  }

  // A slab is columns, so it adds to the later slabs' equations, and its adjoint needs the earlier slabs'
  // unknowns.
  void host(const SweepOrder& sweep_order, Index slab, const Matrix<T>& b) {
    gathered_.wait([&] { return slabs_.contains(slab); });
    const lu::GatheredSlab<T>& gathered = slabs_.at(slab);
    const SweepOrder::Place place = sweep_order.place_of(slab);
    const auto reduction = attend(sweep_order, slab);
    const Positions own = lu::positions_in(plan_.slabs[slab].columns);
    const auto add = [&](const Matrix<T>& sums) {
      numeric::add_to_rows<T>(reduction->sums, own, sums, own[0]);
    };
    const auto product = [&](Index other, const Matrix<T>& x) {
      Matrix<T> sums;
      offload(Lane::compute,
              [&] { sums = gathered.partial_sums(plan_.slabs[other].columns, sweep_order.op, x); });
      return sums;
    };
    const auto with_each = [&](std::span<const Index> others, const auto& body) {
      for_each_index(std::ssize(others), std::ssize(others), [&](Index i) {
        body(others[i], lu::positions_in(plan_.slabs[others[i]].columns));
      }).value();
    };

    add(b);
    if (sweep_order.op == Op::adjoint) {
      with_each(place.earlier, [&](Index other, const Positions& all) {
        add(product(other, visit(sweep_order, other, std::nullopt, all)));
      });
    }
    reduction->changed.wait([&] { return reduction->awaited == 0; });
    offload(Lane::compute, [&] { gathered.solve(sweep_order.triangle, sweep_order.op, reduction->sums); });
    reduction->solved = true;
    reduction->changed.notify();
    if (sweep_order.op == Op::plain) {
      with_each(place.later, [&](Index other, const Positions& all) {
        visit(sweep_order, other, Gift{all, product(other, reduction->sums)}, {});
      });
    }
  }

  // At the slab's owner.
  std::shared_ptr<Reduction> attend(const SweepOrder& sweep_order, Index slab) {
    const std::tuple key(sweep_order.solve.solve(), sweep_order.triangle, slab);
    auto& entry = reductions_[key];
    if (!entry) {
      const SweepOrder::Place place = sweep_order.place_of(slab);
      const bool plain = sweep_order.op == Op::plain;
      const Index workers = std::ssize(plan_.workers),
                  neighbours = std::ssize(plain ? place.earlier : place.later);
      entry = std::make_shared<Reduction>();
      entry->sums = Matrix<T>::zeros(plan_.slabs[slab].columns.size(), sweep_order.solve.rhs_count());
      entry->awaited = (place.in_first_band ? 0 : workers) + (plain ? neighbours : 0);
      // The unknowns go on to the second course, and from there to the coordinator.
      const Index heirs =
          sweep_order.is_first() ? std::ssize(overlapping(slab, lu::second_triangle(sweep_order.op))) : 1;
      entry->absent = workers + neighbours + heirs + 1;
    }
    const auto reduction = entry;
    validate(reduction->sums.cols == sweep_order.solve.rhs_count(), "a solve has one width");
    if (--reduction->absent == 0) reductions_.erase(key);
    return reduction;
  }

  Matrix<T> visit(const SweepOrder& sweep_order, Index slab, const std::optional<Gift>& gift,
                  const Positions& needs) {
    wire::Contribute request;
    *request.mutable_solve() = sweep_order.solve;
    request.set_lower(sweep_order.triangle == Triangle::lower);
    request.set_slab(slab);
    request.set_awaited(gift.has_value());
    if (gift) assign(request.mutable_gives(), gift->rows);
    assign(request.mutable_needs(), needs);
    const Buffer sums = gift ? gift->values.buffer() : Buffer();
    const Buffer unknowns = peers_.call<wire::Done>(plan_.slabs[slab].owner, request, sums).value().payload;
    return {unknowns, std::ssize(needs), sweep_order.solve.rhs_count()};
  }

  const Services& services_;
  Peers& peers_;
  Factors& factors_;
  const lu::Layout& layout_;
  const Epoch epoch_;
  const lu::Placement placement_;
  const lu::BandPlan plan_;
  Semaphore indexing_{1};
  std::optional<lu::FactorIndex> index_;
  std::map<Index, lu::GatheredSlab<T>> slabs_;
  Signal gathered_;
  std::map<std::tuple<Index, Triangle, Index>, std::shared_ptr<Reduction>> reductions_;
};

}  // namespace

std::unique_ptr<BandSolver> BandSolver::create(const Services& services, Peers& peers, Factors& factors,
                                               const wire::Prepare& plan) {
  return with_scalar(factors.attempt, [&]<class T>(T) -> std::unique_ptr<BandSolver> {
    return std::make_unique<BandSolverOf<T>>(services, peers, factors, plan);
  });
}

}  // namespace farsolve::job
