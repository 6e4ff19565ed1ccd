// What a worker does between a coded matrix's last byte and its rough tiles, at any size: the order of the
// whole matrix, from its near tiles alone, and then one block's rounds, with the strips that have its rows.
#include <CLI/CLI.hpp>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <ranges>
#include <thread>

#include "codec/encoder.hpp"
#include "codec/order/ordering.hpp"
#include "codec/slabs/slab.hpp"
#include "core/idle_buffers.hpp"
#include "core/probe.hpp"
#include "core/runtime/event_loop.hpp"
#include "job/worker/low_rank/coded_run_reader.hpp"
#include "matrix/largest_entries.hpp"
#include "matrix/sources/slab_source.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "numeric/low_rank/ordering/ordering.hpp"
#include "passes.hpp"
#include "ratios/matrices.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric::low_rank;
using numeric::Scaling;

constexpr Index kNearTiles = 10, kSampled = 16;

void on_threads(Index count, const std::function<void(Index)>& body) {
  std::atomic<Index> next = 0;
  std::vector<std::jthread> threads;
  for (int k = 0; k < 4; ++k) {
    threads.emplace_back([&] {
      for (Index i; (i = next++) < count;) body(i);
    });
  }
}

double cpu_s_of(const auto& work) {
  const std::clock_t start = std::clock();
  work();
  return double(std::clock() - start) / CLOCKS_PER_SEC;
}

// Generating takes far longer than what is timed, so its results may be kept in a folder.
Buffer kept_in(const std::filesystem::path& folder, const std::string& name,
               const std::function<Buffer()>& make) {
  if (folder.empty()) return make();
  if (!std::filesystem::exists(folder / name)) {
    const Buffer made = make();
    std::ofstream(folder / name, std::ios::binary) << made.view();
  }
  const Buffer bytes = Buffer::allocate(Bytes(std::filesystem::file_size(folder / name)));
  std::ifstream(folder / name, std::ios::binary).read(reinterpret_cast<char*>(bytes.data()), bytes.size());
  return bytes;
}

class SlabsInMemory final : public matrix::SlabSource {
 public:
  SlabsInMemory(const Matrix& a, std::shared_ptr<const codec::Cut> cut)
      : SlabSource({"matrix", *cut}, cut), a_(a), weights_(codec::identity_of(*cut)) {}

  std::vector<double> tile(Index strip, Index cluster) const {
    std::vector<double> numbers(cut()->tile_shape(strip, cluster).numbers());
    a_.read(cut()->rows().cluster(strip), cut()->cols().cluster(cluster), numbers);
    return numbers;
  }

  Buffer code(Index strip, codec::Effort effort) const {
    std::vector<Buffer> slabs(cut()->bands());
    on_threads(cut()->bands(), [&](Index band) {
      codec::Encoder encoder;
      std::vector<std::string> tiles;
      for (Index k = cut()->first_cluster(band); k < cut()->first_cluster(band + 1); ++k) {
        const codec::Shape shape = cut()->tile_shape(strip, k);
        tiles.emplace_back(encoder.encode({tile(strip, k).data(), shape, shape.row_numbers()}, effort));
      }
      slabs[band] = codec::join_slab(tiles);
    });
    return join_buffers(slabs);
  }

  matrix::Part add(Index strip, const Buffer& coded) {
    slabs_[strip] = split_buffers(coded, cut()->bands());
    return matrix::part_of(strip, std::vector(cut()->bands(), matrix::Part{0, Digest(64, 0)}));
  }

  void read_ahead(const matrix::Part&) const override {}

 private:
  Buffer get(const matrix::Part& slab, const matrix::Part& strip) const override {
    return slabs_.at(strip.index)[cut()->band_of(slab.index)];
  }

  const codec::Identity& weights() const override { return weights_; }

  const Matrix& a_;
  const codec::Identity weights_;
  std::map<Index, std::vector<Buffer>> slabs_;
};

