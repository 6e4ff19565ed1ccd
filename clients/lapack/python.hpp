#pragma once

#include <dlfcn.h>

#include <string>

// For a call that comes from a module of Python, by the interpreter's stable interface.
namespace farsolve::lapack::python {

template <class Result, class... Arguments>
Result call(const char* name, Arguments... arguments) {
  const auto function = reinterpret_cast<Result (*)(Arguments...)>(::dlsym(RTLD_DEFAULT, name));
  return function ? function(arguments...) : Result();
}

// The module may have released the interpreter's lock.
class Lock {
 public:
  Lock() = default;
  Lock(const Lock&) = delete;
  ~Lock() { call<void>("PyGILState_Release", state_); }

 private:
  const int state_ = call<int>("PyGILState_Ensure");
};

// The first error stands.
inline void raise(const char* sentence) {
  const Lock lock;
  const auto kind = static_cast<void**>(::dlsym(RTLD_DEFAULT, "PyExc_ValueError"));
  if (kind && !call<void*>("PyErr_Occurred")) call<void>("PyErr_SetString", *kind, sentence);
}

// The name of the innermost one that is written in Python.
inline std::string running_function() {
  const Lock lock;
  void* const frame = call<void*>("PyEval_GetFrame");
  void* const code = frame ? call<void*>("PyFrame_GetCode", frame) : nullptr;
  void* const name = code ? call<void*>("PyObject_GetAttrString", code, "co_name") : nullptr;
  const char* const text = name ? call<const char*>("PyUnicode_AsUTF8AndSize", name, nullptr) : nullptr;
  const std::string copy = text ? text : "";
  call<void>("Py_DecRef", name), call<void>("Py_DecRef", code);
  return copy;
}

}  // namespace farsolve::lapack::python
