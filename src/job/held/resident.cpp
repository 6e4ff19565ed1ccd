#include "job/held/resident.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "job/passes/input.hpp"
#include "job/passes/open_source.hpp"
#include "job/passes/proof.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/guests.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "matrix/patches/chain.hpp"
#include "numeric/stated_scaling.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "numeric/system/doubled_products.hpp"
#include "numeric/system/plain_product.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using numeric::Products;
using numeric::RowBlock;
using numeric::Scaling;
using numeric::Summation;
using numeric::View;

// For each thread, counted in FP32: about ten seconds.
constexpr double kMostFlops = 1.5e12;
// One thread reads all the factors for a single right-hand side.
constexpr Bytes kMostFactorBytes = kGiB;
constexpr Bytes kOverhead = 4 * kMiB;  // which also bounds the number of tiny ones
// From here on, FP32 factors gain less than two digits a step.
constexpr double kConditionForFp64 = 1e6;
constexpr Index kPanelWidth = 256;
constexpr Index kRowsInTask = 256;
constexpr Index kPartsFetchedAtOnce = 6;
constexpr Index kLeastColumnsForThread = 16;

Bytes factor_size(const pb::Job& job, pb::Precision precision) {
  return job.n() * job.n() * numbers_per_entry(job.matrix().dtype()) * number_bytes(precision);
}

// In short tasks, so that those of jobs get their turns in between.
numeric::Tasks on_threads(Index threads) {
  return [threads](Index count, const std::function<void(Index)>& task) {
    for_each_index(count, threads, [&](Index i) { offload(Lane::compute, [&] { task(i); }); }).value();
  };
}

// Every exact entry of A.
template <numeric::Entry E>
class WholeMatrix {
 public:
  WholeMatrix(const Services& services, const pb::Job& job)
      : shape_(matrix_shape(services, job)), threads_(services.directory.self().threads) {
    const pb::PatchHolders holders = job.matrix().has_patched()
                                         ? matrix::locate_patches(services.store, job.matrix())
                                         : pb::PatchHolders();
    const auto parts = parts_in(services, job, shape_, locate_blocks(services, job, {}), holders);
    std::vector<matrix::Part> located;
    for (const wire::StoredBlock& part : parts) located.push_back(decode(part));
    const matrix::Rows rows(open_source(services, job, holders), std::move(located), kPartsFetchedAtOnce);
    if (checksum_of_order(rows.shape()) != checksum_of_order(shape_))
      throw Failure(error(Code::corrupt, "its host has read it in another order"));
    rows.for_each_part([&](const matrix::Part& part) {
      Digest content;
      rows.scan_tiles(part.showing(&content), [&](const matrix::Tile& tile) {
        for (Index i = 0; i < tile.rows; ++i)
          shape_.spread_row(tile, i, row(shape_.rows.member(tile.first_row + i)).template as<double>());
      });
      if (content == content_to_show(parts[part.index])) return;
      probe("proof.refused_resident");
      throw Failure(error(Code::corrupt, "its part {} does not have the sender's checksum", part.index));
    });
    offload(Lane::io, [&] { checksum_ = checksum(rows_.view()); });
  }

  // The store checks its parts at every pass, and so must this.
  void check() const {
    bool is_intact = true;
    offload(Lane::io, [&] { is_intact = checksum(rows_.view()) == checksum_; });
    if (!is_intact) throw Failure(error(Code::corrupt, "its host's copy of the matrix was damaged"));
  }

  Scaling find_scaling() const {
    numeric::Equilibration equilibration(shape_.n);
    each_block(1, [&](Index first_row, RowBlock<E> rows) { equilibration.add(first_row, rows); });
    return equilibration.scaling();
  }

  numeric::ScalingPasses scaling_passes() const {
    const auto measure_columns = [this](const Scaling& of_rows) {
      numeric::ColumnSizes sizes(shape_.n);
      each_block(1, [&](Index first_row, RowBlock<E> rows) {
        sizes.add(rows, std::span(of_rows.row_exponents).subspan(first_row));
      });
      return sizes;
    };
    const auto measure_rows = [this](const Scaling& of_columns) {
      std::vector<numeric::RowSize> sizes(shape_.n);
      each_block(threads_, [&](Index first_row, RowBlock<E> rows) {
        numeric::measure_rows(of_columns, rows, std::span(sizes).subspan(first_row, rows.rows));
      });
      return sizes;
    };
    return {measure_columns, measure_rows};
  }