// By strip: the clusters in which a sample of it is largest, beside the other strips' samples, and those of
// the diagonal, which a sample may miss.
std::vector<std::vector<Index>> near_clusters(const Matrix& a, const codec::Cut& cut) {
  const auto sample_of = [](const codec::Order& order, Index cluster) {
    std::vector<Index> some;
    for (Index k = 0; k < kSampled; ++k)
      some.push_back(order.cluster(cluster)[k * std::ssize(order.cluster(cluster)) / kSampled]);
    return some;
  };
  const numeric::Matrix<double> sizes(cut.strips(), cut.cols().clusters());
  on_threads(sizes.cols, [&](Index cluster) {
    std::vector<double> numbers(kSampled * kSampled * numbers_per_entry(a.dtype()));
    for (Index strip = 0; strip < sizes.rows; ++strip) {
      a.read(sample_of(cut.rows(), strip), sample_of(cut.cols(), cluster), numbers);
      sizes(strip, cluster) = std::sqrt(digits::sum_of_squares(numbers));
    }
    const double largest = *std::max_element(sizes.column(cluster), sizes.column(cluster) + sizes.rows);
    for (Index strip = 0; strip < sizes.rows; ++strip) sizes(strip, cluster) /= largest + 1e-300;
  });
  std::vector<Index> cluster_of(cut.n());
  for (Index cluster = 0; cluster < sizes.cols; ++cluster) {
    for (const Index column : cut.cols().cluster(cluster)) cluster_of[column] = cluster;
  }
  std::vector<std::vector<Index>> near(sizes.rows, std::vector<Index>(sizes.cols));
  for (Index strip = 0; strip < sizes.rows; ++strip) {
    std::iota(near[strip].begin(), near[strip].end(), 0);
    std::ranges::sort(near[strip], std::greater{}, [&](Index cluster) { return sizes(strip, cluster); });
    near[strip].resize(std::min(kNearTiles, sizes.cols));
    for (const Index row : cut.rows().cluster(strip)) {
      if (std::ranges::count(near[strip], cluster_of[row]) == 0) near[strip].push_back(cluster_of[row]);
    }
  }
  return near;
}

template <numeric::Entry E>
Analysis analyse_near_tiles(const Matrix& a, const SlabsInMemory& source, Index width) {
  const codec::Cut& cut = *source.cut();
  const matrix::Shape& shape = source.shape();
  const auto near = near_clusters(a, cut);
  const auto block_of = [&](const std::vector<double>& tile, Index strip, Index cluster) {
    return numeric::RowBlock<E>{reinterpret_cast<const E*>(tile.data()), shape.rows_in(strip),
                                shape.cols.size_of(cluster)};
  };
  const std::vector<Index> columns = shape.cols.members();
  numeric::Equilibration scales(a.n, numeric::RowNorm::sum);
  std::mutex adding;
  on_threads(cut.strips(), [&](Index strip) {
    std::map<Index, std::vector<double>> tiles;
    numeric::RowMagnitudes magnitudes(shape.rows_in(strip));
    for (const Index k : near[strip]) magnitudes.add(block_of(tiles[k] = source.tile(strip, k), strip, k));
    numeric::Equilibration own(a.n, numeric::RowNorm::sum);
    own.begin(shape.rows_of(strip), magnitudes);
    for (const auto& [k, tile] : tiles) own.add_tile(shape.cols.start(k), block_of(tile, strip, k));
    const std::lock_guard lock(adding);
    scales.add(own, columns, numeric::Count::in);
  });
  Surveyor surveyor;
  surveyor.find_neighbours = [&](const Scaling& scaling) {
    const Scaling stored = matrix::in_stored_order(shape, scaling);
    const NeighbourSearch search(stored);
    const Bytes each = Neighbours::record_size(numeric::kRealsIn<E>);
    Neighbours neighbours(a.n, numeric::kRealsIn<E>);
    on_threads(cut.strips(), [&](Index strip) {
      std::vector<std::byte> records(shape.rows_in(strip) * each);
      for (const Index k : near[strip]) {
        search.extend(shape.start(strip), shape.cols.start(k), cut.cols().cluster(k),
                      block_of(source.tile(strip, k), strip, k), std::span(records));
      }
      for (Index i = 0; const Index row : shape.rows_of(strip))
        neighbours.set(row, std::span(records).subspan(i++ * each, each));
    });
    return neighbours;
  };
  surveyor.compute = [](const auto& work) {
    fmt::print("a step of the order: {:.3f} CPU-s\n", cpu_s_of(work));
  };
  // Mending them would take all the entries.
  const Scaling fixed = scales.scaling();
  return analyse(surveyor, numeric::TransposedScaling(fixed, fixed, fixed), width);
}

