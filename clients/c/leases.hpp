#pragma once

#include "client/http/failover.hpp"

// The factored matrices that this process holds. Each is pinned for a time, which a thread renews. A pin that
// lapses all the same leaves a cache, which the next renewal pins again. Leases end when the process exits. A
// forked child has none of its parent's.
namespace farsolve::c_library {

using Connect = std::function<std::shared_ptr<client::Failover>()>;

// What the end of a lease does. `erase` and `unpin` wait for the children that were forked meanwhile.
enum class Parting {
  erase,          // deletes the job, which has no name for anybody to come back to
  erase_at_once,  // the same, at the program's word
  expire,         // lets the matrix go with its pin
  unpin,          // ends this lease's term of the pin. The last to do so leaves a cache
  nothing,
};

enum class FirstPin {
  done,
  due,            // at once, and until it succeeds
  after_parents,  // the process that has forked this one answers for it, until its pin is gone
};

struct LeaseTerms {
  std::string id;
  std::string input;  // empty if the job need not exist yet
  std::string keep;
  Parting parting;
  FirstPin first_pin = FirstPin::done;
  bool is_attached = false;
};

// For a job that another handle has factored. The pin is short, so that it hardly outlasts this one.
inline LeaseTerms terms_of_attached(const std::string& id, const std::string& input) {
  return {id, input, "10m", Parting::expire, FirstPin::done, true};
}

// If there is one of that name already, it only gets the new parting, unless the terms are of an attached
// handle. Throws Failure.
void take_lease(const std::string& name, const LeaseTerms& terms, const Connect& connect);
// Waits a few seconds at most for the parting. Returns whether there was such a lease.
bool end_lease(const std::string& name, std::optional<Parting> parting = {});

}  // namespace farsolve::c_library
