// What compression, the fine copy and the skeleton rounds send and save, and compact numbers. Whatever is
// accepted is then computed with.
#include "core/api/compact.hpp"
#include "lu/skeleton/sweeps.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"
#include "tests/fuzz/support/tamper.hpp"
#include "tests/unit/lu/skeleton/local_rounds.hpp"

namespace farsolve::fuzz {
namespace {

using namespace lu::skeleton;
using namespace numeric;
using namespace numeric::low_rank;

// These formats have no alignment, so a single byte matters.
Buffer tampered_runs(const Buffer& runs, Choices& choices) {
  std::string bytes(runs.view());
  if (bytes.empty() || choices.ConsumeBool()) return Buffer::copy_of(tampered_bytes(bytes, choices));
  bytes[choices.below(std::ssize(bytes))] = choices.ConsumeIntegral<char>();
  return Buffer::copy_of(bytes);
}

Buffer tampered_proto(const Buffer& message, Choices& choices) {
  return Buffer::copy_of(tampered_message(std::string(message.view()), choices));
}

Buffer with_one_piece(const Buffer& joined, Index count, Choices& choices,
                      Buffer (*tamper)(const Buffer&, Choices&)) {
  std::vector<Buffer> pieces = split_buffers(joined, count);
  Buffer& piece = pieces[choices.below(count)];
  piece = tamper(piece, choices);
  return join_buffers(pieces);
}

// The first level's plan, or its merger.
void forge_link(Rounds rounds, Choices& choices) {
  const Index number = choices.below(2);
  const Buffer link = with_one_piece(rounds.plan.links()[number], 4, choices, tampered_proto);
  rounds.plan = rounds.plan.cut_to(std::span(rounds.plan.digests()).first(number));
  rounds.plan.add(link);
  if (number == 0) rounds.results.clear();
  rounds.run({number == 0 ? Kind::elimination : Kind::remainder, 0, choices.below(rounds.plan.blocks(0))});
}

void forge_piece(Rounds rounds, Choices& choices) {
  const Index group = choices.below(rounds.plan.blocks(0));
  Results& items = rounds.results.at({Kind::elimination, 0, group});
  const Index place = choices.below(std::ssize(items) - kFirstPiece);
  items[kFirstPiece + place] = tampered_tiles(items[kFirstPiece + place], choices);
  std::vector<Index> receivers = rounds.plan.level(0).neighbours[group];
  receivers.insert(std::ranges::upper_bound(receivers, group), group);
  const TaskId receiver{Kind::elimination, 0, receivers[place]};
  rounds.results.erase(receiver.as(Kind::earlier_pieces)),
      rounds.results.erase(receiver.as(Kind::later_pieces));
  rounds.run(choices.ConsumeBool() ? receiver : receiver.as(Kind::remainder));
}

void forge_factors(const Rounds& rounds, Choices& choices) {
  const Index group = choices.below(rounds.plan.blocks(0));
  const Level& level = rounds.plan.level(0);
  Results items = rounds.results.at({Kind::elimination, 0, group});
  if (choices.below(8) == 7) {
    items[kReport] = with_one_piece(items[kReport], 2, choices, tampered_proto);
    return void(Report::decode(level, group, items));
  }
  const GroupFactors factors(level, with_one_piece(items[kFactors], 2, choices, tampered_tiles));
  const Buffer halo = Footprint::of(level, factors).encode();
  const Footprint footprint =
      Footprint::decode(level, factors.group(), choices.below(4) == 3 ? tampered_runs(halo, choices) : halo);
  const Matrix<float> y = gaussian<float>(level.starts.back(), 2, 1);
  for (const Sweep sweep : {Sweep::forward, Sweep::backward}) {
    const Matrix<float> sent(rows_to_send<float>(std::array{&footprint}, sweep, y).buffer(),
                             Footprint::of(level, factors).rows(sends_halo(sweep)), y.cols);
    const Matrix<float> back(Footprint::of(level, factors).rows(!sends_halo(sweep)), y.cols);
    sweep_group<float>(factors, choices.ConsumeBool() ? Op::adjoint : Op::plain, sweep, sent, back);
    take_back<float>(std::array{&footprint}, sweep, back.buffer(), y);
  }
}

// One strip is compressed, from runs of which one may be forged, and one of its fine tiles is then forged.
template <Entry E>
void forge_strip(const ProblemOf<E>& problem, const Analysis& analysis, Choices& choices) {
  const Tiling& tiling = analysis.tiling;
  const RowPacker packer(analysis, kRealsIn<E>);
  StripCompressor<E> compressor(analysis, 0,
                                {.samples = 12 * choices.below(3), .fine_tolerance = kSixDigits});
  for (Index forged = choices.below(4); !compressor.done(); compressor.end_round()) {
    const RowPacker::Prepared order(compressor.order());
    std::vector<Buffer> rows(tiling.width(0));
    for (Index i = 0; i < std::ssize(rows); ++i) {
      if (compressor.wants(i))
        rows[i] = packer.pack<E>(order, i, compressor.own_tiles(i), problem.rows().row(tiling.rows[i]));
    }
    Buffer& row = rows[choices.below(std::ssize(rows))];
    if (forged-- == 0) row = tampered_runs(row, choices);
    compressor.begin_round(std::move(rows));
    for (Index j = 0; j < tiling.blocks(); ++j) compressor.work(j);
  }
  const Strip strip = std::move(compressor).result();
  if (strip.fine.empty()) return;
  const Index j = choices.below(tiling.blocks()), rows = tiling.width(0), cols = tiling.width(j);
  const FineTile tile(tampered_runs(strip.fine[j].bytes(), choices), rows, cols, kRealsIn<E>);
  tile.subtract_product<E>(Matrix<E>::zeros(rows, 2), false, FineTile::spread(gaussian<E>(2, cols, 1)));
  tile.subtract_product<E>(Matrix<E>::zeros(cols, 2), true, FineTile::spread(gaussian<E>(2, rows, 1)));
}

template <Entry E>
struct Analysed {
  ProblemOf<E> problem;
  Analysis analysis = analyse(LocalMatrix<E>::of(problem.rows()), 40);
};

// Any numbers come back to the bit, and any bytes are refused or make the size that was asked for.
void expand_compact_numbers(Choices& choices) {
  std::vector<double> numbers;
  for (Index runs = choices.below(8); runs > 0; --runs) {
    const double number = choices.PickValueInArray<double>(
        {0, -0.0, choices.ConsumeFloatingPoint<float>(), std::bit_cast<double>(choices.number())});
    numbers.insert(numbers.end(), choices.below(300), number);
  }
  const Buffer plain = bytes_of<double>(numbers);
  const Buffer packed = compact(plain.view()).value_or(Buffer());
  require(packed.empty() || expand(packed.view(), plain.size())->view() == plain.view(), "no bit is lost");
  require(expand(tampered_runs(packed, choices).view(), plain.size())->size() == plain.size(),
          "it has the size");
}

}  // namespace

void try_input(std::string_view input) {
  static const Rounds rounds(192, 24);
  static const Analysed<double> real{charged_spheres(4, 30)};
  static const Analysed<Complex> complex{{"helmholtz", 120}};
  Choices choices(input);
  const std::array<std::function<void()>, 6> forgeries{[&] { forge_link(rounds, choices); },
                                                       [&] { forge_piece(rounds, choices); },
                                                       [&] { forge_factors(rounds, choices); },
                                                       [&] { forge_strip(real.problem, real.analysis, choices); },
                                                       [&] { expand_compact_numbers(choices); },
                                                       [&] { forge_strip(complex.problem, complex.analysis, choices); }};
  // Refusing is right.
  std::ignore = capture(forgeries[choices.below(std::ssize(forgeries))]);
}

}  // namespace farsolve::fuzz