template <numeric::Entry E>
void time_surveys(const matrix::Rows& rows, const Analysis& analysis) {
  const matrix::LargestEntries largest(rows, matrix::in_stored_order(rows.shape(), analysis.balancing));
  double decoding = 0, surveying = 0, whole = 0, bounded = 0;
  for (const matrix::Part& strip : rows.parts()) {
    std::shared_ptr<const matrix::StripSurvey> survey;
    Buffer expected, found;
    decoding += cpu_s_of([&] { rows.scan_tiles(strip, [](const matrix::Tile&) {}); });
    surveying += cpu_s_of([&] { survey = matrix::StripSurveys().of(rows, strip); });
    whole += cpu_s_of([&] { expected = largest.of<E>(strip, nullptr); });
    bounded += cpu_s_of([&] { found = largest.of<E>(strip, survey.get()); });
    require(found.view() == expected.view(), "the bounds change nothing");
  }
  const auto strips = double(rows.parts().size());
  fmt::print(
      "CPU-s a strip: decoding {:.3f}, a twin's survey {:.3f}, largest entries {:.3f}, by the bounds "
      "{:.3f}\n",
      decoding / strips, surveying / strips, whole / strips, bounded / strips);
}

template <numeric::Entry E>
void time_rounds(const matrix::Rows& rows, const Analysis& analysis, Index block, const Accuracy& accuracy,
                 Bytes memory) {
  const Tiling& tiling = analysis.tiling;
  MemoryLedger ledger(memory);
  job::low_rank::CodedRunReader reader(rows, analysis, accuracy, 1, ledger);
  StripCompressor<E> compressor(analysis, block, accuracy);
  while (!compressor.done()) {
    std::vector<Buffer> runs(tiling.width(block));
    Bytes bytes = 0;
    const double reading = cpu_s_of([&] {
      for (const matrix::Part& strip : rows.parts()) {
        std::vector<job::low_rank::WantedRow> wanted;
        for (Index i = 0; i < tiling.width(block); ++i) {
          const Index position = tiling.starts[block] + i;
          if (rows.shape().part_of(tiling.rows[position]) == strip.index && compressor.wants(i))
            wanted.push_back({position, {compressor.own_tiles(i).begin(), compressor.own_tiles(i).end()}});
        }
        if (!wanted.empty()) reader.read(strip, compressor.order(), wanted);
        for (const auto& row : wanted)
          bytes += (runs[row.position - tiling.starts[block]] = *row.runs).size();
      }
    });
    const Index samples = compressor.order().samples, whole = std::ssize(compressor.order().whole);
    const double working = cpu_s_of([&] {
      compressor.begin_round(std::move(runs));
      for (Index column = 0; column < tiling.blocks(); ++column) compressor.work(column);
      compressor.end_round();
    });
    fmt::print("{} samples, {} whole tiles: {:.1f} MB, read in {:.3f} CPU-s a strip, worked on in {:.3f}\n",
               samples, whole, double(bytes) / 1e6, reading / double(rows.parts().size()), working);
  }
  const Strip made = std::move(compressor).result();
  Bytes rough = 0, fine = 0;
  for (const PackedTiles& tile : made.rough) rough += tile.bytes().size();
  for (const FineTile& tile : made.fine) fine += tile.bytes().size();
  fmt::print("rough tiles {:.2f} MB, fine ones {:.2f}\n", double(rough) / 1e6, double(fine) / 1e6);
}