  const numeric::TransposedScaling& transposed_scaling() {
    const auto turn = scaling_.acquire();
    if (transposed_scaling_) return *transposed_scaling_;
    const std::vector<int> zeros(shape_.n);
    const numeric::ColumnSizes columns = scaling_passes().measure_columns({zeros, zeros});
    return transposed_scaling_.emplace(columns, scaling_passes().measure_rows(columns.scaling()));
  }

  const Scaling& state_scaling(const std::vector<int>& size_exponents, bool transpose) {
    return transposed_scaling_.emplace(stated_scaling(scaling_passes(), size_exponents, transpose)).of_stored;
  }

  template <numeric::Scalar T>
  Matrix<T> scaled(const Scaling& scaling, const Buffer& memory) const {
    std::vector<Index> columns(shape_.n);
    std::iota(columns.begin(), columns.end(), 0);
    const Matrix<T> s(memory, shape_.n, shape_.n);
    each_block(threads_, [&](Index first_row, RowBlock<E> rows) {
      numeric::scaled_columns<T>(scaling, first_row, rows, columns,
                                 s.row_range(first_row, first_row + rows.rows));
    });
    return s;
  }

  Products<E> multiply(const Scaling& scaling, View<const E> x, Summation summation) const {
    const auto sums = Products<E>::zeros(x.rows, x.cols, summation);
    each_block(threads_, [&](Index first_row, RowBlock<E> rows) {
      numeric::multiply_rows_into<E>(scaling, {first_row, rows}, x, sums, first_row);
    });
    return sums;
  }

  Products<E> multiply_adjoint(const Scaling& scaling, View<const E> y, Summation summation) const {
    numeric::AdjointProducts<E> sums(scaling, y, summation);
    for_each_index(threads_, threads_, [&](Index strip) {
      each_block(1, [&](Index first_row, RowBlock<E> rows) {
        sums.add_rows({y.rows * strip / threads_, y.rows * (strip + 1) / threads_}, first_row, rows);
      });
    }).value();
    return sums.sums();
  }

 private:
  Buffer row(Index i) const { return rows_.slice(i * shape_.row_size(), shape_.row_size()); }

  void each_block(Index threads, const std::function<void(Index first_row, RowBlock<E>)>& visit) const {
    on_threads(threads)(ceil_div(shape_.n, kRowsInTask), [&, n = shape_.n](Index task) {
      const Index first = task * kRowsInTask;
      visit(first, {&rows_.as<const E>()[first * n], std::min(kRowsInTask, n - first), n});
    });
  }

  const matrix::Shape shape_;
  const Index threads_;
  const Buffer rows_ = Buffer::allocate(shape_.n * shape_.row_size());
  std::uint64_t checksum_ = 0;
  Semaphore scaling_{1};
  std::optional<numeric::TransposedScaling> transposed_scaling_;
};

// An image has the factors, and then the order of the rows.
Bytes image_size(Index n, Bytes scalar_bytes) {
  return round_up(n * n * scalar_bytes, sizeof(Index)) + n * Bytes(sizeof(Index));
}
std::span<Index> order_in(const Buffer& image, Index n) { return image.as<Index>().last(n); }

template <numeric::Scalar T>
using SharedLu = std::shared_ptr<const numeric::ReferenceLu<T>>;

template <numeric::Scalar T, numeric::Entry E>
SharedLu<T> factor(const WholeMatrix<E>& a, const Scaling& scaling, Index threads, FactorImage& image) {
  const Index n = std::ssize(scaling.row_exponents);
  const Buffer memory = image.allocate(image_size(n, sizeof(T)));
  const auto lu = std::make_shared<const numeric::ReferenceLu<T>>(
      a.template scaled<T>(scaling, memory), kPanelWidth, numeric::RowDistribution::cyclic(n, n, 1, 1),
      numeric::Multiplication::full, on_threads(threads));
  std::ranges::copy(lu->order(), order_in(memory, n).begin());
  image.note_filled();
  return lu;
}

template <numeric::Scalar T>
SharedLu<T> factors_in(const Buffer& image, Index n) {
  SharedLu<T> lu;
  offload(Lane::compute, [&, order = order_in(image, n)] {
    lu = std::make_shared<const numeric::ReferenceLu<T>>(
        Matrix<T>(image, n, n), std::vector<Index>(order.begin(), order.end()), kPanelWidth);
  });
  return lu;
}

