#include "clients/stand_in/factors.hpp"

#include <pthread.h>
#include <unistd.h>

#include <ctime>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "clients/c/calls/farsolve_calls.h"
#include "clients/stand_in/conventions.hpp"

namespace farsolve::stand_in {
namespace {

// Matrices that are too small to search for at each factorisation share one thorough search in so many.
constexpr int64_t kBetweenThoroughSearches = 64;

std::atomic<bool> has_held_any = false, has_failed = false;
std::atomic<int64_t> factorisations = 0;
std::mutex table_mutex;
// Or a child could inherit it locked. No call of libfarsolve is made under it.
[[maybe_unused]] const int registered =
    ::pthread_atfork([] { table_mutex.lock(); }, [] { table_mutex.unlock(); }, [] { table_mutex.unlock(); });
// They are never destroyed: other threads may outlive main(), and libfarsolve unpins what is left.
auto& table = *new std::map<uint64_t, std::shared_ptr<Factors>>;  // by key
auto& found_before = *new std::set<uint64_t>;                     // the keys that find() has attached to
// The entries of the matrices whose pins outlast their place in the table, by their jobs.
auto& left_pinned = *new std::map<std::string, int64_t>;
// The checksums of the arrays that a failure has left as they were, by their rows and columns.
auto& unfactored = *new std::map<std::pair<int64_t, int64_t>, std::set<uint64_t>>;

bool is_saved(int code) { return code == FARSOLVE_OK || code == FARSOLVE_SINGULAR; }

int through_any_outage(const char* routine, const auto& call) {
  int code;
  for (; is_outage(code = call()); ::sleep(1))
    say(routine, (std::string("trying again: ") + farsolve_message()).c_str());
  if (code != FARSOLVE_OK) say(routine, farsolve_message());
  return code;
}

int hold(const char* routine, farsolve_job handle, bool pin_outlasts_program, bool parent_holds) {
  return through_any_outage(
      routine, [&] { return farsolve_hold_only_copy(handle, pin_outlasts_program, parent_holds); });
}

void note_as_left_pinned(farsolve_job handle) try {
  char id[64], n[32];
  if (farsolve_get(handle, "id", id, sizeof id) == FARSOLVE_OK &&
      farsolve_get(handle, "n", n, sizeof n) == FARSOLVE_OK)
    (std::lock_guard(table_mutex), left_pinned[id] = std::atoll(n) * std::atoll(n));
} catch (const std::bad_alloc&) {  // it then passes for another program's
}

// A pin that ends sooner is worth waiting for.
bool stays_pinned_for_long(const std::string& id) {
  constexpr double kLongS = 600;
  farsolve_job handle = 0;
  char text[1024] = {};
  if (farsolve_attach(id.c_str(), &handle) == FARSOLVE_OK)
    farsolve_get(handle, "matrix", text, sizeof text), farsolve_close(handle);
  const auto value_of = [matrix = std::string_view(text)](std::string_view key) {
    const auto at = matrix.find(key);
    return at == matrix.npos ? "" : matrix.data() + matrix.find_first_not_of("\": ", at + key.size());
  };
  return *value_of("pinned") == 't' &&
         double(std::atoll(value_of("kept_until_s"))) > double(::time(nullptr)) + kLongS;
}

bool has_matrix(const char* routine, farsolve_job handle, int64_t n, int type) {
  const auto says = [&](const char* field, const std::string& value) {
    char text[32];
    const auto get = [&] { return farsolve_get(handle, field, text, sizeof text); };
    return through_any_outage(routine, get) == FARSOLVE_OK && text == value;
  };
  const bool is_real = type == FARSOLVE_REAL || type == FARSOLVE_REAL_SINGLE;
  return says("n", std::to_string(n)) && says("matrix_dtype", is_real ? "float64" : "complex128");
}

}  // namespace

Factors::Factors(const farsolve_array& a, int64_t n, farsolve_job handle)
    : n_(n),
      type_(a.type),
      footprint_{a.data, column_bytes(a), column_bytes(a) * a.cols},
      handle_(handle),
      process_(::getpid()) {}

Factors::~Factors() {
  if (process_ == ::getpid()) farsolve_close(handle_);
}

int Factors::secure(const char* routine, farsolve_job handle, int code, bool pin_outlasts_program) {
  if (!is_saved(code)) return code;
  const int held = hold(routine, handle, pin_outlasts_program, false);
  if (held == FARSOLVE_OK && pin_outlasts_program) note_as_left_pinned(handle);
  return held == FARSOLVE_OK ? code : held;
}

int Factors::read_sign(const char* routine, farsolve_job handle, int code, bool& is_negative) {
  if (code != FARSOLVE_OK) return code;
  char sign[8] = {};
  code = through_any_outage(routine,
                            [&] { return farsolve_get(handle, "determinant_sign", sign, sizeof sign); });
  is_negative = sign[0] == '-';
  return code;
}

std::shared_ptr<Factors> Factors::conclude(int code, Marks marks, const MarkedArray& a, int64_t n,
                                           farsolve_job handle) {
  if (code == FARSOLVE_OK) {
    has_held_any = true;
    marks.put_in(a);  // first, or another thread could find them gone
    return handle ? enter(marks, a, n, handle) : nullptr;
  }
  if (is_saved(code)) {
    Marks().put_in(a);
  } else {
    const uint64_t checksum = checksum_of(a);
    (std::lock_guard(table_mutex), unfactored[{a.rows, a.cols}].insert(checksum));
    has_failed = true;
    if (handle && code != FARSOLVE_UNAVAILABLE && code != FARSOLVE_CONFLICT) farsolve_delete(handle);
  }
  farsolve_close(handle);
  return nullptr;
}

std::shared_ptr<Factors> Factors::enter(Marks marks, const farsolve_array& a, int64_t n,
                                        farsolve_job handle) try {
  const auto factors = std::make_shared<Factors>(a, n, handle);
  const std::lock_guard lock(table_mutex);
  std::shared_ptr<Factors>& entry = table.try_emplace(marks.key, factors).first->second;
  return entry->process_ == ::getpid() ? entry : entry = factors;
} catch (const std::bad_alloc&) {
  return nullptr;  // the marks find their job all the same
}

bool Factors::stands_in(const farsolve_array& a) {
  if (Marks::border(a)) return true;
  if (!has_failed) return false;
  if (const std::lock_guard lock(table_mutex); !unfactored.contains({a.rows, a.cols})) return false;
  const uint64_t checksum = checksum_of(a);
  const std::lock_guard lock(table_mutex);
  return unfactored.at({a.rows, a.cols}).contains(checksum);
}

std::shared_ptr<Factors> Factors::find(const char* routine, Marks marks, const farsolve_array& a, int64_t n) {
  std::shared_ptr<Factors> factors;
  if (const std::lock_guard lock(table_mutex); table.contains(marks.key)) factors = table.at(marks.key);
  if (marks.key != 0 && (!factors || factors->process_ != ::getpid())) {
    const bool is_inherited = bool(factors);
    // This process may never factor one itself. What comes a second time is kept out of sight, as in a file.
    release_among([](const Factors& other) { return other.is_passing_through_.load(); }, Effort::little);
    farsolve_job handle = 0;
    const auto attach = [&] { return farsolve_attach(marks.job_id().c_str(), &handle); };
    const bool is_found = through_any_outage(routine, attach) == FARSOLVE_OK &&
                          has_matrix(routine, handle, n, a.type) &&
                          hold(routine, handle, false, is_inherited) == FARSOLVE_OK;
    factors = is_found ? enter(marks, a, n, handle) : (farsolve_close(handle), nullptr);
    if (factors)
      factors->is_passing_through_ = (std::lock_guard(table_mutex), found_before.insert(marks.key).second);
  }
  if (!factors || factors->n_ != n || factors->type_ != a.type) return say(routine, kUnknownFactors), nullptr;
  return factors;
}

void Factors::release_superseded(Effort effort) {
  release_among([](const Factors&) { return true; }, effort);
}

void Factors::release_among(bool (*may_go)(const Factors&), Effort effort) try {
  const bool is_thorough = ++factorisations % kBetweenThoroughSearches == 0 || effort == Effort::any;
  const auto all = (std::lock_guard(table_mutex), table);
  const auto release = [](uint64_t key) { (std::lock_guard(table_mutex), table.erase(key)); };
  std::vector<uint64_t> doubtful_keys;
  std::vector<Sought> doubtful;
  for (const auto& [key, factors] : all) {
    if (!may_go(*factors)) continue;
    const Sought sought{factors->footprint_, [marks = Marks{key}, type = factors->type_](uint64_t bytes) {
                          return marks.include(type, bytes);
                        }};
    const Finding found = search_memory(sought);
    if (found == Finding::absent) release(key);
    if (found == Finding::unknown) doubtful_keys.push_back(key), doubtful.push_back(sought);
  }
  if (!is_thorough) return;
  const std::vector<Finding> found = search_thoroughly(doubtful, Marks::may_be_in);
  for (std::size_t i = 0; i < found.size(); ++i) {
    if (found[i] == Finding::absent) release(doubtful_keys[i]);
  }
} catch (const std::bad_alloc&) {  // they stay until the next time
}

void Factors::unpin_all() {
  // Their ends wait for the cluster, and so come after the lock's.
  const auto all = (std::lock_guard(table_mutex), std::exchange(table, {}));
}

bool Factors::has_pinned(int64_t least_entries) {
  std::unique_lock lock(table_mutex);
  auto left = left_pinned;
  int64_t entries = 0;
  for (const auto& [key, factors] : table)
    entries += factors->n_ * factors->n_, left.erase(Marks{key}.job_id());
  lock.unlock();
  for (auto each = left.begin(); each != left.end() && entries < least_entries; ++each)
    entries += stays_pinned_for_long(each->first) ? each->second : 0;
  return entries >= least_entries;
}

void Factors::discard(const farsolve_array& a) {
  if (!Marks::begin(a)) return;
  const auto entry = (std::lock_guard(table_mutex), table.extract(Marks::read(a).key));
  if (entry) farsolve_delete(entry.mapped()->handle_);
}

bool Factors::were_ever_held() { return has_held_any; }

int Factors::solve(const char* routine, char trans, const farsolve_array& b, Warn warn) {
  const int code = through_any_outage(routine, [&] { return farsolve_lu_solve(handle_, trans, b, b); });
  if (code == FARSOLVE_OK && *farsolve_message() && warn == Warn::once && !has_warned_.exchange(true))
    say(routine, (std::string("warning: ") + farsolve_message()).c_str());
  return code;
}

}  // namespace farsolve::stand_in
