#include "matrix/sources/computed.hpp"

#include <numeric>
#include <set>

#include "core/api/model.hpp"
#include "core/validation.hpp"

namespace farsolve::matrix {
namespace {

constexpr Bytes kMostRowBytesAtOnce = 32 * kMiB;
// Of a program's CPU time. It covers all of a small matrix, and is little beside a pass over a large one.
constexpr Seconds kTimeForSecondProcesses{0.25};

class ComputedSource final : public Source, public Entries {
 public:
  ComputedSource(Models& models, pb::ComputedMatrix computed, Shape shape, Models::Referee referee)
      : models_(models),
        computed_(std::move(computed)),
        shape_(std::move(shape)),
        referee_(std::move(referee)) {
    validate(shape_.rows.largest() == computed_rows_per_part(shape_.n),
             "a computed matrix has its own parts");
  }

  const Shape& shape() const override { return shape_; }
  const Entries* entries() const override { return this; }
  void read_ahead(const Part&) const override {}

  Buffer read(const Part& part) const override {
    const Index width = numbers_per_entry(shape_.dtype);
    Buffer rows;
    scan_tiles(part, [&](const Tile& tile) {
      if (rows.empty())
        rows = Buffer::allocate(tile.rows * shape_.row_size());  // not while it waits its turn
      for (Index i = 0; i < tile.rows; ++i) {
        std::ranges::copy(tile.numbers.subspan(i * tile.cols * width, tile.cols * width),
                          &rows.as<double>()[(i * shape_.n + tile.first_col) * width]);
      }
    });
    return rows;
  }

  void scan(const Part& part, Bytes stride, const Scanner& scanner) const override {
    const Buffer rows = read(part);
    offload(Lane::compute, [&] {
      for (Bytes at = 0; at < rows.size(); at += stride)
        scanner(at, rows.slice(at, std::min(stride, rows.size() - at)));
    });
  }

  void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const override {
    const Bytes size = shape_.row_size();
    const Index at_once = std::min(std::ssize(rows), ceil_div(kMostRowBytesAtOnce, size));
    evaluate([&](const Fill& fill) {
      const Buffer entries = Buffer::allocate(at_once * size);
      std::vector<Index> all(shape_.n), some;
      std::iota(all.begin(), all.end(), 0);
      for (auto left = rows; !left.empty(); left = left.subspan(some.size())) {
        some.assign(left.begin(), left.begin() + std::min(at_once, std::ssize(left)));
        for (Index& row : some) row += shape_.start(part.index);
        fill(some, all, entries.slice(0, std::ssize(some) * size).as<double>());
        for (Index i = 0; i < std::ssize(some); ++i) scanner(left[i] * size, entries.slice(i * size, size));
      }
    });
  }

  Buffer points() const override {
    std::vector<double> points;
    run([&](Evaluator& evaluator) {
      evaluator.with_process([&](ModelProcess& process) { points = process.points(); });
    });
    const Buffer bytes = Buffer::allocate(std::ssize(points) * kNumberBytes);
    std::ranges::copy(points, bytes.as<double>().begin());
    return bytes;
  }

  void evaluate(const std::function<void(const Fill&)>& work) const override {
    run([&](Evaluator& evaluator) { work(std::bind_front(&Evaluator::fill, &evaluator)); });
  }

  void scan_tiles(const Part& part, const TileVisitor& visit) const override {
    validate(is_below(part.index, shape_.parts()), "a part is in the matrix");
    use_model([&](Model& model) { model.scan(part.index, visit); }, part.index);
  }

  // All workers evaluate one part in common, or they would have nothing to compare until a part moved.
  void vouch() const override {
    if (!model_ || model_->checksums().size() == vouched_.size()) return;
    const Index common = Index(computed_.checksum_key() % std::uint64_t(shape_.parts()));
    if (!model_->checksums().contains(common)) scan_tiles({common}, [](const Tile&) {});
    pb::ModelReport report;
    for (const auto& [part, sum] : model_->checksums()) {
      if (!vouched_.contains(part)) report.add_parts(part), report.add_checksums(sum);
    }
    repeat_in_new_process(report);
    referee_(report);
    vouched_.insert(report.parts().begin(), report.parts().end());
  }

 private:
  // Or else one process could give all passes the same chance value, as of an uninitialised variable.
  void repeat_in_new_process(const pb::ModelReport& report) const {
    std::map<Index, std::uint64_t> fresh;
    for (int i = 0; i < report.parts_size(); ++i) {
      if (!known_before_.contains(report.parts(i))) fresh[report.parts(i)] = report.checksums(i);
    }
    const Seconds left = kTimeForSecondProcesses - repeated_for_;
    if (fresh.empty() || left <= Seconds(0)) return;
    Seconds spent{};
    run([&](Evaluator& evaluator) {
      evaluator.end_process();
      for (const auto& [part, sum] : fresh) {
        if (evaluator.evaluate(tiles_of(shape_.n, shape_.dtype, part)) != sum)
          throw evaluator.fault_of_program(not_deterministic(shape_.n, part));
        evaluator.with_process([&](ModelProcess& process) { spent = process.cpu_time(); });
        if (spent >= left) break;
      }
    });
    repeated_for_ += spent;
  }

  void run(const std::function<void(Evaluator&)>& work) const {
    use_model([&](Model& model) { model.run(work); });
  }

  // The referee hears of a fault directly, since whoever asked for entries would only ask another worker.
  void use_model(const std::function<void(Model&)>& use, std::optional<Index> part = {}) const {
    std::optional<ModelFailure> failure;
    try {
      if (!model_) {
        model_ = models_.open(computed_, shape_.n, shape_.dtype);
        known_before_ = model_->checksums();
      }
      return use(*model_);
    } catch (const ModelFailure& thrown) {
      failure = thrown;
    }
    pb::ModelReport report;
    *report.mutable_fault() = failure->fault;
    if (part) report.mutable_fault()->set_part(*part);
    std::ignore = capture([&] { referee_(report); });
    throw Failure(failure->error);
  }

  Models& models_;
  const pb::ComputedMatrix computed_;
  const Shape shape_;
  const Models::Referee referee_;
  mutable std::shared_ptr<Model>
      model_;  // from its first use: a worker that cannot run it is asked for nothing
  mutable std::set<Index> vouched_;
  mutable std::map<Index, std::uint64_t> known_before_;  // to the worker, from earlier epochs
  mutable Seconds repeated_for_{};
};

}  // namespace

std::shared_ptr<const Source> computed_source(Models& models, pb::ComputedMatrix computed, Shape shape,
                                              Models::Referee referee) {
  return std::make_shared<ComputedSource>(models, std::move(computed), std::move(shape), std::move(referee));
}

}  // namespace farsolve::matrix
