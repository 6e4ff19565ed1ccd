#pragma once

#include <pthread.h>

#include <memory>

namespace farsolve {

// In place of a thread_local that has a destructor: glibc ends a process that lacks the memory to register
// one. This throws std::bad_alloc. It must have static storage.
template <class T>
class PerThread {
 public:
  PerThread() : has_key_(pthread_key_create(&key_, [](void* own) { delete static_cast<T*>(own); }) == 0) {}

  // Null until this thread has used it.
  T* find() const { return has_key_ ? static_cast<T*>(pthread_getspecific(key_)) : nullptr; }

  T& operator*() const {
    if (T* const own = find()) return *own;
    auto fresh = std::make_unique<T>();
    if (!has_key_ || pthread_setspecific(key_, fresh.get()) != 0) throw std::bad_alloc();
    return *fresh.release();
  }

 private:
  pthread_key_t key_ = {};
  const bool has_key_;
};

}  // namespace farsolve
