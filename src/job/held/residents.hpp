#pragma once

#include <map>

#include "core/runtime/memory_ledger.hpp"
#include "job/held/resident.hpp"

namespace farsolve::job {

// The matrices that one worker keeps whole: see resident.hpp. They are a cache, in memory that no job needs.
// Calls that wait do so in a fiber, and throw Failure.
class Residents {
 public:
  // The services must outlive it.
  explicit Residents(const Services& services) : services_(services) {}

  // These two give nothing if the job's matrix cannot be a resident here. The first waits for a moment at
  // most, and says whether it is ready.
  std::optional<bool> get_ready(const wire::SolveHeld& request);
  std::optional<HeldAnswer> answer(const wire::SolveHeld& request, const Buffer& b);

  Buffer serve(const wire::GetFactorBlock& request);

  // These two never wait.
  void evict_if(const std::function<bool(const pb::Job&)>& is_unwanted);
  Bytes size() const { return size_; }

 private:
  struct Resident {
    pb::Job job;
    pb::Precision precision;
    std::shared_ptr<FactorImage> image;
    Instant used_at = {};
    Seconds longest_idle{};
    HeldSystem system = {};  // once it is ready
    Index users = 0;
    std::unique_ptr<MemoryAccount> account = {};
    bool is_gone = false;  // and then it is in no map
  };
  // Of a matrix whose factors in some precision fell short.
  struct Setback {
    pb::Precision precision;
    Instant at;
  };

  static bool is_busy(const Resident& resident);
  Bytes room() const;
  std::optional<pb::Precision> precision_for(const pb::Job& job) const;
  bool make_room(Bytes more);
  std::shared_ptr<Resident> use(const wire::SolveHeld& request);
  void build(Resident& resident);
  void watch();
  void evict(Resident& resident);
  void give_up(Resident& resident);

  const Services& services_;
  std::map<std::string, std::shared_ptr<Resident>> residents_;
  std::map<std::string, Setback> setbacks_;
  Bytes size_ = 0;  // of those in the map
  bool is_watching_ = false;
  // So jobs have at least a fair share of the threads.
  Semaphore builds_{1}, searches_{services_.directory.self().threads > 1 ? 2 : 1};
  Signal changed_;
  Scope scope_{services_.runtime};
};

}  // namespace farsolve::job
