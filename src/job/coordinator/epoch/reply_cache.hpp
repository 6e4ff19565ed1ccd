#pragma once

#include <map>
#include <vector>

#include "core/digest.hpp"
#include "numeric/refinement/answer.hpp"

namespace farsolve::job {

// The solves and products that a job's earlier epochs have had from the workers. The search for an answer
// asks the same questions again after a fault, so with these it goes on where it was. Otherwise faults that
// come more often than the search is long would keep a job from ever ending.
class ReplyCache {
 public:
  // Forgets all that was not of these factors.
  void keep_to(std::uint64_t factors, std::uint64_t history);
  // For when their questions will not come again.
  void forget_replies();

  // Makes the system answer from memory where it can. This must outlive the system.
  template <numeric::Entry E>
  void assist(numeric::RemoteSystem<E>& system);
  // Likewise for one kind of product.
  template <numeric::Entry E>
  numeric::Multiply<E> assisted(std::string_view call, numeric::Multiply<E> multiply);

 private:
  using Reply = std::vector<Buffer>;

  template <numeric::Entry E>
  Reply recall(std::string_view call, numeric::View<const E> argument, const std::function<Reply()>& ask);

  std::pair<std::uint64_t, std::uint64_t> subject_;
  std::map<std::string, Reply> replies_;  // by the call, and the digest of its argument
  Bytes bytes_ = 0;
};

}  // namespace farsolve::job
