#pragma once

#include "matrix/models/model_files.hpp"

namespace farsolve::matrix {

// The models that run on this worker for no job: to be tried, or to compute their b. They get their memory in
// the order in which they have come, and give it back for a job. One that keeps another user's waiting gives
// it back at the end of its turn. A turn is longer by all the time that the guest has itself waited for other
// users', so a slow one ends too.
class Guests {
 public:
  struct Wish {
    std::string user;
    pb::Blob file;
    ModelFiles::Route route;
    Bytes process;
  };

  Guests(Runtime& runtime, ModelFiles& files) : files_(files), arranging_(runtime) {}

  // Runs `work` on the file, from its beginning each time that it has had to give way. Waits in a fiber, and
  // throws Failure.
  void host(const Wish& wish, const std::function<void(const Buffer&)>& work);

 private:
  struct Guest {
    const Wish& wish;
    Seconds turn;
    std::shared_ptr<const ModelFiles::Room> room = {};  // null while it waits
    Instant turn_ends_at = Instant::max();              // it begins once the file is here
    bool must_leave = false;
  };

  void arrange(Seconds waited);

  ModelFiles& files_;
  std::vector<Guest*> line_;
  Signal arranged_;
  Scope arranging_;
};

}  // namespace farsolve::matrix
