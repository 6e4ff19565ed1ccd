#include "job/passes/proof.hpp"

#include "core/probe.hpp"
#include "matrix/sources/part_blocks.hpp"
#include "matrix/sources/tally.hpp"

namespace farsolve::job {
namespace {

template <class T>
std::uint64_t checksum_of(const std::vector<T>& values, std::uint64_t seed) {
  return checksum({reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)}, seed);
}

}  // namespace

std::uint64_t checksum_of_order(const matrix::Shape& shape) {
  std::vector<Index> starts;
  for (Index part = 0; part < shape.parts(); ++part) starts.push_back(shape.start(part));
  return checksum_of(shape.rows.members(),
                     checksum_of(shape.cols.members(), checksum_of(starts, checksum(shape.patches))));
}

wire::Premises premises_of(std::uint64_t order, const numeric::Scaling& scaling, const Buffer& argument) {
  wire::Premises premises;
  premises.set_order(order);
  premises.set_scales(checksum_of(scaling.row_exponents, checksum_of(scaling.col_exponents, 1)));
  premises.set_argument(checksum(argument.view(), argument.size()));
  return premises;
}

void check_against_sender(const pb::Coding& coding, std::span<const matrix::Part> strips) {
  Digest all;
  for (const matrix::Part& strip : strips) matrix::add_content(all, matrix::content_of(strip));
  if (all != coding.sum())
    throw Failure(
        error(Code::corrupt, "the stored parts of A do not add up to the sum that its sender took"));
}

Digest content_to_show(const wire::StoredBlock& part) {
  return matrix::with_tally(matrix::content_of(decode(part)), part.tally());
}

bool Proof::has_premises(const std::string& reader, const wire::PartsRead& reply) const {
  if (!reply.has_premises()) return probe("proof.believed_earlier_release"), true;
  const wire::Premises& used = reply.premises();
  if (used.order() != meant_.order()) return disproofs_.note(reader, Other::order), false;
  if (used.scales() != meant_.scales()) return disproofs_.note(reader, Other::scales), false;
  if (used.argument() != meant_.argument()) return disproofs_.note(reader, Other::argument), false;
  return true;
}

bool Proof::has_entries(const std::string& reader, const wire::PartsRead& reply, Index place,
                        const wire::StoredBlock& part) const {
  // Sound bands do not show that the reader's copy of the part is sound.
  if (is_exact_ && end_band_ < kMaxOrder) {
    const std::vector<matrix::Part> slabs = matrix::blocks_of(decode(part));
    const Digest content = matrix::content_of(std::span(slabs).subspan(first_band_, end_band_ - first_band_));
    if (place < reply.contents_size() && reply.contents(int(place)) == content) return true;
    return disproofs_.note_entries(reader, part.index()), false;
  }
  if (!is_exact_ || (!reply.has_premises() && !disproofs_.doubts(part.index()))) return true;
  const Digest shown = place < reply.contents_size() ? reply.contents(int(place)) : Digest();
  if (!shown.starts_with(matrix::content_of(decode(part))))
    return disproofs_.note_entries(reader, part.index()), false;
  disproofs_.note_proved(part.index());
  // The tally is from the patches as they were sent, so what is stored is not to blame for another.
  if (shown != content_to_show(part)) return disproofs_.note(reader, Other::entries), false;
  return true;
}

}  // namespace farsolve::job
