#include "job/coordinator/epoch/held_system.hpp"

#include "core/runtime/memory_ledger.hpp"
#include "job/coordinator/epoch/saved_batches.hpp"
#include "job/protocol/batch.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "numeric/system/plain_product.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using numeric::Verdict;

// The kernels keep sums for a panel of rows in every column, however few rows there are.
constexpr Index kMostColumnsInProduct = 16'384;
constexpr Bytes kBytesPerColumn = kKiB, kCopiesInProduct = 8;
constexpr Seconds kPatienceForRoom{60};

template <numeric::Entry E>
class Answerer {
 public:
  Answerer(const Services& services, pb::Job job, FactoredMatrix<E> matrix)
      : services_(services), job_(std::move(job)), matrix_(std::move(matrix)) {
    numeric::RemoteSystem<E>& system = matrix_.system;
    certificates_[job_.options().transpose()] = system.certificate;
    system.multiply_adjoint = [this](numeric::View<const E> y) {
      return matrix_.multiply_adjoint(matrix_.system.scaling, y, numeric::Summation::working).signed_sum;
    };
  }

  HeldAnswer answer(const wire::SolveHeld& request, const Buffer& b) {
    const pb::Job job = load_case(request);
    if (request.multiplies()) return multiply(job, b);
    const pb::Attempt& attempt = *job.attempts().rbegin();
    if (!scheduler::may_reuse(job, attempt))
      throw Failure(error(Code::failed, "the factors are in the scales of the other transposition"));
    const Index width = columns_per_rhs(job);
    const Matrix<E> rows(b, job.rhs_count() * width, job.n()), x(rows.rows, rows.cols);
    const numeric::RemoteSystem<E> whole = system_for(job);
    std::optional<numeric::Certificate>& certificate = certificates_[request.transpose()];
    numeric::Findings findings{.verdict = Verdict::solved};
    std::uint64_t checksum_change = 0;
    for (Index first = 0; first < job.rhs_count();) {
      const auto grant = services_.refinement_memory.acquire(job, attempt, job.rhs_count() - first);
      const Index top = first * width, bottom = top + grant.rhs_count * width;
      numeric::RemoteSystem<E> system = whole;
      services_.refinement_memory.keep_within(grant, width, system);
      system.certificate = certificate;
      Matrix<E> columns;
      offload(Lane::io, [&] { columns = numeric::transposed<E>(rows.row_range(top, bottom)); });
      const RefinedBatch batch =
          refine_batch(system, job, {request.first_rhs() + first, grant.rhs_count}, columns.buffer());
      if (batch.findings.verdict != Verdict::solved) return {batch.findings};
      offload(Lane::io, [&] {
        numeric::transpose<E>(Matrix<E>(batch.x, columns.rows, columns.cols), x.row_range(top, bottom));
      });
      certificate = batch.findings.certificate();
      checksum_change += batch.checksum_change;
      findings = worst_of(findings, batch.findings);
      first += grant.rhs_count;
    }
    const Index place = request.first_rhs() * numbers_per_entry(job.dtype());
    return {findings, x.buffer(), confirm(b, x.buffer(), place, checksum_change)};
  }

 private:
  numeric::Products<E> products(bool is_adjoint, numeric::View<const E> x) const {
    const std::vector<int> zeros(x.rows);
    if (is_adjoint) return matrix_.multiply_adjoint({zeros, zeros}, x, numeric::Summation::working);
    const auto products = matrix_.multiply_unscaled(x);
    return products ? *products : numeric::unscaled_products(matrix_.system, x);
  }

  // Aᵀ·X = conj(Aᴴ·conj(X))
  HeldAnswer multiply(const pb::Job& job, const Buffer& x) const {
    const numeric::PlainMatrix<E> m{std::bind_front(&Answerer::products, this, job.options().transpose()),
                                    matrix_.system.compute};
    const auto turned = [&](numeric::View<const E> from) {
      const Matrix<E> to = numeric::transposed<E>(from);
      if (job.options().transpose() && !job.options().conjugate())
        for (E& entry : to.buffer().template as<E>()) entry = numeric::conjugate(entry);
      return to;
    };
    const Index widest = std::min(kMostColumnsInProduct, job.rhs_count() * columns_per_rhs(job));
    const auto room =
        services_.memory.acquire(kCopiesInProduct * x.size() + kBytesPerColumn * widest, 0, kPatienceForRoom);
    Matrix<E> columns;
    offload(Lane::io,
            [&] { columns = turned(Matrix<E>(x, job.rhs_count() * columns_per_rhs(job), job.n())); });
    const Matrix<E> y(columns.rows, columns.cols);
    HeldAnswer product{{.verdict = Verdict::solved}};
    for (Index first = 0; first < y.cols; first += widest, ++product.findings.passes) {
      const Index end = std::min(y.cols, first + widest);
      const Matrix<E> some = numeric::plain_product<E>(m, columns.col_range(first, end));
      std::copy_n(some.data, some.rows * some.cols, y.column(first));
    }
    offload(Lane::io, [&] { product.x = turned(y).buffer(), product.x_sha256 = sha256(product.x.view()); });
    return product;
  }

  // The gate has seen copies. So the digest of x counts only if this b and this x are what it saw and passed.
  static Digest confirm(const Buffer& b, const Buffer& x, Index place, std::uint64_t checksum_change) {
    Digest digest;
    offload(Lane::io, [&] {
      digest = sha256(x.view());
      checksum_change -=
          additive_checksum(x.as<const double>(), place) - additive_checksum(b.as<const double>(), place);
    });
    if (checksum_change != 0) throw Failure(error(Code::corrupt, "the host's copy of b or x was damaged"));
    return digest;
  }

  // The job that would do the same.
  pb::Job load_case(const wire::SolveHeld& request) const {
    pb::Job job = job_;
    job.set_rhs_count(request.rhs_count());
    job.set_dtype(request.dtype());
    pb::JobOptions& options = *job.mutable_options();
    options.Clear();
    options.set_transpose(request.transpose());
    options.set_conjugate(request.conjugate());
    options.set_rhs_rounding(request.rhs_rounding());
    return job;
  }

  numeric::RemoteSystem<E> system_for(const pb::Job& job) const {
    if (!job.options().transpose()) return matrix_.system;
    const numeric::TransposedScaling& scaling = matrix_.transposed_scaling();
    return numeric::transposed_system<E>(matrix_.system, scaling.of_transpose, transposition_of(job),
                                         std::bind_front(matrix_.multiply_adjoint, scaling.of_stored));
  }

  const Services& services_;
  const pb::Job job_;
  FactoredMatrix<E> matrix_;
  std::array<std::optional<numeric::Certificate>, 2> certificates_;  // of A, and of its transpose
};

}  // namespace

template <numeric::Entry E>
HeldSystem held_system(const Services& services, const pb::Job& job, FactoredMatrix<E> matrix) {
  return std::bind_front(&Answerer<E>::answer,
                         std::make_shared<Answerer<E>>(services, job, std::move(matrix)));
}

template HeldSystem held_system(const Services&, const pb::Job&, FactoredMatrix<double>);
template HeldSystem held_system(const Services&, const pb::Job&, FactoredMatrix<numeric::Complex>);

}  // namespace farsolve::job
