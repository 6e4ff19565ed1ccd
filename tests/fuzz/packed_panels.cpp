// The low-rank method's formats, as they are sent and saved: an analysis, a strip's tiles, and a panel.
// Whatever is accepted is then computed with.
#include "job/protocol/low_rank_wire.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/low_rank/substitution.hpp"
#include "tests/fuzz/support/tamper.hpp"
#include "tests/unit/numeric/kernels/kernel_matrices.hpp"

namespace farsolve::fuzz {
namespace {

using namespace numeric;
using namespace numeric::low_rank;

constexpr Index kWidth = 12;

template <Entry E>
class Factorisation {
 public:
  using T = LowPrecision<E>;

  // In the given order, so that rows are swapped.
  Factorisation(const ProblemOf<E>& problem, Accuracy accuracy)
      : accuracy_(accuracy), analysis_(analyse(LocalMatrix<E>::of(problem.rows()), kWidth)) {
    analysis_.tiling = *tiling_ = Tiling::natural(problem.n, kWidth);
    columns_ = compress_all(LocalMatrix<E>::of(problem.rows()), analysis_, accuracy);
    panels_ =
        numeric::low_rank::ReferenceLu<E>(LocalMatrix<E>::of(problem.rows()), analysis_, accuracy).panels();
  }

  void forge(Choices& choices) const {
    const Index kind = choices.below(8);
    kind == 0 ? forge_analysis(choices) : kind == 1 ? forge_tile(choices) : forge_panel(choices);
  }

 private:
  void forge_analysis(Choices& choices) const {
    std::vector<Buffer> pieces = split_buffers(job::low_rank::encode_analysis(analysis_), 3);
    Buffer& piece = pieces[choices.below(3)];
    piece = Buffer::copy_of(tampered_message(std::string(piece.view()), choices));
    const Analysis forged = job::low_rank::decode_analysis(tiling_->n(), join_buffers(pieces));
    forged.from_positions<E>(Op::plain, forged.to_positions<E>(Op::plain, gaussian<E>(tiling_->n(), 1, 1)));
  }

  void forge_tile(Choices& choices) const {
    std::vector<PackedTiles> column = columns_.back();
    PackedTiles& tile = column[choices.below(tiling_->blocks())];
    tile = PackedTiles(tampered_tiles(tile.bytes(), choices));
    factor_last(column, panels_);
  }

  void forge_panel(Choices& choices) const {
    std::vector<Panel> panels = panels_;
    const Index step = choices.below(tiling_->blocks());
    std::vector<Buffer> pieces = split_buffers(panels[step].encode(), 3);
    Buffer& piece = pieces[choices.ConsumeBool() ? 0 : choices.below(3)];
    piece = tampered_tiles(piece, choices);
    const std::string joined(join_buffers(pieces).view());
    panels[step] = Panel::decode(
        *tiling_, Buffer::copy_of(choices.below(8) == 7 ? tampered_bytes(joined, choices) : joined));
    validate(panels[step].step() == step, "a source sends the step that was asked for");

    job::low_rank::report_of(*tiling_, panels[step]);
    const Matrix<T> y = gaussian<T>(tiling_->n(), 2, 1);
    for (const Op op : {Op::plain, Op::adjoint}) {
      for (const Sweep sweep : {Sweep::forward, Sweep::backward})
        substitute<T>(*tiling_, panels[step], op, sweep, y, 0);
    }
    factor_last(columns_.back(), panels);
  }

  // Through the engine, which has checks of its own.
  void factor_last(const std::vector<PackedTiles>& column, const std::vector<Panel>& panels) const {
    const Dtype dtype = std::same_as<E, double> ? pb::FLOAT64 : pb::COMPLEX128;
    const auto engine =
        lu::low_rank::Engine::create(dtype, Bands::whole(tiling_), accuracy_, origin_of(*tiling_), kGiB);
    engine->take_column(tiling_->blocks() - 1, 0);
    engine->supply(tiling_->blocks() - 1, column);
    while (const auto step = engine->next_wanted()) engine->receive(panels[*step].lower);
    while (const auto task = engine->next_task(tiling_->blocks())) task->work(), task->done();
  }

  const Accuracy accuracy_;
  Analysis analysis_;
  const std::shared_ptr<Tiling> tiling_ = std::make_shared<Tiling>();
  std::vector<std::vector<PackedTiles>> columns_;
  std::vector<Panel> panels_;
};

}  // namespace

void try_input(std::string_view input) {
  static const Factorisation smooth(charged_spheres(4, 14), {1e-2, 16}), pivoted(Problem("random", 40), {});
  static const Factorisation complex(ComplexProblem("complex-random", 30), {1e-4, 32});
  Choices choices(input);
  const Index which = choices.below(3);
  // Refusing is right.
  std::ignore =
      capture([&] { which == 0 ? complex.forge(choices) : (which == 1 ? smooth : pivoted).forge(choices); });
}

}  // namespace farsolve::fuzz
