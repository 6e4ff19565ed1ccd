#include <ctime>
#include <map>
#include <numeric>
#include <sstream>

#include "bench/numeric/tiled_system.hpp"

namespace farsolve::bench {
namespace {

using namespace low_rank::skeleton;

// The CPU seconds of the longest chain of tasks.
double chain_of(const FinishedLevel& done) {
  const Level& level = done.level;
  std::vector<double> ends(level.groups());
  for (Index colour = 0; colour < level.options.colours; ++colour) {
    for (Index g = 0; g < level.groups(); ++g) {
      if (level.colours[g] != colour) continue;
      for (const Index h : level.earlier_neighbours(g)) ends[g] = std::max(ends[g], ends[h]);
      ends[g] += done.efforts[g].eliminate_s;
    }
  }
  return std::ranges::max(ends);
}

// Means for a group, unless they say otherwise.
void print_level(const FinishedLevel& done) {
  const auto mean = [](const auto& items, auto of) {
    double sum = 0;
    for (const auto& item : items) sum += double(std::invoke(of, item));
    return sum / double(items.size());
  };
  const auto mb = [&](auto field) { return mean(done.efforts, field) / 1e6; };
  const auto ms = [&](auto field) { return mean(done.efforts, field) * 1e3; };
  fmt::print(
      "  level {}: {} groups leave {} (most {}); MB: column {:.1f}, pieces in {:.1f} (most {:.1f}), out "
      "{:.1f}, "
      "rows out {:.1f}, factors {:.1f}; ms: survey {:.0f}, eliminate {:.0f}, chain {:.0f}, rows {:.0f}, "
      "merge {:.0f}\n",
      done.level.number + 1, done.level.groups(), done.merger.tiling().n(),
      std::ranges::max(done.merger.survivors, {}, &Part::size).size(), mb(&Effort::tiles_in),
      mb(&Effort::pieces_in), double(std::ranges::max(done.efforts, {}, &Effort::pieces_in).pieces_in) / 1e6,
      mb(&Effort::pieces_out), mb(&Effort::rows_out),
      mean(done.factors, [](const GroupFactors& f) { return f.bytes().size(); }) / 1e6, ms(&Effort::survey_s),
      ms(&Effort::eliminate_s), 1e3 * chain_of(done), ms(&Effort::remaining_s),
      1e3 * mean(done.merge_s, std::identity{}));
}

double cpu_seconds_of(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

template <Entry E>
void print_variants(const Cases& cases, const std::string& family, const examples::Example& example,
                    Index d) {
  using T = LowPrecision<E>;
  const std::string name = fmt::format("{}-{}-{}", family, example.n(), d);
  const TiledSystem<E> system(example, cases, d, cases.keep.empty() ? "" : cases.keep + "/" + name);
  std::map<std::pair<double, Index>, TiledMatrix> copies;
  for (const std::string& variant : cases.variants) {
    const Options options = skeleton_options_of(variant);
    TiledMatrix& matrix = copies[{options.tiles.tolerance, options.tiles.bits}];
    if (matrix.empty()) matrix = system.rough(options.tiles);
    std::optional<low_rank::TiledLu<T>> lu;
    const double factor_s =
        cpu_seconds_of([&] { lu.emplace(system.tiling, matrix, options, system.for_each); });
    const auto solve_ms = [&](Index columns) {
      const auto y = Matrix<T>::zeros(example.n(), columns);
      return 1e3 * cpu_seconds_of([&] { lu->solve(Op::plain, y); });
    };
    Bytes root_bytes = 0;
    for (const low_rank::Panel& panel : lu->panels()) root_bytes += panel.size();
    fmt::print(
        "{} {}: root {} in {} steps, {:.0f} MB; {:.1f} CPU s; {:.1f} iterations; a solve {:.0f} ms, of 64 "
        "{:.0f}\n",
        name, variant, lu->tiling().n(), lu->tiling().blocks(), double(root_bytes) / 1e6, factor_s,
        system.iterations(*lu), solve_ms(1), solve_ms(64));
    for (const FinishedLevel& level : lu->levels()) print_level(level);
    std::fflush(stdout);
  }
}

}  // namespace

Options skeleton_options_of(const std::string& variant) {
  Options o;
  const std::map<std::string, Index*> counts{
      {"levels", &o.levels},       {"colours", &o.colours}, {"neighbours", &o.most_neighbours},
      {"most_halo", &o.most_halo}, {"width", &o.width},     {"fewest_groups", &o.fewest_groups},
      {"bits", &o.tiles.bits}};
  const std::map<std::string, double*> sizes{{"tolerance", &o.tolerance},
                                             {"tiles", &o.tiles.tolerance},
                                             {"halo", &o.halo},
                                             {"rank_of_waves", &o.rank_of_waves}};
  std::istringstream words(variant);
  for (std::string name, value; std::getline(words, name, '=') && std::getline(words, value, ',');)
    counts.contains(name) ? void(*counts.at(name) = std::stol(value))
                          : void(*sizes.at(name) = std::stod(value));
  return o;
}

void measure_rounds(const Cases& cases) {
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) {
      const auto example = examples::make_example(family, n, cases.seed).value();
      const auto print =
          example->dtype() == pb::COMPLEX128 ? print_variants<Complex> : print_variants<double>;
      for (const Index d : cases.widths) print(cases, family, *example, d);
    }
  }
}

}  // namespace farsolve::bench
