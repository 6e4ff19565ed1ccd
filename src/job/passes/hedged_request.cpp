#include "job/passes/hedged_request.hpp"

namespace farsolve::job {

Result<Buffer> hedged_request(Index count, Seconds stagger, const std::function<Buffer(Index)>& body) {
  Result<Buffer> outcome = error(Code::not_found, "no worker has it");
  Index running = 0;
  Signal ended;
  Scope scope;
  const auto settled = [&] { return outcome || running == 0; };
  for (Index i = 0; i < count && !outcome; ++i) {
    ++running;
    scope.spawn([&, i] {
      const Result<Buffer> result = capture([&] { return body(i); });
      if (!outcome) outcome = result;
      --running;
      ended.notify();
    });
    if (stagger > Seconds(0) && i + 1 < count) ended.wait_for(stagger, settled);
  }
  ended.wait(settled);
  return outcome;
}

}  // namespace farsolve::job
