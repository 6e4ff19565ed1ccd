#include "sandbox/checkup.hpp"

#include <algorithm>
#include <bit>
#include <random>
#include <set>

namespace farsolve::sandbox {
namespace {

using Indices = std::vector<Index>;

constexpr Index kWholeUpTo = 2048, kLongestLine = 100'000, kRun = 48;
constexpr Seconds kTimedFor{0.2};
constexpr char kOfState[] = "It may read memory that it has not set, or leave entries unwritten";
constexpr char kOfShape[] =
    "Its vectorised loops may round otherwise than their remainders: build it without -ffast-math, and with "
    "-ffp-contract=off";

// `count` indices, evenly from `first` to `last`.
Indices spread(Index first, Index last, Index count) {
  Indices indices;
  count = std::min(count, last - first + 1);
  for (Index k = 0; k < count; ++k)
    indices.push_back(first + k * (last - first) / std::max<Index>(1, count - 1));
  return indices;
}

// Neighbours, for which kernels take other branches, and unknowns far apart.
Indices sample_of(Index n) {
  if (n <= kWholeUpTo) return spread(0, n - 1, n);
  const Indices scattered = spread(0, n - 1, 101);
  std::set<Index> sample(scattered.begin(), scattered.end());
  for (const Index first : spread(0, n - kRun, 4)) {
    for (Index k = 0; k < kRun; ++k) sample.insert(first + k);
  }
  return {sample.begin(), sample.end()};
}

// Of A, or if there are no columns, of b.
struct Block {
  Block(ModelProcess& model, Indices of_rows, Indices of_cols)
      : rows(std::move(of_rows)), cols(std::move(of_cols)) {
    per_entry =
        numbers_per_entry(model.description().dtype) * (cols.empty() ? model.description().rhs_count : 1);
    numbers.resize(rows.size() * width() * per_entry);
    (cols.empty() ? model.rhs(rows, numbers) : model.fill(rows, cols, numbers)).value();
  }

  Index width() const { return std::max<Index>(1, std::ssize(cols)); }
  double at(Index i, Index j, Index part) const { return numbers[(i * width() + j) * per_entry + part]; }

  Indices rows, cols;
  Index per_entry;
  std::vector<double> numbers;
};

// Asks again for the rows and columns at these places of `known`.
void compare(ModelProcess& model, const Block& known, const Indices& down, const Indices& across,
             std::string_view when, std::string_view advice) {
  Indices rows, cols;
  for (const Index i : down) rows.push_back(known.rows[i]);
  for (const Index j : known.cols.empty() ? Indices() : across) cols.push_back(known.cols[j]);
  const Block again(model, rows, cols);
  for (Index k = 0; k < std::ssize(again.numbers); ++k) {
    const Index entry = k / known.per_entry, i = entry / again.width(), j = entry % again.width();
    const double first = known.at(down[i], across[j], k % known.per_entry), second = again.numbers[k];
    if (std::bit_cast<std::uint64_t>(first) == std::bit_cast<std::uint64_t>(second)) continue;
    throw Failure(error(kProgramsFault, "the model gave other bits {}: row {}{} was {}, and then {}. {}",
                        when, rows[i], cols.empty() ? " of b" : fmt::format(", column {}", cols[j]), first,
                        second, advice));
  }
}

void compare_whole(ModelProcess& model, const Block& known, std::string_view when) {
  const Index height = std::ssize(known.rows), width = known.width();
  compare(model, known, spread(0, height - 1, height), spread(0, width - 1, width), when, kOfState);
}

void compare_other_shapes(ModelProcess& model, const Block& known) {
  std::mt19937_64 random;
  const auto choose = [&](Index count, Index of, bool consecutive) {
    Indices places;
    for (Index k = 0, first = random() % of; k < count; ++k)
      places.push_back((consecutive ? first + k : random()) % of);
    return places;
  };
  for (const bool consecutive : {true, false}) {
    for (const Index height : {1, 2, 3, 7, 37, 200}) {
      for (const Index width : {1, 2, 3, 7, 37, 200}) {
        const Indices down = choose(height, std::ssize(known.rows), consecutive);
        compare(model, known, down, choose(width, known.width(), consecutive),
                "in a request of another shape", kOfShape);
        if (known.cols.empty()) break;
      }
    }
  }
}

Index count_distinct(const std::vector<double>& coordinates) {
  std::vector<std::array<double, 3>> points;
  for (std::size_t k = 0; k < coordinates.size(); k += 3)
    points.push_back({coordinates[k], coordinates[k + 1], coordinates[k + 2]});
  std::ranges::sort(points);
  return std::ranges::unique(points).begin() - points.begin();
}

Seconds own_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return Seconds(time.tv_sec + 1e-9 * time.tv_nsec);
}

// In tiles all over the matrix, as a pass asks for them.
void time_entries(ModelProcess& model, Checkup& checkup) {
  const Index n = model.description().n, height = std::min(n, 2 * kRun);
  const Index width = std::min(n, 14 * kRun / numbers_per_entry(model.description().dtype));
  std::vector<double> tile(ModelProcess::kGoodNumbers);
  std::mt19937_64 random;
  const Indices all = spread(0, n - 1, n);
  const auto any_run = [&](Index count) {
    return std::span(all).subspan(random() % (n / count) * count, count);
  };
  const Seconds before = model.cpu_time(), own_before = own_cpu_time();
  double entries = 0;
  do {
    model.fill(any_run(height), any_run(width), tile).value();
    entries += double(height * width);
  } while (model.cpu_time() - before < kTimedFor && entries < double(n * n));
  checkup.ns_per_entry = 1e9 * (model.cpu_time() - before).count() / entries;
  checkup.ns_of_sandbox = 1e9 * (own_cpu_time() - own_before).count() / entries;
}

}  // namespace

Result<Checkup> check_model(const ModelFiles& files, double parameter, const Limits& limits) {
  return capture([&] {
    auto model = ModelProcess::start(files, parameter, limits).value();
    Checkup checkup{.description = model->description(), .to_open = model->cpu_time()};
    const std::vector<double> points = model->points().value();
    checkup.distinct_points = count_distinct(points);

    const Index n = checkup.description.n;
    const Indices few = spread(0, n - 1, 8), many = spread(0, n - 1, kLongestLine);
    std::vector<Block> blocks;
    for (const auto& shape :
         {std::pair(sample_of(n), sample_of(n)), std::pair(few, many), std::pair(many, few)}) {
      blocks.emplace_back(*model, shape.first, shape.second);
      checkup.entries_compared =
          std::min<Index>(n * n, checkup.entries_compared + shape.first.size() * shape.second.size());
    }
    if (checkup.description.rhs_count > 0) blocks.emplace_back(*model, sample_of(n), Indices());
    for (const Block& block : blocks) compare_whole(*model, block, "the second time");
    for (const Block& block : blocks) compare_other_shapes(*model, block);
    time_entries(*model, checkup);
    checkup.memory = model->resident_size(), checkup.output = model->output();

    model = nullptr;
    model = ModelProcess::start(files, parameter, limits).value();
    if (model->description() != checkup.description || model->points().value() != points)
      throw Failure(
          error(kProgramsFault, "the model gave another n, type or points when it was started again"));
    std::ranges::reverse(blocks);
    for (const Block& block : blocks) compare_whole(*model, block, "when it was started again");
    return checkup;
  });
}

}  // namespace farsolve::sandbox
