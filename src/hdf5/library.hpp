#pragma once

#include <hdf5.h>

#include <string>

#include "core/error.hpp"

// The little of libhdf5's conventions that the rest should not have to know.
namespace farsolve::hdf5 {

// The sentence completes "<the file> ...".
template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> sentence, Args&&... args) {
  throw Failure(error(Code::invalid, sentence, std::forward<Args>(args)...));
}

[[noreturn]] inline void refuse_as_sparse(const std::string& name) {
  refuse(
      "has '{0}' as a sparse matrix, and farsolve solves dense systems; use a sparse solver, or save "
      "full({0})",
      name);
}

inline bool has(hid_t object, const char* attribute) { return H5Aexists(object, attribute) > 0; }

// Refuses with the library's own first cause, if a call has failed.
template <class Outcome>
Outcome checked(Outcome outcome) {
  if (outcome >= 0) return outcome;
  std::string cause;
  const auto keep_first = [](unsigned depth, const H5E_error2_t* problem, void* out) -> herr_t {
    if (depth == 0 && problem->desc) *static_cast<std::string*>(out) = problem->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_first, &cause);
  refuse("was refused by the HDF5 library: {}", cause);
}

// Owns an identifier of any kind.
class Handle {
 public:
  explicit Handle(hid_t id) : id_(checked(id)) {}
  Handle(Handle&& other) : id_(std::exchange(other.id_, H5I_INVALID_HID)) {}
  ~Handle() {
    if (id_ >= 0) H5Idec_ref(id_);
  }

  operator hid_t() const { return id_; }

 private:
  hid_t id_;
};

}  // namespace farsolve::hdf5
