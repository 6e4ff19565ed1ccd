// Writes some tiles of a matrix, clustered as a sender would, for codec_bench.
#include <CLI/CLI.hpp>
#include <fstream>

#include "codec/base/tile.hpp"
#include "codec/order/ordering.hpp"
#include "ratios/matrices.hpp"

int main(int argc, char** argv) try {
  using namespace farsolve;
  std::string name, path;
  Index n = 250'000, count = 64;
  CLI::App app("Writes random tiles of a matrix");
  app.add_option("matrix", name, "An example's name, or a file")->required();
  app.add_option("output", path)->required();
  app.add_option("--n", n, "Of an example");
  app.add_option("--tiles", count);
  CLI11_PARSE(app, argc, argv);

  const bench::Matrix a =
      std::filesystem::is_regular_file(name) ? bench::file(name) : bench::example(name, n, 1);
  const codec::Ordering ordering = codec::find_ordering(a, codec::one_thread);
  const examples::Noise noise(1);
  std::ofstream file(path, std::ios::binary);
  for (Index k = 0; k < count; ++k) {
    const bench::Indices rows = ordering.rows.cluster(noise.below(2 * k, ordering.rows.clusters()));
    const bench::Indices cols = ordering.cols.cluster(noise.below(2 * k + 1, ordering.cols.clusters()));
    const codec::Shape shape{std::ssize(rows), std::ssize(cols), numbers_per_entry(a.dtype())};
    std::vector<double> numbers(shape.numbers());
    a.read(rows, cols, numbers);
    file.write(reinterpret_cast<const char*>(&shape), sizeof shape);
    file.write(reinterpret_cast<const char*>(numbers.data()), shape.raw_bytes());
  }
  return file.flush() ? 0 : 1;
} catch (const farsolve::Failure& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
