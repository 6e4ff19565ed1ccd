#include "matrix/survey.hpp"

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/part_scales.hpp"

namespace farsolve::matrix {
namespace {

constexpr Bytes kBytesPerColumn = 32;

}  // namespace

void Surveys::note(const Shape& shape, Index part, const Digest& digest, const Buffer& rows) {
  require(rows.size() == shape.rows_in(part) * shape.row_size(), "a part has all its rows");
  std::shared_ptr<Survey> survey = surveys_.find<Survey>(shape.bucket);
  if (!survey || survey->shape != shape) {
    survey.reset(new Survey{shape, numeric::Equilibrations(shape.n)});
    surveys_.add(ledger_, shape.bucket, survey, kBytesPerColumn * shape.n);
  }
  const auto turn = survey->turn.acquire();
  if (survey->parts.contains(part)) return;
  const Shield so_that_the_part_is_listed;
  offload(Lane::compute, [&] {
    const auto add = [&]<class E>(E) {
      survey->found.add<E>(shape.start(part), {rows.as<const E>().data(), shape.rows_in(part), shape.n});
    };
    shape.dtype == pb::FLOAT64 ? add(double()) : add(numeric::Complex());
  });
  survey->parts[part] = digest;
}

numeric::Equilibrations Surveys::equilibrate_strips(const Rows& rows) {
  numeric::Equilibrations all(rows.shape().n);
  Semaphore adding(1);
  rows.for_each_part([&](const Part& strip) {
    const Buffer scales = strips_.of(rows, strip)->scales;
    const auto turn = adding.acquire();
    offload(Lane::step, [&] { all.add(numeric::Equilibrations::decode(rows.shape().n, scales)); });
  });
  return all;
}

numeric::Equilibrations Surveys::equilibrate(const Rows& rows, const std::map<Index, PartMark>& marks) {
  if (rows.source().cut()) return equilibrate_strips(rows);
  const Shape& shape = rows.shape();
  std::optional<numeric::Equilibrations> found;
  std::map<Index, Digest> noted;
  if (const auto survey = surveys_.find<Survey>(shape.bucket); survey && survey->shape == shape) {
    const auto turn = survey->turn.acquire();
    // Rows can be taken out of the columns' sums, but not out of their maxima. So they must be the matrix's.
    const auto is_true = [&](const auto& part) {
      return marks.contains(part.first) && marks.at(part.first) == mark_of(part.second);
    };
    if (std::ranges::all_of(survey->parts, is_true)) found = survey->found, noted = survey->parts;
  }
  std::vector<Part> differing;
  for (const Part& part : rows.parts()) {
    if (noted.erase(part.index) == 0) differing.push_back(part);
  }
  for (const auto& [index, digest] : noted) differing.push_back({index, digest});
  if (differing.size() >= rows.parts().size()) {
    found.emplace(shape.n), differing = rows.parts(), noted.clear();
  } else {
    probe(noted.empty() ? "survey.spared_reading" : "survey.took_parts_out");
  }

  Equilibrator equilibrator(rows, *found);
  rows.others(differing).for_each_part([&](const Part& part) {
    equilibrator.add(part, {noted.contains(part.index) ? numeric::Count::out : numeric::Count::in});
  });
  return std::move(*found);
}

}  // namespace farsolve::matrix
