#include "core/runtime/coroutine.hpp"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>
#include <sanitizer/tsan_interface.h>

#include <boost/context/fixedsize_stack.hpp>
#include <boost/context/protected_fixedsize_stack.hpp>
#include <utility>
#include <vector>

#include "core/units.hpp"

namespace farsolve {
namespace {

namespace context = boost::context;

constexpr Bytes kStackSize = 256 * kKiB;
constexpr std::size_t kIdleStacks = 256;
// A guarded stack is two mappings, and Linux gives a process 65,530. Further stacks come from the heap.
constexpr Index kMostGuardedStacks = 16'384;

// A guarded stack costs three system calls and its page faults, so a thread keeps some for reuse.
class StackPool {
 public:
  ~StackPool() {
    for (context::stack_context& stack : idle_) release(stack);
  }

  context::stack_context take() {
    if (idle_.empty()) return allocate();
    const context::stack_context stack = idle_.back();
    idle_.pop_back();
    return stack;
  }

  void give_back(context::stack_context& stack) {
    if (idle_.size() < kIdleStacks) return idle_.push_back(stack);
    // Otherwise its frames' red zones would haunt whatever is mapped here next.
    ASAN_UNPOISON_MEMORY_REGION(static_cast<char*>(stack.sp) - kStackSize, kStackSize);
    release(stack);
  }

 private:
  context::stack_context allocate() {
    if (guarded_count_ == kMostGuardedStacks) return unguarded_.allocate();
    ++guarded_count_;
    return guarded_.allocate();
  }

  // A guard page counts towards its stack's size.
  void release(context::stack_context& stack) {
    if (Bytes(stack.size) == kStackSize) return unguarded_.deallocate(stack);
    --guarded_count_;
    guarded_.deallocate(stack);
  }

  context::fixedsize_stack unguarded_{kStackSize};
  Index guarded_count_ = 0;
  context::protected_fixedsize_stack guarded_{kStackSize};
  std::vector<context::stack_context> idle_;
};

thread_local StackPool stack_pool;

struct PooledStack {
  Coroutine::Stack* taken;

  context::stack_context allocate() {
    const context::stack_context stack = stack_pool.take();
    *taken = {static_cast<char*>(stack.sp) - kStackSize, kStackSize};
    ASAN_UNPOISON_MEMORY_REGION(taken->bottom, taken->size);
    return stack;
  }
  void deallocate(context::stack_context& stack) { stack_pool.give_back(stack); }
};

// AddressSanitizer has to be told of each change of stack. Its header gives GCC a __has_feature too.
#if __has_feature(address_sanitizer) || defined(__SANITIZE_ADDRESS__)
void leave_for(Coroutine::Stack next) { __sanitizer_start_switch_fiber(nullptr, next.bottom, next.size); }
void arrive_from(Coroutine::Stack& last) {
  __sanitizer_finish_switch_fiber(nullptr, &last.bottom, &last.size);
}
#else
void leave_for(Coroutine::Stack) {}
void arrive_from(Coroutine::Stack&) {}
#endif

}  // namespace

// To ThreadSanitizer a coroutine is a thread of its own, and each switch orders what comes before and after
// it. It counts calls and returns on each, so both switches are made in this one frame.
void Coroutine::resume() {
#if __has_feature(thread_sanitizer)
  void* const outer_thread = __tsan_get_current_fiber();
  if (!started_) sanitizer_thread_ = __tsan_create_fiber(0);
  __tsan_switch_to_fiber(sanitizer_thread_, 0);
#endif
  if (!std::exchange(started_, true)) {
    inside_ =
        context::fiber(std::allocator_arg, PooledStack{&other_stack_}, [this](context::fiber&& outside) {
          outside_ = std::move(outside);
          arrive_from(other_stack_);
          body_();
          leave_for(other_stack_);
          return std::move(outside_);
        });
  }
  auto& thread_exceptions = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_exceptions, exceptions_);
  leave_for(other_stack_);
  inside_ = std::move(inside_).resume();
  arrive_from(other_stack_);
  std::swap(thread_exceptions, exceptions_);
#if __has_feature(thread_sanitizer)
  __tsan_switch_to_fiber(outer_thread, 0);
  if (!inside_) __tsan_destroy_fiber(sanitizer_thread_);
#endif
}

void Coroutine::yield() {
  leave_for(other_stack_);
  outside_ = std::move(outside_).resume();
  arrive_from(other_stack_);
}

}  // namespace farsolve
