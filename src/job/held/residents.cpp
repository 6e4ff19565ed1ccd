#include "job/held/residents.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::job {
namespace {

using numeric::Verdict;

// Without a request: at a matrix's first host, and at the others, which only many right-hand sides need.
constexpr Seconds kLongestIdle{900}, kLongestIdleAtOthers{90};
constexpr Seconds kBetweenLooks{0.1}, kGreeting{0.2}, kSetbackRemembered{3600};
// So that a program which takes turns between more matrices than fit does not factor one for every solve.
constexpr Seconds kLeastIdleToMakeWay{10};
// More of them factor a matrix sooner than a link brings its factors.
constexpr Index kMostThreadsToCopy = 2;

// After a recovery, an id may stand for other numbers.
std::string key_of(const pb::Job& job) { return job.input_digest() + job.id(); }

// The search judges the matrix and the factors, and leaves a certificate for the later ones.
bool passes_trial(const HeldSystem& system, const pb::Job& job) {
  wire::SolveHeld trial;
  trial.set_rhs_count(1);
  trial.set_dtype(job.matrix().dtype());
  trial.set_transpose(job.options().transpose());
  const Buffer zeros = Buffer::copy_of(std::string(job.n() * entry_bytes(trial.dtype()), '\0'));
  return system(trial, zeros).findings.verdict == Verdict::solved;
}

}  // namespace

bool Residents::is_busy(const Resident& resident) {
  return resident.users > 0 || now() - resident.used_at < kLeastIdleToMakeWay;
}

// For them all.
Bytes Residents::room() const {
  Bytes room = services_.memory.room(Worth::handy);
  for (const auto& [key, resident] : residents_)
    room += resident->account->worth() == Worth::handy ? resident->account->held() : 0;
  return std::min(room, Bytes(services_.settings.resident_share * double(services_.memory.memory())));
}

std::optional<pb::Precision> Residents::precision_for(const pb::Job& job) const {
  const auto suits = [&](pb::Precision precision) {
    return is_worth_residence(job, precision, services_.directory.self().threads) &&
           resident_size(job, precision) <= room();
  };
  const auto setback = setbacks_.find(key_of(job));
  if (setback != setbacks_.end() && setback->second.precision == pb::FP64) return std::nullopt;
  const bool needs_fp64 = setback != setbacks_.end() || job.attempts().rbegin()->precision() == pb::FP64;
  // FP64 factors need half as many passes, but are not worth another matrix's room.
  const bool has_room = size_ + resident_size(job, pb::FP64) <= room();
  if ((needs_fp64 || !is_served_by_fp32(job) || has_room) && suits(pb::FP64)) return pb::FP64;
  return !needs_fp64 && suits(pb::FP32) ? std::optional(pb::FP32) : std::nullopt;
}

bool Residents::make_room(Bytes more) {
  while (size_ > 0 && size_ + more > room()) {
    const auto use_of = [](const auto& entry) {
      return std::pair(entry.second->users > 0, entry.second->used_at);
    };
    Resident& idlest = *std::ranges::min_element(residents_, {}, use_of)->second;
    if (is_busy(idlest)) return false;
    probe("held.resident_made_way");
    evict(idlest);
  }
  return true;
}

// It counts as busy while the result lives.
std::shared_ptr<Residents::Resident> Residents::use(const wire::SolveHeld& request) {
  const pb::Job& job = request.job();
  if (!residents_.contains(key_of(job))) {
    std::erase_if(setbacks_, [](const auto& entry) { return now() - entry.second.at > kSetbackRemembered; });
    const std::optional<pb::Precision> precision = precision_for(job);
    if (!precision || !make_room(resident_size(job, *precision))) return nullptr;
    wire::GetFactorBlock name;
    name.set_matrix(key_of(job));
    name.set_precision(*precision);
    const bool copies = services_.directory.self().threads <= kMostThreadsToCopy;
    const auto image = std::make_shared<FactorImage>(name, copies ? request.predecessor() : "");
    const auto fresh = std::make_shared<Resident>(Resident{job, *precision, image});
    fresh->account =
        std::make_unique<MemoryAccount>(&services_.memory, Worth::handy, [this, own = fresh.get()] {
          probe("held.resident_made_way");
          evict(*std::shared_ptr(residents_.at(key_of(own->job))));
        });
    if (!fresh->account->take(resident_size(job, *precision))) return nullptr;
    residents_[key_of(job)] = fresh;
    size_ += resident_size(job, *precision);
    scope_.spawn([this, fresh] { build(*fresh); });
    changed_.notify();
    if (!std::exchange(is_watching_, true)) scope_.spawn([this] { watch(); });
  }
  const std::shared_ptr<Resident> resident = residents_.at(key_of(job));
  resident->longest_idle =
      std::max(resident->longest_idle, request.host() == 0 ? kLongestIdle : kLongestIdleAtOthers);
  ++resident->users;
  resident->account->set_worth(Worth::handy), resident->account->touch();
  return {resident.get(), [resident](Resident*) { --resident->users, resident->used_at = now(); }};
}

