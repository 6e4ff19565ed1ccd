#include "job/worker/low_rank/run_reader.hpp"

#include "core/probe.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

Order order_in(const wire::ReadRuns& request, const Tiling& tiling) {
  validate(is_sketch_width(request.samples()) && request.whole_size() <= tiling.blocks() &&
               all_below(request.whole(), tiling.blocks()) && std::ranges::is_sorted(request.sketched()),
           "an order is for tiles of the matrix");
  return {request.samples(),
          {request.whole().begin(), request.whole().end()},
          request.tolerance(),
          request.least_norm(),
          {request.sketched().begin(), request.sketched().end()}};
}

}  // namespace

RunReader::RunReader(const matrix::Rows& rows, Index threads, Bytes most_kept)
    : rows_(rows), most_kept_(most_kept), reading_(threads + 1), reading_only_copies_(threads + 1) {
  for (const matrix::Part& part : rows.parts()) unread_.insert(part.index);
}

Buffer RunReader::read(const Analysis& analysis, const wire::ReadRuns& request) {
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
    validate(is_below(asked.position(), tiling.n()) && asked.own_tiles_size() <= tiling.blocks() &&
                 all_below(asked.own_tiles(), tiling.blocks()),
             "a run is in the matrix");
    Row& row = rows[tiling.rows[asked.position()]] = {asked.position(),
                                                      {asked.own_tiles().begin(), asked.own_tiles().end()}};
    if (const auto kept = kept_.extract(row.position)) {
      kept_bytes_ -= kept.mapped().runs.size();
      if (kept.mapped().order == order.order && row.own_tiles.empty()) row.runs = kept.mapped().runs;
      if (!row.runs.empty()) probe("low_rank.sketched_row_ahead");
    }
  }
  const Index number = part.block().index();
  if (unread_.erase(number) > 0 && order.order.is_first() && kept_bytes_ < most_kept_) {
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
    } else if (kept_.try_emplace(row.position, Kept{order.order, row.runs}).second) {
      kept_bytes_ += row.runs.size();
    }
  }
  return wanted;
}

}  // namespace farsolve::job::low_rank