template <numeric::Scalar T, numeric::Entry E>
numeric::RemoteSystem<E> system_of(const std::shared_ptr<WholeMatrix<E>>& a, const Scaling& scaling,
                                   const SharedLu<T>& lu, Index threads) {
  const auto solve = [lu, threads](numeric::Op op, View<const E> b) {
    const Matrix<E> x(b.rows, b.cols);
    const Index shares = std::min(threads, ceil_div(b.cols, kLeastColumnsForThread));
    on_threads(threads)(shares, [&](Index share) {
      const Index first = b.cols * share / shares, end = b.cols * (share + 1) / shares;
      const Matrix<T> y = numeric::converted<T, E>(b.col_range(first, end));
      lu->solve(op, y);
      std::copy_n(y.data, y.rows * y.cols, x.column(first));
    });
    return x;
  };
  return {scaling, std::numeric_limits<numeric::RealOf<T>>::epsilon() / 2, solve,
          std::bind_front(&WholeMatrix<E>::multiply, a, scaling)};
}

}  // namespace

Bytes resident_size(const pb::Job& job, pb::Precision precision) {
  return kOverhead + job.n() * job.n() * entry_bytes(job.matrix().dtype()) + factor_size(job, precision);
}

bool is_served_by_fp32(const pb::Job& job) {
  return job.attempts().rbegin()->precision() != pb::FP64 &&
         job.accuracy().condition_estimate() <= kConditionForFp64;
}

// A computed matrix is what most workers make of it, which one alone cannot tell.
bool is_worth_residence(const pb::Job& job, pb::Precision precision, Index threads) {
  const double flops = 2.0 / 3 * std::pow(job.n(), 3) * double(products_per_entry(job.matrix().dtype())) *
                       double(number_bytes(precision) / number_bytes(pb::FP32));
  return !job.matrix().has_computed() && flops <= kMostFlops * double(threads) &&
         factor_size(job, precision) <= kMostFactorBytes;
}

HeldSystem make_resident(const Services& services, const pb::Job& job, pb::Precision precision,
                         FactorImage& image) {
  pb::Job described = job;
  described.set_id(guest_id(job.id()));
  pb::Attempt attempt;
  attempt.set_dtype(job.matrix().dtype());
  attempt.set_precision(precision);
  attempt.set_scales(job.attempts().rbegin()->scales());
  attempt.set_scaled_for_transpose(attempt.scales() != 0 && job.options().transpose());
  assign(described.mutable_attempts(), std::array{attempt});
  return with_scalar(attempt, [&]<class T>(T) -> HeldSystem {
    using E = numeric::EntryOf<T>;
    std::shared_ptr<WholeMatrix<E>> a;
    SharedLu<T> lu;
    side_by_side([&] { a = std::make_shared<WholeMatrix<E>>(services, job); },
                 [&] {
                   const Buffer memory = image.allocate(image_size(job.n(), sizeof(T)));
                   if (image.fetch(services.rpc)) lu = factors_in<T>(memory, job.n());
                 });
    Scaling scaling = a->find_scaling();
    if (const auto flaw = flaw_in(scaling)) throw Failure({Code::corrupt, flaw->detail});
    if (attempt.scales() != 0)
      scaling = a->state_scaling(read_size_exponents(services.store, job), job.options().transpose());
    const Index threads = services.directory.self().threads;
    if (!lu) lu = factor<T>(*a, scaling, threads, image);
    numeric::RemoteSystem<E> system = system_of<T>(a, scaling, lu, threads);
    run_in_fibers(system);
    system.seed = seed_of(job);
    const auto multiply_unscaled = [a, plain = numeric::without_row_scales(scaling)](View<const E> x) {
      return a->multiply(plain, x, Summation::working);
    };
    const auto answering = [&](double roundoff) {
      system.factor_roundoff = roundoff;
      return held_system<E>(services, described,
                            {system, std::bind_front(&WholeMatrix<E>::transposed_scaling, a),
                             std::bind_front(&WholeMatrix<E>::multiply_adjoint, a), multiply_unscaled});
    };
    // Factors in FP64 have the last word, so each search judges the matrix anew. Taken for ones in FP32, they
    // need not.
    const HeldSystem last = answering(system.factor_roundoff);
    const HeldSystem first = precision == pb::FP64 && is_served_by_fp32(job)
                                 ? answering(std::numeric_limits<float>::epsilon() / 2)
                                 : HeldSystem();
    return [a, first, last](const wire::SolveHeld& request, const Buffer& b) {
      HeldAnswer found = (first ? first : last)(request, b);
      if (first && found.findings.verdict != numeric::Verdict::solved) found = last(request, b);
      return a->check(), found;
    };
  });
}

}  // namespace farsolve::job
