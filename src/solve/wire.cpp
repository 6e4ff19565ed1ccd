#include "solve/wire.hpp"

#include <algorithm>

#include "core/error.hpp"

namespace farsolve::solve {

wire::Layout encode(const lu::Layout& layout) {
  wire::Layout message;
  message.set_n(layout.n());
  message.set_panel_width(layout.panel_width());
  message.set_rows_per_part(layout.rows_per_part());
  assign(message.mutable_group_of_part(), layout.group_of_part());
  return message;
}

lu::Layout decode(const wire::Layout& layout) {
  return {layout.n(),
          layout.panel_width(),
          layout.rows_per_part(),
          {layout.group_of_part().begin(), layout.group_of_part().end()}};
}

wire::Growth encode(const lu::Growth& growth) {
  wire::Growth message;
  message.set_max_u(growth.max_u);
  message.set_max_multiplier(growth.max_multiplier);
  message.set_zero_pivot(growth.zero_pivot);
  return message;
}

lu::Growth decode(const wire::Growth& growth) {
  return {growth.max_u(), growth.max_multiplier(), growth.zero_pivot()};
}

Buffer encode(const numeric::Scaling& scaling) {
  const Buffer bytes = Buffer::allocate(2 * std::ssize(scaling.row_exponents) * Bytes(sizeof(std::int16_t)));
  std::ranges::copy(scaling.col_exponents,
                    std::ranges::copy(scaling.row_exponents, bytes.as<std::int16_t>().begin()).out);
  return bytes;
}

numeric::Scaling decode_scaling(const Buffer& bytes) {
  const auto exponents = bytes.as<const std::int16_t>();
  const auto middle = exponents.begin() + exponents.size() / 2;
  return {.row_exponents = {exponents.begin(), middle}, .col_exponents = {middle, exponents.end()}};
}

wire::TileState state_of(const lu::Tile& tile, const lu::Shard& shard) {
  wire::TileState state;
  state.set_number(shard.layout.number(tile.id));
  state.set_step(tile.step);
  state.set_retired(tile.retired);
  state.set_fingerprint(shard.log.fingerprint(tile.history()));
  return state;
}

wire::Winners winners_between(const lu::PanelLog& log, Index first_step, Index end_step) {
  wire::Winners message;
  message.set_first_step(first_step);
  assign(message.mutable_rows(), log.winners(first_step, end_step));
  return message;
}

void extend(lu::PanelLog& log, const wire::Winners& winners, const lu::Layout& layout) {
  if (winners.rows().empty()) return;
  require(winners.first_step() <= log.steps(), "the log has no gaps");
  const Index known = layout.first_col(log.steps()) - layout.first_col(winners.first_step());
  const std::span<const Index> rows(winners.rows().data(), winners.rows().size());
  if (known < std::ssize(rows)) log.extend(rows.subspan(known));
}

}  // namespace farsolve::solve
