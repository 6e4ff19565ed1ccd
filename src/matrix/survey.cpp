#include "matrix/survey.hpp"

#include <ranges>

#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/part_scales.hpp"
#include "matrix/sources/coded.hpp"

namespace farsolve::matrix {
namespace {

// Of all surveys together, at 32 bytes each. The latest stays, however large.
constexpr Index kMostColumns = 1'500'000;
constexpr std::size_t kMostSurveys = 64;

}  // namespace

void SlabSurvey::add(codec::ConstTile tile) {
  if (!magnitudes_) magnitudes_.emplace(tile.shape.rows);
  magnitudes_->add<double>({tile.data, tile.shape.rows, tile.shape.row_numbers()});
}

std::shared_ptr<Surveys::Survey> Surveys::find(const std::string& bucket) {
  const auto found =
      std::ranges::find_if(surveys_, [&](const auto& survey) { return survey->shape.bucket == bucket; });
  if (found == surveys_.end()) return nullptr;
  surveys_.splice(surveys_.begin(), surveys_, found);
  return surveys_.front();
}

std::shared_ptr<Surveys::Survey> Surveys::begin(const Shape& shape) {
  Index columns = shape.n;
  std::size_t count = 1;
  surveys_.remove_if([&](const auto& other) {
    return other->shape.bucket == shape.bucket || (columns += other->shape.n) > kMostColumns ||
           ++count > kMostSurveys;
  });
  return surveys_.emplace_front(new Survey{shape, numeric::Equilibrations(shape.n)});
}

void Surveys::note(const Shape& shape, Index part, const Digest& digest, const Buffer& rows) {
  require(rows.size() == shape.rows_in(part) * shape.row_size(), "a part has all its rows");
  std::shared_ptr<Survey> survey = find(shape.bucket);
  if (!survey || survey->shape != shape) survey = begin(shape);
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

void Surveys::note(store::Store& store, const std::shared_ptr<const codec::Cut>& cut,
                   const store::BlockId& block, const SlabSurvey& slab) {
  require(slab.magnitudes_.has_value(), "a slab has tiles");
  std::shared_ptr<Survey> survey = find(block.bucket);
  if (!survey || survey->cut != cut) {
    const Shape shape(block.bucket, *cut);
    if (!survey || survey->shape != shape) survey = begin(shape);
    survey->cut = cut;
  }
  const Index strip = cut->strip_of(block.index);
  if (survey->parts.contains(strip)) return;
  Unfinished& unfinished =
      survey->unfinished.try_emplace(strip, Unfinished{numeric::RowMagnitudes(survey->shape.rows_in(strip))})
          .first->second;
  // Of two versions of a slab the first counts, and its mark shows whether the matrix has that one.
  if (!unfinished.slabs.emplace(block.index, Part{block.index, block.digest}).second) return;
  unfinished.magnitudes.add(*slab.magnitudes_);
  if (std::ssize(unfinished.slabs) < cut->bands()) return;
  if (!finishing_) finishing_.emplace(this_runtime());
  finishing_->spawn([&store, survey, cut, strip] {
    const auto turn = survey->turn.acquire();
    const Unfinished whole = std::move(survey->unfinished.extract(strip).mapped());
    std::vector<Part> slabs;
    std::ranges::copy(std::views::values(whole.slabs), std::back_inserter(slabs));
    const Part part = part_of(strip, slabs);
    std::ignore = capture([&] {
      if (survey->parts.contains(strip)) return;
      const Rows rows(coded_source(store, survey->shape, cut, 0), {}, 1);
      Equilibrator(rows, survey->found).add(part, {.magnitudes = &whole.magnitudes});
      survey->parts[strip] = part.digest;
      survey->magnitudes[strip] = std::make_shared<const numeric::RowMagnitudes>(whole.magnitudes);
    });
  });
}

std::shared_ptr<const numeric::RowMagnitudes> Surveys::magnitudes_of(const Shape& shape, const Part& strip) {
  const auto survey = find(shape.bucket);
  const bool is_known = survey && survey->magnitudes.contains(strip.index) && survey->shape == shape &&
                        mark_of(survey->parts.at(strip.index)) == mark_of(strip.digest);
  return is_known ? survey->magnitudes.at(strip.index) : nullptr;
}

numeric::Equilibrations Surveys::equilibrate(const Rows& rows, const std::map<Index, PartMark>& marks) {
  const Shape& shape = rows.shape();
  std::optional<numeric::Equilibrations> found;
  std::map<Index, Digest> noted;
  if (const auto survey = find(shape.bucket); survey && survey->shape == shape) {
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
    if (shape.is_coded()) probe("survey.decoded_strip");
    const auto known = magnitudes_of(shape, part);
    equilibrator.add(part,
                     {noted.contains(part.index) ? numeric::Count::out : numeric::Count::in, known.get()});
  });
  return std::move(*found);
}

}  // namespace farsolve::matrix
