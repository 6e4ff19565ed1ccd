#pragma once

#include "farsolve/held.pb.h"
#include "job/protocol/services.hpp"
#include "job/protocol/wire.hpp"
#include "numeric/transposed_scaling.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::job {

struct HeldAnswer {
  numeric::Findings findings;
  Buffer x = {};  // laid out like b, if it is solved
  Digest x_sha256 = {};
};

// Answers one request after another, with the search, the gate and the verdict of a job. It fails with
// `failed` if its factors do not serve the request's transposition. A request for a product gets that as
// its x. Waits in a fiber, and throws Failure.
using HeldSystem = std::function<HeldAnswer(const wire::SolveHeld& request, const Buffer& b)>;

template <numeric::Entry E>
struct FactoredMatrix {
  numeric::RemoteSystem<E> system;  // of A itself. Its certificate is for the job's own transposition
  std::function<const numeric::TransposedScaling&()> transposed_scaling;
  std::function<numeric::Products<E>(const numeric::Scaling&, numeric::View<const E>, numeric::Summation)>
      multiply_adjoint;
  // A·X and |A|·|X|, unless an earlier release stands in the way.
  std::function<std::optional<numeric::Products<E>>(numeric::View<const E>)> multiply_unscaled;
};

// The job's last attempt describes the factors. `services` must outlive the result.
template <numeric::Entry E>
HeldSystem held_system(const Services& services, const pb::Job& job, FactoredMatrix<E> matrix);

}  // namespace farsolve::job