struct Options {
  std::string example = "dam";
  Index n = 250'000, width = 1024;
  std::vector<Index> samples{0};
  double fine_tolerance = kSixDigits;
  std::string folder;
  Bytes memory_mb = 2048;
  bool polished = false, only_order = false, only_rounds = false, passes = false;
};

template <numeric::Entry E>
void run(const Matrix& a, const Options& options) {
  const auto source = std::make_shared<SlabsInMemory>(
      a, std::make_shared<const codec::Cut>("key", a.dtype(), codec::find_ordering(a, codec::one_thread)));
  const Analysis analysis = job::low_rank::decode_analysis(
      a.n, kept_in(options.folder, "analysis", [&] {
        return job::low_rank::encode_analysis(analyse_near_tiles<E>(a, *source, options.width));
      }));
  if (options.only_order) return;
  const Tiling& tiling = analysis.tiling;
  const Index block = tiling.blocks() / 2;
  std::map<Index, Index> strips;
  for (const Index row : std::span(tiling.rows).subspan(tiling.starts[block], tiling.width(block)))
    ++strips[source->shape().part_of(row)];
  std::vector<matrix::Part> parts;
  for (const Index strip : std::views::keys(strips)) {
    const auto effort = options.polished ? codec::Effort::polished : codec::Effort::plain;
    const auto code = [&] { return source->code(strip, effort); };
    parts.push_back(source->add(strip, kept_in(options.folder, fmt::format("strip{}", strip), code)));
  }
  fmt::print("block {} of {} has {} rows in {} strips\n", block, tiling.blocks(), tiling.width(block),
             parts.size());
  const matrix::Rows rows(source, parts, 1);
  const auto idle_buffers = keep_idle_buffers(kGiB);
  populate(Buffer::allocate(kGiB));
  EventLoop loop;
  block_on(loop, [&] {
    if (options.passes)
      return time_passes<E>(
          rows.others({parts.begin(), parts.begin() + std::min<Index>(2, std::ssize(parts))}),
          matrix::in_stored_order(rows.shape(), analysis.scaling));
    if (!options.only_rounds)
      time_surveys<E>(rows.others({parts.begin(), parts.begin() + std::min<Index>(3, std::ssize(parts))}),
                      analysis);
    for (const Index samples : options.samples) {
      const Accuracy accuracy{.samples = samples > 0
                                             ? samples
                                             : samples_for(options.fine_tolerance, numeric::kRealsIn<E> == 2,
                                                           /*in_bundles=*/true),
                              .fine_tolerance = options.fine_tolerance};
      time_rounds<E>(rows, analysis, block, accuracy, options.memory_mb * kMiB * std::ssize(parts));
    }
  });
}

}  // namespace
}  // namespace farsolve::bench

int main(int argc, char** argv) try {
  using namespace farsolve;
  bench::Options options;
  CLI::App app("Times the order of a coded matrix, and the compression of one block");
  app.add_option("example", options.example);
  app.add_option("-n", options.n);
  app.add_option("-d", options.width, "The width of a block");
  app.add_option("--samples", options.samples, "Widths of the first sketches, to try in turn");
  app.add_option("--fine", options.fine_tolerance, "The fine copy's tolerance, or 0");
  app.add_option("--memory-mb", options.memory_mb, "Of a reader, for each of its strips");
  app.add_option("--keep", options.folder, "For the order and the strips, of one example with one -n and -d")
      ->check(CLI::ExistingDirectory);
  app.add_flag("--polished", options.polished);
  app.add_flag("--only-order", options.only_order);
  app.add_flag("--only-rounds", options.only_rounds);
  app.add_flag("--passes", options.passes, "Times products with two of those strips instead");
  CLI11_PARSE(app, argc, argv);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const bench::Matrix a = bench::example(options.example, options.n, 1);
  a.dtype() == pb::FLOAT64 ? bench::run<double>(a, options) : bench::run<numeric::Complex>(a, options);
} catch (const farsolve::Failure& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
