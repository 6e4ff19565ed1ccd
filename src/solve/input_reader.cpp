#include "solve/input_reader.hpp"

#include <cmath>
#include <deque>
#include <map>

#include "core/outside.hpp"
#include "numeric/adjoint_products.hpp"
#include "numeric/kernels.hpp"
#include "solve/checks.hpp"

namespace farsolve::solve {
namespace {

using numeric::Matrix;
using numeric::RowBlock;
using numeric::Survey;

// A worker goes on reading while this much waits for holders that are slow or paused.
constexpr Bytes kRowBytesInFlight = 48 * kMiB;
constexpr Bytes kSumBytesInFlight = 64 * kMiB;
constexpr Index kLongestDirectList = 8;
constexpr Bytes kCachedBytes = 512 * kKiB;

std::vector<std::string> holders_of(const wire::StoredBlock& part) {
  return {part.holders().begin(), part.holders().end()};
}

// Any worker on the way may be paused, so the tree has only two levels: √W branches, each within a site.
std::vector<std::vector<WorkerId>> branches_of(const wire::InputPass& request, const Peers& peers) {
  std::map<Index, std::vector<WorkerId>> sites;
  for (const WorkerId worker : request.workers()) {
    if (worker != peers.self()) sites[peers[worker].site()].push_back(worker);
  }
  const Index longest = std::max<Index>(kLongestDirectList, std::ceil(std::sqrt(peers.size())));
  std::vector<std::vector<WorkerId>> branches;
  for (const auto& [site, workers] : sites) {
    const Index size = std::ssize(workers), first = std::ssize(branches);
    const bool direct = site == peers[peers.self()].site() && size <= longest;
    const Index count = direct ? size : ceil_div(size, longest);
    branches.resize(first + count);
    for (Index i = 0; i < size; ++i) branches[first + i % count].push_back(workers[i]);
  }
  return branches;
}

// The column blocks of one row group that one worker is waiting for.
struct Order {
  WorkerId holder;
  std::vector<Index> blocks;
  std::vector<Index> columns;  // of A
};

std::map<Index, std::vector<Order>> orders_by_group(const wire::InputPass& request, const wire::Prepare& plan,
                                                    const lu::Layout& layout) {
  const auto columns = column_order(plan.attempt(), layout.n());
  std::map<Index, std::vector<Order>> orders;
  for (const Index number : request.empty_tiles()) {
    const lu::TileId tile = layout.tile(number);
    auto& of_group = orders[tile.group];
    auto order = std::ranges::find(of_group, plan.holders(number), &Order::holder);
    if (order == of_group.end()) order = of_group.insert(order, {plan.holders(number)});
    order->blocks.push_back(tile.column);
    order->columns.insert(order->columns.end(), columns.begin() + layout.first_col(tile.column),
                          columns.begin() + layout.first_col(tile.column + 1));
  }
  return orders;
}

}  // namespace

InputReader::InputReader(const Services& services, Peers& peers, Factors& factors, const wire::Prepare& plan)
    : services_(services), peers_(peers), factors_(factors), layout_(factors.shard.layout), plan_(plan) {}

With<wire::InputRead> InputReader::pass(const wire::InputPass& request, const Buffer& payload) {
  check(request, plan_);
  if (request.task() == wire::InputPass::MULTIPLY_ADJOINT) {
    return {with_entry(plan_.attempt().dtype(),
                       [&]<class E>(E) { return multiply_adjoint<E>(request, payload); })};
  }
  const auto branches = branches_of(request, peers_);
  const Index count = std::ssize(branches) + 1;
  std::vector<With<wire::InputRead>> results(count);
  for_each_index(count, count, [&](Index i) {
    results[i] =
        i == std::ssize(branches) ? own_pass(request, payload) : pass_on(request, branches[i], payload);
  }).value();
  return combine(request.task(), results);
}

With<wire::InputRead> InputReader::pass_on(wire::InputPass request, const std::vector<WorkerId>& branch,
                                           const Buffer& payload) {
  assign(request.mutable_workers(), branch);
  return peers_.call<wire::InputRead>(branch[0], request, payload).value();
}

With<wire::InputRead> InputReader::own_pass(const wire::InputPass& request, const Buffer& payload) {
  if (request.task() == wire::InputPass::MULTIPLY)
    return with_entry(plan_.attempt().dtype(), [&]<class E>(E) { return multiply<E>(payload); });
  if (request.task() == wire::InputPass::SURVEY) {
    Survey survey(layout_.n());
    deal(request, &survey);
    With<wire::InputRead> found;
    offload(Lane::compute, [&] { found.payload = survey.encode(); });
    return found;
  }
  factors_.scaling = decode_scaling(payload.view(), layout_.n());
  if (request.task() == wire::InputPass::DEAL) {
    deal(request, nullptr);
  } else {
    scale_columns(request);
  }
  return {};
}

With<wire::InputRead> InputReader::combine(wire::InputPass::Task task,
                                           const std::vector<With<wire::InputRead>>& results) const {
  if (results.size() == 1) return results[0];
  With<wire::InputRead> combined;
  std::vector<Buffer> payloads;
  for (const auto& result : results) {
    combined.message.MergeFrom(result.message);
    payloads.push_back(result.payload);
  }
  offload(Lane::compute, [&] {
    if (task != wire::InputPass::SURVEY) return void(combined.payload = concatenate(payloads));
    Survey all(layout_.n());
    for (const Buffer& payload : payloads) all.add(Survey::decode(layout_.n(), payload));
    combined.payload = all.encode();
  });
  return combined;
}

// One part is read or sent while each thread works on another.
void InputReader::for_each_part(const std::function<void(const wire::StoredBlock&)>& visit) {
  for_each_index(plan_.parts_size(), services_.directory.self().threads + 2, [&](Index i) {
    visit(plan_.parts(i));
  }).value();
}

store::BlockId InputReader::id_of(const wire::StoredBlock& part) const {
  return {plan_.matrix_bucket(), part.index(), part.digest()};
}

Buffer InputReader::read(const wire::StoredBlock& part) {
  const Buffer bytes = services_.store.get(id_of(part), holders_of(part)).value();
  demand(bytes.size() == layout_.rows_in_part(part.index()) * row_size(), "a stored part has all its rows");
  return bytes;
}

Bytes InputReader::row_size() const { return layout_.n() * entry_bytes(plan_.attempt().dtype()); }

template <numeric::Entry E>
RowBlock<E> InputReader::rows_in(const Buffer& bytes) const {
  const auto entries = bytes.as<const E>();
  return {entries.data(), std::ssize(entries) / layout_.n(), layout_.n()};
}

void InputReader::deal(const wire::InputPass& request, Survey* survey) {
  auto orders = orders_by_group(request, plan_, layout_);
  const std::vector<int> zeros(layout_.n());
  numeric::Scaling scaling = survey ? numeric::Scaling{zeros, zeros} : *factors_.scaling;
  Semaphore surveying(1), in_flight(kRowBytesInFlight);
  Status delivered;
  Scope deliveries;
  for_each_part([&](const wire::StoredBlock& stored) {
    const Index part = stored.index(), first_row = layout_.first_row(part);
    const std::vector<Order>& of_group = orders[layout_.group_of_part()[part]];
    if (!survey && of_group.empty()) return;
    const Buffer bytes = read(stored);
    const Index height = layout_.rows_in_part(part);
    if (survey) {
      const auto permit = surveying.acquire();
      offload(Lane::compute, [&] {
        with_entry(plan_.attempt().dtype(), [&]<class E>(E) {
          std::ranges::copy(survey->add(first_row, rows_in<E>(bytes)),
                            scaling.row_exponents.begin() + first_row);
        });
      });
    }
    for (const Order& order : of_group) {
      const Index size = height * std::ssize(order.columns) * scalar_bytes(plan_.attempt());
      const auto permit = in_flight.acquire(size);
      delivered.value();
      const Buffer slice = Buffer::allocate(size);
      offload(Lane::compute, [&] {
        with_scalar(plan_.attempt(), [&]<class T>(T) {
          numeric::scaled_columns<T>(scaling, first_row, rows_in<numeric::EntryOf<T>>(bytes), order.columns,
                                     Matrix<T>(slice, height, std::ssize(order.columns)));
        });
      });
      deliveries.spawn([&, part, slice, permit] {
        wire::PartRows rows;
        rows.set_epoch(plan_.epoch());
        rows.set_part(part);
        assign(rows.mutable_columns(), order.blocks);
        if (const auto reply = peers_.call<wire::Done>(order.holder, rows, slice); !reply)
          delivered = reply.error();
      });
    }
  });
  deliveries.join();
  delivered.value();
}

void InputReader::scale_columns(const wire::InputPass& request) {
  const auto columns = column_order(plan_.attempt(), layout_.n());
  const numeric::Scaling& scaling = *factors_.scaling;
  for_each_index(request.empty_tiles_size(), services_.directory.self().threads, [&](Index i) {
    if (plan_.holders(request.empty_tiles(i)) != peers_.self()) return;
    const lu::Tile& tile = factors_.shard.tiles.at(layout_.tile(request.empty_tiles(i)));
    demand(tile.history() == 0, "only tiles at step 0 are scaled");
    offload(Lane::compute, [&] {
      with_scalar(plan_.attempt(), [&]<class T>(T) {
        numeric::scale_columns<T>(scaling, std::span(columns).subspan(layout_.first_col(tile.id.column)),
                                  factors_.shard.matrix<T>(tile));
      });
    });
  }).value();
}

void InputReader::receive(const wire::PartRows& rows, const Buffer& elements) {
  check(rows, factors_.shard);
  const Index first_row = layout_.first_row(rows.part());
  const Index height = layout_.rows_in_part(rows.part()), top = layout_.place_of(first_row);
  offload(Lane::compute, [&] {
    with_scalar(plan_.attempt(), [&]<class T>(T) {
      const Matrix<T> slice(elements, height, elements.size() / (height * Bytes(sizeof(T))));
      Index left = 0;
      for (const Index column : rows.columns()) {
        const lu::Tile& tile = factors_.shard.tiles.at({layout_.group_of(first_row), column});
        const Index right = left + layout_.width(column);
        demand(right <= slice.cols, "a part's rows come with all their columns");
        numeric::copy<T>(slice.col_range(left, right),
                         factors_.shard.matrix<T>(tile).row_range(top, top + height));
        left = right;
      }
    });
  });
}

template <numeric::Entry E>
With<wire::InputRead> InputReader::multiply(const Buffer& x_bytes) {
  demand(factors_.scaling.has_value(), "the input is loaded before it is multiplied");
  const Matrix<E> x(x_bytes, layout_.n(), x_bytes.size() / row_size());
  With<wire::InputRead> result;
  std::vector<Buffer> sums;
  for_each_part([&](const wire::StoredBlock& part) {
    const Index rows = layout_.rows_in_part(part.index());
    const numeric::Products<E> products{{rows, x.cols}, {rows, x.cols}};
    multiply_part<E>(part, x, products);
    result.message.add_parts(part.index());
    sums.insert(sums.end(), {products.signed_sum.buffer(), products.absolute_sum.buffer()});
  });
  result.payload = concatenate(sums);
  return result;
}

// With few columns, the time goes on moving the rows, so they are used while the cache has them.
template <numeric::Entry E>
void InputReader::multiply_part(const wire::StoredBlock& part, numeric::In<E> x,
                                const numeric::Products<E>& sums) {
  const Bytes row_bytes = row_size();
  Index end = 0;
  const Scanner multiply_stretch = [&](Bytes offset, const Buffer& stretch) {
    const Index first = offset / row_bytes;
    end = first + rows_in<E>(stretch).rows;
    demand(end <= sums.signed_sum.rows, "a stored part has only its rows");
    numeric::multiply_rows<E>(*factors_.scaling, layout_.first_row(part.index()) + first, rows_in<E>(stretch),
                              x, sums.signed_sum.row_range(first, end),
                              sums.absolute_sum.row_range(first, end));
  };
  if (x.cols <= numeric::kFewColumns) {
    const Bytes stride = row_bytes * std::max<Index>(2, kCachedBytes / row_bytes);
    services_.store.scan(id_of(part), holders_of(part), stride, multiply_stretch).value();
  } else {
    const Buffer bytes = read(part);
    offload(Lane::compute, [&] { multiply_stretch(0, bytes); });
  }
  demand(end == sums.signed_sum.rows, "every row is multiplied");
}

// Every branch has sums of the full length. They are fetched a few at a time and added at once, so that a
// worker's memory does not grow with the number of its branches.
template <numeric::Entry E>
wire::InputRead InputReader::multiply_adjoint(const wire::InputPass& request, const Buffer& y_bytes) {
  demand(factors_.scaling.has_value(), "the input is loaded before it is multiplied");
  const numeric::Scaling scaling = *factors_.scaling;
  const Matrix<E> y(y_bytes, layout_.n(), y_bytes.size() / row_size());
  using Sums = numeric::AdjointProducts<E>;
  std::optional<Sums> sums;
  offload(Lane::compute, [&] { sums.emplace(scaling, y); });
  std::deque<Semaphore> strips;  // one for each thread
  while (std::ssize(strips) < services_.directory.self().threads) strips.emplace_back(1);
  const auto in_each_strip =
      [&, count = std::ssize(strips)](const std::function<void(typename Sums::Strip)>& add) {
        for_each_index(count, count, [&](Index i) {
          const auto permit = strips[i].acquire();
          offload(Lane::compute, [&] { add({y.rows * i / count, y.rows * (i + 1) / count}); });
        }).value();
      };

  wire::InputRead result;
  const auto add_part = [&](const wire::StoredBlock& part) {
    const Buffer bytes = read(part);
    const Index first_row = layout_.first_row(part.index());
    in_each_strip([&](auto strip) { sums->add_rows(strip, first_row, rows_in<E>(bytes)); });
    result.add_parts(part.index());
  };
  const auto branches = branches_of(request, peers_);
  Semaphore in_flight(kSumBytesInFlight);
  for_each_index(std::ssize(branches) + 1, std::ssize(branches) + 1, [&](Index i) {
    if (i == std::ssize(branches)) return for_each_part(add_part);
    const wire::InputRead done = pass_on(request, branches[i], y_bytes).message;
    const auto permit = in_flight.acquire(y.rows * y.cols * Bytes(sizeof(E) + sizeof(double)));
    const auto others = fetch_sums<E>(peers_, branches[i][0], plan_.epoch(), done, y);
    in_each_strip([&](auto strip) { sums->add_sums(strip, others); });
    result.mutable_parts()->MergeFrom(done.parts());
  }).value();

  Buffer packed;
  offload(Lane::compute, [&] {
    packed = concatenate(std::vector{sums->sums().signed_sum.buffer(), sums->sums().absolute_sum.buffer()});
  });
  result.set_sums_number(++sums_made_);
  unfetched_sums_[result.sums_number()] = packed;
  return result;
}

Buffer InputReader::release_sums(const wire::FetchSums& request) {
  const auto entry = unfetched_sums_.extract(request.number());
  demand(!entry.empty(), "sums are fetched once");
  return entry.mapped();
}

}  // namespace farsolve::solve
