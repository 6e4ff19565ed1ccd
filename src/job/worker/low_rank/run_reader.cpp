#include "job/worker/low_rank/run_reader.hpp"

#include <ranges>

#include "core/probe.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

WantedRow row_in(const wire::ReadRuns::Row& asked, const Tiling& tiling) {
  validate(is_below(asked.position(), tiling.n()) && asked.own_tiles_size() <= tiling.blocks() &&
               all_below(asked.own_tiles(), tiling.blocks()),
           "a run is in the matrix");
  return {asked.position(), {asked.own_tiles().begin(), asked.own_tiles().end()}};
}

Order order_in(const wire::ReadRuns& request, const Tiling& tiling) {
  validate(is_sketch_width(request.samples()) && request.whole_size() <= tiling.blocks() &&
               all_below(request.whole(), tiling.blocks()) && std::ranges::is_sorted(request.sketched()),
           "an order is for tiles of the matrix");
  return {request.samples(),      {request.whole().begin(), request.whole().end()},       request.tolerance(),
          request.least_norm(),   {request.sketched().begin(), request.sketched().end()}, !request.is_terse(),
          request.takes_bundles()};
}

}  // namespace

RunReader::RunReader(const matrix::Rows& rows, Index threads, MemoryLedger& memory)
    : rows_(rows),
      threads_(threads),
      memory_(memory),
      reading_(threads + 1),
      reading_only_copies_(threads + 1) {
  for (const matrix::Part& part : rows.parts()) unread_.insert(part.index);
}

void RunReader::drop_kept() {
  kept_.clear(), room_to_keep_.set_held(0);
  if (coded_) coded_->drop_kept();
}

Buffer RunReader::read_coded(const Analysis& analysis, const Accuracy& accuracy,
                             const wire::ReadRuns& request) {
  if (!coded_) coded_.emplace(rows_, analysis, accuracy, threads_, memory_);
  const Order order = order_in(request, analysis.tiling);
  std::vector<std::vector<WantedRow>> rows(request.parts_size());
  for_each_index(request.parts_size(), request.parts_size(), [&](Index i) {
    const matrix::Part part = decode(request.parts(int(i)).block());
    for (const wire::ReadRuns::Row& asked : request.parts(int(i)).rows()) {
      rows[i].push_back(row_in(asked, analysis.tiling));
      validate(rows_.shape().part_of(analysis.tiling.rows[asked.position()]) == part.index,
               "a row is in its part");
    }
    if (!rows[i].empty()) coded_->read(part, order, rows[i]);
  }).value();
  std::vector<Buffer> packed;
  for (const WantedRow& row : std::views::join(rows)) packed.push_back(*row.runs);
  return join_buffers(packed);
}

Buffer RunReader::read(const Analysis& analysis, const Accuracy& accuracy, const wire::ReadRuns& request) {
  if (rows_.shape().is_coded()) return read_coded(analysis, accuracy, request);
  if (const auto turn = preparing_.acquire(); !packer_) {
    offload(Lane::compute, [&] {
      position_of_ = inverse_of(analysis.tiling.rows);
      packer_.emplace(analysis, numbers_per_entry(rows_.shape().dtype));
    });
  }
  const auto turn = (request.only_here() ? reading_only_copies_ : reading_).acquire();
  const RowPacker::Prepared order(order_in(request, analysis.tiling));
  std::vector<Buffer> packed;
  for (const wire::ReadRuns::Part& part : request.parts()) {
    for (const Row& row : read_part(analysis.tiling, order, part)) packed.push_back(row.runs);
  }
  return join_buffers(packed);
}

// Returns the rows that are wanted.
auto RunReader::read_part(const Tiling& tiling, const RowPacker::Prepared& order,
                          const wire::ReadRuns::Part& part) -> std::vector<Row> {
  std::map<Index, Row> rows;  // by their numbers in A
  for (const wire::ReadRuns::Row& asked : part.rows()) {
    WantedRow checked = row_in(asked, tiling);
    Row& row = rows[tiling.rows[checked.position]] = {checked.position, std::move(checked.own_tiles)};
    if (const auto kept = kept_.extract(row.position)) {
      room_to_keep_.give_back(kept.mapped().runs.size());
      if (kept.mapped().order == order.order && row.own_tiles.empty()) row.runs = kept.mapped().runs;
      if (!row.runs.empty()) probe("low_rank.sketched_row_ahead");
    }
  }
  const Index number = part.block().index();
  if (unread_.erase(number) > 0 && order.order.is_first() && room_to_keep_.room() > 0) {
    for (const Index row : rows_.shape().rows_of(number))
      rows.try_emplace(row, Row{.position = position_of_[row], .is_wanted = false});
  }

  std::vector<Index> lacking;
  for (const auto& [index, row] : rows) {
    if (row.runs.empty()) lacking.push_back(index);
  }
  const auto pack = [&](Index i, const Buffer& entries) {
    Row& row = rows.at(lacking[i]);
    row.runs = with_entry(rows_.shape().dtype, [&]<class E>(E) {
      return packer_->pack<E>(order, row.position, row.own_tiles, entries.as<const E>());
    });
  };
  if (!lacking.empty()) rows_.scan_rows(decode(part.block()), lacking, pack);

  std::vector<Row> wanted;
  for (auto& [index, row] : rows) {
    if (row.is_wanted) {
      wanted.push_back(std::move(row));
    } else if (!kept_.contains(row.position) && room_to_keep_.take(row.runs.size())) {
      kept_.emplace(row.position, Kept{order.order, row.runs});
    }
  }
  return wanted;
}

}  // namespace farsolve::job::low_rank
