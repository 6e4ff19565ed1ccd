// Codes the tiles in some files, checks every bit, and prints the sizes and times. tiles.py writes such
// files.
#include <CLI/CLI.hpp>
#include <ctime>
#include <fstream>
#include <map>
#include <numeric>

#include "codec/decoder.hpp"
#include "codec/encoder.hpp"

namespace farsolve::bench {
namespace {

using namespace codec;

struct OwnedTile {
  Shape shape;
  std::vector<double> numbers;

  Tile tile() { return {numbers.data(), shape, shape.row_numbers()}; }
};

// Each is three 64-bit integers, its shape, and then its rows.
std::vector<OwnedTile> read_tiles(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<OwnedTile> tiles;
  for (Shape shape; file.read(reinterpret_cast<char*>(&shape), sizeof shape);) {
    require(shape.is_valid(), "the file has tiles");
    tiles.push_back({shape, std::vector<double>(shape.numbers())});
    file.read(reinterpret_cast<char*>(tiles.back().numbers.data()), shape.raw_bytes());
  }
  return tiles;
}

double cpu_seconds_of(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

// The tiles come from memory, and are decoded into one place, as a worker would.
void measure(const std::string& path, const Kernels& kernels, Effort effort, int runs) {
  std::vector<OwnedTile> tiles = read_tiles(path);
  Encoder encoder(kernels);
  Decoder decoder(kernels);
  OwnedTile back;
  std::vector<double> encoding(tiles.size(), 1e9), decoding = encoding, skimming = encoding;
  std::map<int, double> by_error;  // numbers
  double numbers = 0, bytes = 0, factor_bytes = 0, terms = 0;
  for (int run = 0; run < runs; ++run) {
    for (std::size_t t = 0; t < tiles.size(); ++t) {
      const Tile tile = tiles[t].tile();
      back.shape = tile.shape, back.numbers.resize(tile.shape.numbers());
      std::string_view coded;
      encoding[t] = std::min(encoding[t], cpu_seconds_of([&] { coded = encoder.encode(tile, effort); }));
      decoding[t] =
          std::min(decoding[t], cpu_seconds_of([&] { decoder.decode(coded, back.tile()).value(); }));
      require(std::memcmp(back.numbers.data(), tile.data, tile.shape.raw_bytes()) == 0, "no bit is lost");
      const auto skim = [&] {
        decoder
            .for_each_piece(
                coded, tile.shape, [](auto&&...) { return true; }, [](auto&&...) {})
            .value();
      };
      skimming[t] = std::min(skimming[t], cpu_seconds_of(skim));
      if (run > 0) continue;
      numbers += double(tile.shape.numbers()), bytes += double(coded.size());
      factor_bytes += double(outline_of(coded)->factors_end);
      for (const auto& [piece, factors] : decoder.factors(coded).value()) {
        terms += factors ? double(factors->rank * piece.shape.parts * piece.shape.numbers()) : 0;
        by_error[factors ? (factors->log_error + 3) & -4 : kUnknownError] += double(piece.shape.numbers());
      }
    }
  }
  const auto per_gb = [&](const auto& seconds) {
    return std::reduce(seconds.begin(), seconds.end()) / (8e-9 * numbers);
  };
  fmt::print(
      "{:20} {:5.2f} bits a number, {:5.2f} in factors; {:3.0f} FMAs; CPU-s per GB: encode {:.2f}, decode "
      "{:.2f}, factors alone {:.2f}\n  stated errors:",
      path, 8 * bytes / numbers, 8 * factor_bytes / numbers, terms / numbers, per_gb(encoding),
      per_gb(decoding), per_gb(skimming));
  for (const auto& [log_error, count] : by_error)
    fmt::print(" {} {:.1f}%,", log_error == kUnknownError ? "none" : fmt::format("2^{}", log_error),
               100 * count / numbers);
  fmt::print("\n");
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) {
  using namespace farsolve::codec;
  std::map<std::string, const Kernels*> kernels;
  for (const Kernels* usable : usable_kernels()) kernels[usable->name] = usable;
  const std::map<std::string, Effort> efforts = {
      {"none", Effort::none}, {"plain", Effort::plain}, {"polished", Effort::polished}};

  std::vector<std::string> paths;
  std::string kernel = fastest_kernels().name, effort = "plain";
  int runs = 3;
  CLI::App app("Measures the codec on files of tiles");
  app.add_option("files", paths)->required()->check(CLI::ExistingFile);
  app.add_option("--kernels", kernel)->check(CLI::IsMember(kernels));
  app.add_option("--effort", effort)->check(CLI::IsMember(efforts));
  app.add_option("--runs", runs, "Each tile's best time counts")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  for (const std::string& path : paths)
    farsolve::bench::measure(path, *kernels[kernel], efforts.at(effort), runs);
}