void Residents::build(Resident& resident) {
  const auto make = [&] {
    const auto turn = builds_.acquire();
    const Instant began = now();
    const HeldSystem system = make_resident(services_, resident.job, resident.precision, *resident.image);
    if (!passes_trial(system, resident.job)) return give_up(resident);
    JobLog{resident.job.id()}.detail("Keeps the matrix whole, with {} factors, after {:.2f} s",
                                     pb::Precision_Name(resident.precision), (now() - began).count());
    resident.system = system, resident.used_at = now();
  };
  const Status made = race({make, [&] { changed_.wait([&] { return resident.is_gone; }); }});
  if (!made)
    JobLog{resident.job.id()}.warn("Its matrix could not be fetched: {}", made.error().message),
        evict(resident);
  changed_.notify();
}

void Residents::watch() {
  for (; !residents_.empty(); sleep_for(kBetweenLooks)) {
    for (const auto& [key, resident] : std::map(residents_)) {
      if (!is_busy(*resident)) resident->account->set_worth(Worth::idle);
      if (resident->users == 0 && now() - resident->used_at > resident->longest_idle) evict(*resident);
    }
  }
  is_watching_ = false;
}

void Residents::evict(Resident& resident) {
  if (std::exchange(resident.is_gone, true)) return;
  size_ -= resident_size(resident.job, resident.precision);
  resident.account->set_held(0);
  residents_.erase(key_of(resident.job));
  changed_.notify();
}

void Residents::give_up(Resident& resident) {
  probe("held.resident_fell_short");
  setbacks_[key_of(resident.job)] = {resident.precision, now()};
  evict(resident);
}

void Residents::evict_if(const std::function<bool(const pb::Job&)>& is_unwanted) {
  for (const auto& [key, resident] : std::map(residents_)) {
    if (is_unwanted(resident->job)) evict(*resident);
  }
}

// A client greets all hosts at once, so the one that asks may be a moment ahead.
Buffer Residents::serve(const wire::GetFactorBlock& request) {
  if (!changed_.wait_for(kGreeting, [&] { return residents_.contains(request.matrix()); }) ||
      residents_.at(request.matrix())->precision != request.precision())
    throw Failure(error(Code::not_found, "{} has no such factors", services_.directory.self().name));
  return std::shared_ptr(residents_.at(request.matrix())->image)->serve(request.block());
}

std::optional<bool> Residents::get_ready(const wire::SolveHeld& request) {
  const std::shared_ptr<Resident> resident = use(request);
  if (!resident) return std::nullopt;
  changed_.wait_for(kGreeting, [&] { return resident->system || resident->is_gone; });
  return resident->is_gone ? std::nullopt : std::optional(resident->system != nullptr);
}

// Once in each precision.
std::optional<HeldAnswer> Residents::answer(const wire::SolveHeld& request, const Buffer& b) {
  for (std::optional<pb::Precision> tried; precision_for(request.job()) != tried || !tried;) {
    const std::shared_ptr<Resident> resident = use(request);
    if (!resident) break;
    changed_.wait([&] { return resident->system || resident->is_gone; });
    const auto turn = searches_.acquire();
    if (!resident->is_gone) {
      const Result<HeldAnswer> found = capture([&] { return resident->system(request, b); });
      if (!found && found.error().code == Code::corrupt)
        return probe("held.resident_damaged"), evict(*resident), std::nullopt;
      const Verdict verdict = found->findings.verdict;
      if (verdict != Verdict::inaccurate && verdict != Verdict::ill_conditioned) return found.value();
      give_up(*resident);
    }
    if ((tried = resident->precision) == pb::FP64) break;
  }
  return std::nullopt;
}

}  // namespace farsolve::job
