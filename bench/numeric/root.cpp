// How long a ring of one-core holders takes for a root, with a holder for each column. Each runs the real
// engine, one after another, on a clock that counts its CPU time and its waits.
#include <map>

#include "bench/numeric/tiled_system.hpp"
#include "lu/low_rank/engine.hpp"
#include "numeric/timed.hpp"

namespace farsolve::bench {
namespace {

using namespace low_rank::skeleton;
using low_rank::Band;
using low_rank::Bands;

// As between small machines at one site. Moving bytes takes the core's time at either end.
constexpr double kHopS = 0.002, kLinkBytesPerS = 150e6, kCpuSPerByte = 4e-9;

class Ring {
 public:
  Ring(Dtype dtype, Bands bands, low_rank::Accuracy accuracy)
      : dtype_(dtype), bands_(std::move(bands)), accuracy_(accuracy) {}

  void add_holder(const std::vector<low_rank::PackedTiles>& column) {
    const auto engine = lu::low_rank::Engine::create(dtype_, bands_, accuracy_, 0, kGiB);
    const Index number = columns_++;
    engine->take_column(number, 0), engine->supply(number, column);
    pass_on();
    const auto before = sent_;
    auto next = before.begin();
    double clock_s = 0, busy_s = 0;
    for (Index made = 0;;) {
      for (; next != before.end() && next->first <= clock_s; ++next) {
        const double moving_s = 2 * kCpuSPerByte * double(next->second.bytes().size());
        engine->receive(next->second), clock_s += moving_s, busy_s += moving_s;
      }
      const auto task = engine->next_task(number + 1);
      if (!task) {
        clock_s = next->first;
        continue;
      }
      double took_s = 0;
      timed(took_s, task->work);
      clock_s += took_s, busy_s += took_s, work_s_[task->name] += took_s;
      if (const auto panel = task->done()) {
        largest_multiplier_ = std::max(largest_multiplier_, panel->lower.pivots().max_multiplier);
        break;
      }
      for (const Band& band : engine->bands_of(number, made)) sent_.emplace(clock_s, band), ++made;
    }
    end_s_ = clock_s, busiest_s_ = std::max(busiest_s_, busy_s);
  }

  void print(Index height) const {
    std::string work;
    for (const auto& [name, seconds] : work_s_) work += fmt::format(" {} {:.1f}", name, seconds);
    fmt::print("  bands of {}: {:.2f} s; the busiest holder {:.2f}; multipliers up to {:.1f}; CPU s:{}\n",
               height, end_s_, busiest_s_, largest_multiplier_, work);
    std::fflush(stdout);
  }

 private:
  void pass_on() {
    double link_free_s = 0;
    for (const auto& [at_s, band] : std::exchange(sent_, {})) {
      link_free_s = std::max(link_free_s, at_s) + double(band.bytes().size()) / kLinkBytesPerS;
      sent_.emplace(link_free_s + kHopS, band);
    }
  }

  const Dtype dtype_;
  const Bands bands_;
  const low_rank::Accuracy accuracy_;
  Index columns_ = 0;
  std::multimap<double, Band> sent_;  // by when the latest holder had it
  std::map<std::string_view, double> work_s_;
  double end_s_ = 0, busiest_s_ = 0, largest_multiplier_ = 0;
};

template <Entry E>
void print_roots(const Cases& cases, const std::string& family, const examples::Example& example, Index d) {
  const std::string name = fmt::format("{}-{}-{}", family, example.n(), d);
  const TiledSystem<E> system(example, cases, d, cases.keep.empty() ? "" : cases.keep + "/" + name);
  for (const std::string& variant : cases.variants) {
    const Options options = skeleton_options_of(variant);
    if (options.levels == 0) continue;
    TiledMatrix matrix = system.rough(options.tiles);
    const auto levels = run_rounds<LowPrecision<E>>(options, system.tiling, matrix, system.for_each);
    const auto root = std::make_shared<const low_rank::Tiling>(levels.back().merger.tiling());
    fmt::print("{} {}: root {} in {} steps\n", name, variant, root->n(), root->blocks());
    system.for_each(std::ssize(cases.band_heights), [&](Index i) {
      Ring ring(example.dtype(), {root, cases.band_heights[i]}, levels[0].level.options.tiles);
      for (const auto& column : matrix) ring.add_holder(column);
      ring.print(cases.band_heights[i]);
    });
  }
}

}  // namespace

void measure_roots(const Cases& cases) {
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) {
      const auto example = examples::make_example(family, n, cases.seed).value();
      const auto print = example->dtype() == pb::COMPLEX128 ? print_roots<Complex> : print_roots<double>;
      for (const Index d : cases.widths) print(cases, family, *example, d);
    }
  }
}

}  // namespace farsolve::bench
