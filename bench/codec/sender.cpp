// What making slabs costs a sender on the cores that it is given, with no line and no cluster.
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "client/formats/array_files.hpp"
#include "client/rows/generated_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/allowance.hpp"
#include "client/upload/lines.hpp"
#include "client/upload/slab_maker.hpp"
#include "codec/strips/choice.hpp"

namespace farsolve::bench {
namespace {

using namespace client;

struct Options {
  std::string matrix = "dam";
  Index n = 250'000;
  double gb = 8;
  bool polished = false;
};

struct Enough {};

// Since the last call.
struct Lap {
  double wall_s, cpu_s;

  static Lap next() {
    static Lap last{};
    rusage used;
    getrusage(RUSAGE_SELF, &used);
    const auto seconds = [](timeval time) { return double(time.tv_sec) + 1e-6 * double(time.tv_usec); };
    const Lap now{Seconds(std::chrono::steady_clock::now().time_since_epoch()).count(),
                  seconds(used.ru_utime) + seconds(used.ru_stime)};
    const Lap before = std::exchange(last, now);
    return {now.wall_s - before.wall_s, now.cpu_s - before.cpu_s};
  }
  void print(std::string_view step) const { fmt::print("{:.2f} s, {:.2f} CPU-s: {}\n", wall_s, cpu_s, step); }
};

void measure(const Options& options) {
  const std::unique_ptr<RowSource> a =
      std::filesystem::is_regular_file(options.matrix)
          ? open_array(options.matrix, Wanted::matrix).value()
          : std::make_unique<GeneratedRows>(examples::make_example(options.matrix, options.n, 1).value());
  const Lines lines(*a);
  const auto threads = [](Index count, const auto& body) { in_parallel(count, reader_count(), body); };
  Lap::next();
  const bool has_like_columns = codec::has_like_columns(lines, threads);
  Lap::next().print(has_like_columns ? "it has like columns" : "it has no like columns");
  codec::Ordering ordering = codec::find_ordering(lines, threads);
  Lap::next().print("the order");
  const codec::Trial trial = codec::try_coding(lines, ordering.rows, ordering.cols, threads);
  Lap::next().print(fmt::format("the trial: {:.1f} bits, for {:.2f} CPU-s per GB", 64 * trial.plain_bytes,
                                1e9 * trial.extra_cpu_s));
  if (lines.are_columns()) std::swap(ordering.rows, ordering.cols);
  SlabMaker maker({"key", a->dtype(), std::move(ordering)}, "job", lines.are_columns());
  std::atomic<Bytes> raw = 0, coded = 0;
  const auto count = [&](Index slab, Buffer bytes) {
    coded += bytes.size();
    if (double(raw += maker.cut().raw_size(slab)) > 1e9 * options.gb) throw Enough();
  };
  try {
    maker.run(lines.source(),
              {std::vector<bool>(maker.cut().slabs(), true),
               [&](Index) { return options.polished ? codec::Effort::polished : codec::Effort::plain; },
               count, memory_for_coding(upload_memory(a->rows() * a->numbers_per_row() * kNumberBytes))});
  } catch (const Enough&) {
  }
  const Lap lap = Lap::next();
  const double gb = 1e-9 * double(raw);
  lap.print(fmt::format("{:.1f} GB in {:.1f} bits, at {:.2f} GB/s and {:.2f} CPU-s per GB", gb,
                        64e-9 * double(coded) / gb, gb / lap.wall_s, lap.cpu_s / gb));
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve;
  bench::Options options;
  CLI::App app("What making slabs costs a sender, with no line and no cluster.");
  app.add_option("matrix", options.matrix, "an example or a file")->capture_default_str();
  app.add_option("-n", options.n, "the size of an example")->capture_default_str();
  app.add_option("--gb", options.gb, "stop after so much of the matrix")->capture_default_str();
  app.add_flag("--polished", options.polished, "the greater effort");
  CLI11_PARSE(app, argc, argv);
  const Status status = capture([&] { bench::measure(options); });
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : exit_code_of(status.error().code);
}
