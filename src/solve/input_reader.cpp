#include "solve/input_reader.hpp"

#include <map>

#include "numeric/answer.hpp"
#include "numeric/kernels.hpp"

namespace farsolve::solve {
namespace {

using numeric::Matrix;
using numeric::RowBlock;
using numeric::Survey;

constexpr Index kFanOut = 4;

// One branch for each other site, and a few for this one.
std::vector<std::vector<WorkerId>> branches_of(const wire::InputPass& request, const Peers& peers) {
  std::map<std::pair<Index, Index>, std::vector<WorkerId>> branches;
  Index nearby = 0;
  for (const WorkerId worker : request.workers()) {
    if (worker == peers.self()) continue;
    const Index site = peers[worker].site();
    branches[{site, site == peers[peers.self()].site() ? nearby++ % kFanOut : 0}].push_back(worker);
  }
  std::vector<std::vector<WorkerId>> result;
  for (auto& [key, workers] : branches) result.push_back(std::move(workers));
  return result;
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
  const auto branches = branches_of(request, peers_);
  const Index count = std::ssize(branches) + 1;
  std::vector<With<wire::InputRead>> results(count);
  for_each_index(count, count, [&](Index i) {
    if (i == std::ssize(branches)) return void(results[i] = own_pass(request, payload));
    wire::InputPass onward = request;
    assign(onward.mutable_workers(), branches[i]);
    results[i] = peers_.call<wire::InputRead>(branches[i][0], onward, payload).value();
  }).value();
  return combine(request.task(), results);
}

With<wire::InputRead> InputReader::own_pass(const wire::InputPass& request, const Buffer& payload) {
  if (request.task() == wire::InputPass::SURVEY) return survey();
  if (request.task() == wire::InputPass::MULTIPLY) return multiply(payload);
  scaling_ = decode_scaling(payload);
  deal(request);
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

void InputReader::for_each_part(const std::function<bool(Index part)>& needed, const Visit& visit) {
  // One part is read or sent while each thread works on another.
  for_each_index(plan_.parts_size(), services_.directory.self().threads + 2, [&](Index i) {
    const wire::StoredBlock& part = plan_.parts(i);
    if (!needed(part.index())) return;
    const Buffer bytes = services_.store
                             .get({plan_.matrix_bucket(), part.index(), part.digest()},
                                  {part.holders().begin(), part.holders().end()})
                             .value();
    const Index first_row = part.index() * layout_.rows_per_part();
    const RowBlock block{bytes.as<const double>().data(),
                         std::min(layout_.rows_per_part(), layout_.n() - first_row), layout_.n()};
    require(bytes.size() == block.rows * block.n * Bytes(sizeof(double)), "a stored part has whole rows");
    visit(part.index(), first_row, block);
  }).value();
}

With<wire::InputRead> InputReader::survey() {
  Survey found(layout_.n());
  Semaphore one_at_a_time(1);
  for_each_part([](Index) { return true; },
                [&](Index, Index first_row, RowBlock block) {
                  const auto permit = one_at_a_time.acquire();
                  offload(Lane::compute, [&] { found.add(first_row, block); });
                });
  return {{}, found.encode()};
}

void InputReader::deal(const wire::InputPass& request) {
  const auto orders = orders_by_group(request, plan_, layout_);
  const auto needed = [&](Index part) { return orders.contains(layout_.group_of_part()[part]); };
  for_each_part(needed, [&](Index part, Index first_row, RowBlock block) {
    const auto& of_group = orders.at(layout_.group_of_part()[part]);
    std::vector<Buffer> slices;
    offload(Lane::compute, [&] {
      for (const Order& order : of_group) {
        with_scalar(plan_.attempt().precision(), [&]<class T>(T) {
          const Matrix<T> slice(block.rows, std::ssize(order.columns));
          numeric::scaled_columns<T>(scaling_, first_row, block, order.columns, slice);
          slices.push_back(slice.buffer());
        });
      }
    });
    for_each_index(std::ssize(of_group), std::ssize(of_group), [&](Index i) {
      wire::PartRows rows;
      rows.set_epoch(plan_.epoch());
      rows.set_part(part);
      assign(rows.mutable_columns(), of_group[i].blocks);
      peers_.call<wire::Done>(of_group[i].holder, rows, std::move(slices[i])).value();
    }).value();
  });
}

void InputReader::receive(const wire::PartRows& rows, const Buffer& elements) {
  const Index first_row = rows.part() * layout_.rows_per_part();
  const Index height = std::min(layout_.rows_per_part(), layout_.n() - first_row),
              top = layout_.place_of(first_row);
  offload(Lane::compute, [&] {
    with_scalar(plan_.attempt().precision(), [&]<class T>(T) {
      const Matrix<T> slice(elements, height, elements.size() / (height * Bytes(sizeof(T))));
      Index left = 0;
      for (const Index column : rows.columns()) {
        const lu::Tile& tile = factors_.shard.tiles.at({layout_.group_of(first_row), column});
        require(tile.history() == 0, "the input goes only into tiles at step 0");
        const Index right = left + layout_.width(column);
        numeric::copy<T>(slice.col_range(left, right),
                         factors_.shard.matrix<T>(tile).row_range(top, top + height));
        left = right;
      }
    });
  });
}

With<wire::InputRead> InputReader::multiply(const Buffer& x_bytes) {
  const Matrix<double> x(x_bytes, layout_.n(), x_bytes.size() / (layout_.n() * Bytes(sizeof(double))));
  With<wire::InputRead> result;
  std::vector<Buffer> sums;
  for_each_part([](Index) { return true; },
                [&](Index part, Index first_row, RowBlock block) {
                  const Matrix<double> both(block.rows, 2 * x.cols);
                  offload(Lane::compute, [&] {
                    numeric::multiply_rows(scaling_, first_row, block, x, both.col_range(0, x.cols),
                                           both.col_range(x.cols, both.cols));
                  });
                  result.message.add_parts(part);
                  sums.push_back(both.buffer());
                });
  result.payload = concatenate(sums);
  return result;
}

}  // namespace farsolve::solve
