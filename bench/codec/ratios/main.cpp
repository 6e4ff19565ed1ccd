// How small whole matrices get, and what that costs. The bits are a mean over random tiles. The times are of
// one whole strip, whose every bit is checked.
#include <CLI/CLI.hpp>

#include "codec/encoder.hpp"
#include "codec/order/ordering.hpp"
#include "codec/slabs/slab.hpp"
#include "codec/strips/cpu_time.hpp"
#include "codec/strips/strip.hpp"
#include "matrices.hpp"

namespace farsolve::bench {
namespace {

using namespace codec;

struct Options {
  std::vector<std::string> names;
  Index n = 250'000, tiles = 256, piped_rows = 0;
  examples::Seed seed = 1;
  bool shuffle = false, transpose = false, polished = false, natural = false, untimed = false;

  Effort effort() const { return polished ? Effort::polished : Effort::plain; }
};

double cpu_s_of(const auto& work) {
  const double start = thread_cpu_s();
  work();
  return thread_cpu_s() - start;
}

// Each is as likely as it is large.
Indices random_cluster(const Order& order, examples::Noise noise, Index draw) {
  const Index place = noise.below(draw, order.size());
  Index k = 0;
  while (order.start(k + 1) <= place) ++k;
  return order.cluster(k);
}

// Adds the bits for a number in each of `count` random tiles of those rows.
void sample_tiles(const Entries& a, Indices rows, const Order& cols, Index count, examples::Noise noise,
                  Effort effort, std::vector<double>& bits) {
  const Index parts = numbers_per_entry(a.dtype());
  std::vector<Indices> clusters;
  std::vector<Index> wanted;
  for (Index k = 0; k < count; ++k) clusters.push_back(random_cluster(cols, noise, k));
  std::map<const Index*, Index> first_of;
  for (const Indices cluster : clusters) {
    if (first_of.emplace(cluster.data(), std::ssize(wanted)).second)
      wanted.insert(wanted.end(), cluster.begin(), cluster.end());
  }
  std::vector<double> numbers(rows.size() * wanted.size() * parts);
  a.read(rows, wanted, numbers);
  const ConstTile all{
      numbers.data(), {std::ssize(rows), std::ssize(wanted), parts}, std::ssize(wanted) * parts};
  static Encoder encoder;
  for (const Indices cluster : clusters) {
    const ConstTile tile = all.block(0, first_of[cluster.data()], all.shape.rows, std::ssize(cluster));
    bits.push_back(8. * double(encoder.encode(tile, effort).size()) / double(tile.shape.numbers()));
  }
}

void print_bits(const std::vector<double>& bits, Index tiles_per_strip) {
  const double strips = double(std::ssize(bits) / tiles_per_strip);
  const double mean = std::reduce(bits.begin(), bits.end()) / double(bits.size());
  double variance = 0;
  for (auto strip = bits.begin(); strip != bits.end(); strip += tiles_per_strip)
    variance +=
        std::pow(std::reduce(strip, strip + tiles_per_strip) / double(tiles_per_strip) - mean, 2) / strips;
  fmt::print("{:5.1f} ± {:3.1f} bits, ratio {:4.1f}", mean, std::sqrt(variance / std::max(strips - 1, 1.)),
             64 / mean);
}

void time_strip(const Matrix& a, Indices rows, const Order& cols, Effort effort) {
  const Order all = Order::natural(a.n);
  const Identity identity("benchmark", a.n, a.n, a.type);
  const Index width = a.n * numbers_per_entry(a.type), height = std::ssize(rows);
  std::vector<double> numbers(height * width);
  a.read(rows, all.members(), numbers);
  const auto row_of = [&](Index i) { return std::span<const double>(numbers).subspan(i * width, width); };
  Strip strip(height, cols, a.type);
  const auto deal = [&] {
    for (Index i = 0; i < height; ++i) strip.put_row(i, row_of(i));
  };
  deal();  // a sender's second strip finds its memory ready
  Terms sent;
  Sum received;
  Encoder encoder;
  Decoder decoder;
  double seconds[] = {cpu_s_of([&] {
                        for (Index i = 0; i < height; ++i) sent += identity.of_row(rows[i], 0, row_of(i));
                      }),
                      cpu_s_of(deal), 0, 0};
  for (Index k = 0; k < cols.clusters(); ++k) {
    const ConstTile raw = strip.tile(k);
    std::vector<double> back(raw.shape.numbers());
    const Tile decoded{back.data(), raw.shape, raw.stride};
    std::string_view coded;
    seconds[2] += cpu_s_of([&] { coded = encoder.encode(raw, effort); });
    seconds[3] += cpu_s_of([&] {
      decoder.decode(coded, decoded).value();
      received += sum_of(identity, rows, cols.cluster(k), decoded);
    });
    require(std::memcmp(back.data(), raw.data, raw.shape.raw_bytes()) == 0, "no bit is lost");
  }
  require(Sum(sent) == received, "the identity is the same at both ends");
  const double gb = 8e-9 * double(numbers.size());
  fmt::print("; CPU-s per GB: identity {:.2f}, deal {:.2f}, encode {:.2f}, decode and check {:.2f}",
             seconds[0] / gb, seconds[1] / gb, seconds[2] / gb, seconds[3] / gb);
}

void print_sampled_bits(const Matrix& a, const Ordering& ordering, const Options& options) {
  const examples::Noise noise(options.seed);
  const Index tiles_per_strip = a.cheap_blocks ? 1 : 32;
  std::vector<double> bits;
  for (Index k = 0; std::ssize(bits) < options.tiles; ++k)
    sample_tiles(a, random_cluster(ordering.rows, noise, k), ordering.cols, tiles_per_strip, noise.branch(k),
                 options.effort(), bits);
  print_bits(bits, tiles_per_strip);
}

void measure_whole(const Matrix& a, const Options& options) {
  double reading_s = 0;
  const Matrix timed(a.n, a.type, a.cheap_blocks, [&](Indices rows, Indices cols, std::span<double> out) {
    reading_s += cpu_s_of([&] { a.read(rows, cols, out); });
  });
  Ordering ordering{Order::natural(a.n), Order::natural(a.n)};
  const double seconds = options.natural ? 0 : cpu_s_of([&] { ordering = find_ordering(timed, one_thread); });
  const examples::Noise noise(options.seed);
  print_sampled_bits(a, ordering, options);
  fmt::print("; order {:.1f} CPU-s, {:.1f} bytes a column", seconds - reading_s,
             double(ordering.cols.encode().size()) / double(a.n));
  if (!options.untimed)
    time_strip(a, random_cluster(ordering.rows, noise, 0), ordering.cols, options.effort());
}

// As senders whose first has only so many rows, from the top.
void measure_piped(const Matrix& a, const Options& options) {
  const Index held = std::min(options.piped_rows, a.n);
  const Matrix top(a.n, a.type, a.cheap_blocks, [&](Indices rows, Indices cols, std::span<double> out) {
    std::vector<Index> own;
    for (const Index i : rows) own.push_back(i * held / a.n);
    a.read(own, cols, out);
  });
  print_sampled_bits(a, {strips_of_parts(a.n, a.type), order_of_columns(top, one_thread)}, options);
}

void measure(const std::string& name, const Options& options) {
  Matrix a = std::filesystem::is_regular_file(name) ? file(name) : example(name, options.n, options.seed);
  if (options.shuffle) a = shuffled(a);
  if (options.transpose) a = transposed(a);
  fmt::print("{:16} {:7} {:10} ", name, a.n, name_of(a.type));
  options.piped_rows > 0 ? measure_piped(a, options) : measure_whole(a, options);
  fmt::print("\n");
  std::fflush(stdout);
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve;
  bench::Options options;
  CLI::App app("The bits for a real number of coded matrices, and the time that coding takes on one core.");
  app.add_option("matrices", options.names, "examples or files; by default dam and the engineering models");
  app.add_option("-n", options.n, "the size of the examples")->capture_default_str();
  app.add_option("--seed", options.seed, "of the examples, and of the sample");
  app.add_option("--tiles", options.tiles, "how many to sample")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--piped", options.piped_rows,
                 "keep the rows' order, and find the columns' from so many rows");
  app.add_flag("--shuffle", options.shuffle, "number the rows and the columns at random");
  app.add_flag("--transpose", options.transpose, "as a sender that holds A by columns");
  app.add_flag("--natural", options.natural, "keep the user's order");
  app.add_flag("--polished", options.polished, "the greater effort");
  app.add_flag("--untimed", options.untimed, "code no whole strip");
  CLI11_PARSE(app, argc, argv);
  if (options.names.empty()) {
    options.names = {"dam"};
    for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
      for (const examples::Family& family : examples::engineering_models(dtype))
        options.names.emplace_back(family.name);
    }
  }
  const Status status = capture([&] {
    for (const std::string& name : options.names) bench::measure(name, options);
  });
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : exit_code_of(status.error().code);
}
