#include "clients/stand_in/factors.hpp"

#include <unistd.h>

#include <map>

#include "clients/stand_in/conventions.hpp"

namespace farsolve::stand_in {
namespace {

std::atomic<bool> has_held_any = false;
std::mutex table_mutex;
// By key. It is never destroyed: other threads may outlive main(), and libfarsolve frees what is left.
auto& table = *new std::map<uint64_t, std::shared_ptr<Factors>>;

}  // namespace

Factors::Factors(const farsolve_array& a, int64_t n, const char* id, farsolve_job handle)
    : id_(id),
      n_(n),
      type_(a.type),
      footprint_{a.data, column_bytes(a), column_bytes(a) * a.cols},
      handle_(handle),
      process_(handle ? ::getpid() : 0) {}

Factors::~Factors() {
  if (process_ == ::getpid()) farsolve_close(handle_);
}

void Factors::hold(const farsolve_array& a, int64_t n, const char* id, farsolve_job handle) {
  has_held_any = true;
  const Marks marks = Marks::of_job(id);
  marks.put_in(a);  // first, or another thread could find them gone
  try {
    const auto factors = std::make_shared<Factors>(a, n, id, handle);
    const std::lock_guard lock(table_mutex);
    if (table.try_emplace(marks.key, factors).second) return;
  } catch (const std::bad_alloc&) {
  }
  Marks().put_in(a);  // they must not stand for another job
}

std::shared_ptr<Factors> Factors::find(Marks marks, int64_t n, int type) {
  const std::lock_guard lock(table_mutex);
  const auto found = table.find(marks.key);
  return found != table.end() && found->second->n_ == n && found->second->type_ == type ? found->second
                                                                                        : nullptr;
}

void Factors::release_superseded() try {
  const auto all = (std::lock_guard(table_mutex), table);
  for (const auto& entry : all) {
    const Marks marks{entry.first};
    const Factors& factors = *entry.second;
    if (may_be_in_memory(factors.footprint_,
                         [&](uint64_t bytes) { return marks.include(factors.type_, bytes); }))
      continue;
    const std::lock_guard lock(table_mutex);
    table.erase(marks.key);
  }
} catch (const std::bad_alloc&) {  // they stay until the next time
}

bool Factors::were_ever_held() { return has_held_any; }

int Factors::solve(const char* routine, char trans, const farsolve_array& b, Warn warn) {
  int code;
  for (; is_outage(code = solve_once(trans, b)); ::sleep(1))
    say(routine, (std::string("trying again: ") + farsolve_message()).c_str());
  if (code != FARSOLVE_OK) say(routine, farsolve_message());
  if (code == FARSOLVE_OK && *farsolve_message() && warn == Warn::once && !has_warned_.exchange(true))
    say(routine, (std::string("warning: ") + farsolve_message()).c_str());
  return code;
}

int Factors::solve_once(char trans, const farsolve_array& b) {
  std::unique_lock lock(mutex_);
  if (process_ != ::getpid()) {
    if (const int code = farsolve_attach(id_.c_str(), &handle_); code != FARSOLVE_OK) return code;
    process_ = ::getpid();
  }
  lock.unlock();
  return farsolve_lu_solve(handle_, trans, b, b);
}

}  // namespace farsolve::stand_in
