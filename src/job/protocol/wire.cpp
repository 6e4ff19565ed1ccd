#include "job/protocol/wire.hpp"

#include <algorithm>

#include "core/error.hpp"
#include "core/validation.hpp"
#include "job/protocol/checks.hpp"

namespace farsolve::job {

wire::Layout encode(const lu::Layout& layout) {
  wire::Layout message;
  message.set_n(layout.n());
  message.set_panel_width(layout.panel_width());
  message.set_rows_per_part(layout.rows_per_part());
  assign(message.mutable_group_of_part(), layout.group_of_part());
  message.set_expects_pauses(layout.expects_pauses());
  return message;
}

lu::Layout decode(const wire::Layout& layout) {
  check(layout);
  return {layout.n(),
          layout.panel_width(),
          layout.rows_per_part(),
          {layout.group_of_part().begin(), layout.group_of_part().end()},
          layout.expects_pauses()};
}

wire::Growth encode(const lu::Growth& growth) {
  wire::Growth message;
  message.set_max_u(growth.max_u);
  message.set_max_multiplier(growth.max_multiplier);
  message.set_zero_pivot(growth.zero_pivot);
  if (growth.zero_column) message.set_zero_column(*growth.zero_column);
  return message;
}

lu::Growth decode(const wire::Growth& growth) {
  return {growth.max_u(), growth.max_multiplier(), growth.zero_pivot(),
          growth.has_zero_column() ? std::optional<Index>(growth.zero_column()) : std::nullopt};
}

namespace {

std::string encode_exponents(const std::vector<int>& exponents) {
  const std::vector<std::int16_t> narrow(exponents.begin(), exponents.end());
  return {reinterpret_cast<const char*>(narrow.data()), std::span(narrow).size_bytes()};
}

std::vector<int> decode_exponents(std::string_view bytes) {
  const Buffer aligned = Buffer::copy_of(bytes);
  const auto exponents = aligned.as<const std::int16_t>();
  return {exponents.begin(), exponents.end()};
}

}  // namespace

Buffer encode(const numeric::Scaling& scaling) {
  wire::Scaling message;
  message.set_exponents(encode_exponents(scaling.row_exponents) + encode_exponents(scaling.col_exponents));
  message.set_size_exponents(encode_exponents(scaling.size_exponents));
  message.set_unmended_row_exponents(encode_exponents(scaling.unmended_row_exponents));
  message.set_unstated_row_exponents(encode_exponents(scaling.unstated_row_exponents));
  message.set_unstated_col_exponents(encode_exponents(scaling.unstated_col_exponents));
  message.set_estimated(scaling.estimated);
  message.set_norm1(scaling.norm1);
  message.set_norm_inf(scaling.norm_inf);
  message.set_norm_inf_exponent(scaling.norm_inf_exponent);
  return Buffer::copy_of(message.SerializeAsString());
}

numeric::Scaling decode_scaling(std::string_view bytes, Index n) {
  wire::Scaling message;
  const Bytes size = n * Bytes(sizeof(std::int16_t));
  const auto is_all_or_none = [size](const std::string& some) {
    return some.empty() || std::ssize(some) == size;
  };
  if (!parse_bounded(bytes, message) || std::ssize(message.exponents()) != 2 * size ||
      !is_all_or_none(message.size_exponents()) || !is_all_or_none(message.unmended_row_exponents()) ||
      !is_all_or_none(message.unstated_row_exponents()) ||
      message.unstated_col_exponents().size() != message.unstated_row_exponents().size())
    throw Failure(error(Code::corrupt, "the matrix's scaling arrived damaged"));
  const std::string_view exponents = message.exponents();
  return {.row_exponents = decode_exponents(exponents.substr(0, size)),
          .col_exponents = decode_exponents(exponents.substr(size)),
          .norm1 = message.norm1(),
          .norm_inf = message.norm_inf(),
          .norm_inf_exponent = message.norm_inf_exponent(),
          .size_exponents = decode_exponents(message.size_exponents()),
          .unmended_row_exponents = decode_exponents(message.unmended_row_exponents()),
          .estimated = message.estimated(),
          .unstated_row_exponents = decode_exponents(message.unstated_row_exponents()),
          .unstated_col_exponents = decode_exponents(message.unstated_col_exponents())};
}

lu::Placement decode_placement(const wire::Prepare& plan) {
  lu::Placement placement{.holders = {plan.holders().begin(), plan.holders().end()},
                          .first_steps = {plan.first_steps().begin(), plan.first_steps().end()}};
  for (const auto& peer : plan.worker_group()) placement.worker_slots.push_back({.site = peer.site()});
  return placement;
}

wire::StoredBlock encode(const store::Holding& holding) {
  wire::StoredBlock block;
  block.set_index(holding.id.index);
  block.set_digest(holding.id.digest);
  for (const std::string& holder : holding.holders) block.add_holders(holder);
  return block;
}

wire::StoredBlock encode(const matrix::Part& part) {
  return encode(store::Holding{{{}, part.index, part.digest}, part.holders});
}

matrix::Part decode(const wire::StoredBlock& part) {
  return {part.index(), part.digest(), {part.holders().begin(), part.holders().end()}};
}

std::vector<matrix::Part> decode(const google::protobuf::RepeatedPtrField<wire::StoredBlock>& parts) {
  std::vector<matrix::Part> decoded;
  for (const wire::StoredBlock& part : parts) decoded.push_back(decode(part));
  return decoded;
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
  validate(is_below(winners.first_step(), log.steps() + 1), "the log has no gaps");
  const Index end = layout.first_col(winners.first_step()) + winners.rows_size();
  validate(end <= layout.n() && (end == layout.n() || end % layout.panel_width() == 0) &&
               all_below(winners.rows(), layout.n()),
           "the log grows by whole steps of the matrix's rows");
  const Index known = layout.first_col(log.steps()) - layout.first_col(winners.first_step());
  const std::span<const Index> rows(winners.rows().data(), winners.rows().size());
  if (known < std::ssize(rows)) log.extend(rows.subspan(known));
}

}  // namespace farsolve::job
