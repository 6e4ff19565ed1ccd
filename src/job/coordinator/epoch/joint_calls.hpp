#pragma once

#include <list>
#include <map>
#include <memory>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "numeric/system/remote_system.hpp"

// Several searches with one system. Its calls cost little more for many columns than for one, and no column
// of a reply depends on another, so calls that come together are made as one.
namespace farsolve::job {

template <class T>
numeric::Matrix<T> some_columns(const numeric::Matrix<T>& all, Index first, Index count) {
  return numeric::Matrix<T>::copy_of(all.clipped(0, first, all.rows, count));
}

template <class T>
std::optional<T> some_columns(const std::optional<T>& all, Index first, Index count) {
  return all ? std::optional(some_columns(*all, first, count)) : std::nullopt;
}

template <numeric::Entry E>
numeric::Products<E> some_columns(const numeric::Products<E>& all, Index first, Index count) {
  return all.columns(first, count);
}

// One kind of call.
template <numeric::Entry E, class Reply>
class JointCall {
 public:
  using Call = std::function<Reply(numeric::View<const E>)>;

  // `in_calls` counts the searches that wait for a call of any kind. One that is still at its arithmetic is
  // worth as long a wait as the call that it would save.
  Reply make(const Call& call, numeric::View<const E> columns, const Index& searches, Index& in_calls) {
    constexpr Seconds kForTheOthers{0.02};  // whose arithmetic since the last reply takes turns with its own
    const auto request = std::make_shared<Request>(Request{columns});
    waiting_.push_back(request);
    const std::shared_ptr<void> counted(&++in_calls, [](Index* count) { --*count; });
    arrived_.notify();
    const auto turn = turn_.acquire();
    if (!request->reply) {
      const Instant latest = now() + last_took_;
      do {
        waiting_.remove_if([](const auto& waiter) { return waiter.expired(); });  // or this might never wait
        arrived_.wait_for(kForTheOthers, [&] { return std::ssize(waiting_) >= searches; });
      } while (in_calls < searches && now() < latest);
      const Instant began = now();
      ask_for_all(call);
      last_took_ = now() - began;
    }
    return std::move(*request->reply).value();
  }

 private:
  struct Request {
    numeric::View<const E> columns;
    std::optional<Result<Reply>> reply = {};
  };

  void ask_for_all(const Call& call) {
    std::vector<std::shared_ptr<Request>> group;
    Index count = 0;
    for (const auto& waiter : std::exchange(waiting_, {})) {
      if (const auto request = waiter.lock()) group.push_back(request), count += request->columns.cols;
    }
    if (group.size() > 1) probe("solve.joint_call");
    const numeric::Matrix<E> all(group.front()->columns.rows, count);
    for (Index next = 0; const auto& request : group) {
      for (Index j = 0; j < request->columns.cols; ++j)
        std::copy_n(request->columns.column(j), all.rows, all.column(next++));
      request->reply.emplace(error(Code::unavailable, "a call that several jobs shared has failed"));
    }
    const Reply reply = call(all);
    for (Index first = 0; const auto& request : group) {
      request->reply.emplace(some_columns(reply, first, request->columns.cols));
      first += request->columns.cols;
    }
  }

  std::list<std::weak_ptr<Request>> waiting_;
  Signal arrived_;
  Seconds last_took_{};
  Semaphore turn_{1};
};

// `searches` counts those that are under way, and must outlive all copies of the system.
template <numeric::Entry E>
void make_calls_joint(numeric::RemoteSystem<E>& system, const Index& searches) {
  using Columns = numeric::View<const E>;
  const auto in_calls = std::make_shared<Index>(0);
  const auto joint = [&]<class Reply, class Kind>(std::function<Reply(Kind, Columns)> call) {
    const auto calls = std::make_shared<std::map<Kind, JointCall<E, Reply>>>();
    return [call, calls, in_calls, count = &searches](Kind kind, Columns x) {
      return (*calls)[kind].make([&](Columns all) { return call(kind, all); }, x, *count, *in_calls);
    };
  };
  system.solve = joint(system.solve);
  if (system.fine) system.fine->multiply = joint(system.fine->multiply);
  const std::function<numeric::Products<E>(numeric::Summation, Columns)> multiply =
      [call = system.multiply](numeric::Summation summation, Columns x) { return call(x, summation); };
  system.multiply = [call = joint(multiply)](Columns x, numeric::Summation summation) {
    return call(summation, x);
  };
}

}  // namespace farsolve::job
