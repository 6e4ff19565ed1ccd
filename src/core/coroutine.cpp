#include "core/coroutine.hpp"

#include <cxxabi.h>

#include <boost/context/protected_fixedsize_stack.hpp>
#include <utility>
#include <vector>

#include "core/units.hpp"

namespace farsolve {
namespace {

namespace context = boost::context;

constexpr Bytes kStackSize = 256 * kKiB;
constexpr std::size_t kIdleStacks = 256;

// A guarded stack costs three system calls and its page faults, so a thread keeps some for reuse.
class StackPool {
 public:
  ~StackPool() {
    for (context::stack_context& stack : idle_) guarded_.deallocate(stack);
  }

  context::stack_context take() {
    if (idle_.empty()) return guarded_.allocate();
    const context::stack_context stack = idle_.back();
    idle_.pop_back();
    return stack;
  }

  void give_back(context::stack_context& stack) {
    if (idle_.size() == kIdleStacks) return guarded_.deallocate(stack);
    idle_.push_back(stack);
  }

 private:
  context::protected_fixedsize_stack guarded_{kStackSize};
  std::vector<context::stack_context> idle_;
};

thread_local StackPool stack_pool;

struct PooledStack {
  context::stack_context allocate() { return stack_pool.take(); }
  void deallocate(context::stack_context& stack) { stack_pool.give_back(stack); }
};

}  // namespace

void Coroutine::resume() {
  if (!std::exchange(started_, true)) {
    inside_ = context::fiber(std::allocator_arg, PooledStack{}, [this](context::fiber&& outside) {
      outside_ = std::move(outside);
      body_();
      return std::move(outside_);
    });
  }
  auto& thread_exceptions = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_exceptions, exceptions_);
  inside_ = std::move(inside_).resume();
  std::swap(thread_exceptions, exceptions_);
}

void Coroutine::yield() { outside_ = std::move(outside_).resume(); }

}  // namespace farsolve
