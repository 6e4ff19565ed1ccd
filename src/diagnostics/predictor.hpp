#pragma once

#include <span>
#include <vector>

#include "core/config.hpp"
#include "core/directory.hpp"
#include "farsolve/diagnostics.pb.h"
#include "scheduler/cost_model.hpp"

namespace farsolve::diagnostics {

// How long a job would take: the cost model, at the rates of a calibration, and corrected by how wrong that
// is for the cluster's recent jobs of a like size, kind and company.
class Predictor {
 public:
  struct Run {
    pb::Method method = pb::DENSE;
    Index workers = 0;  // that would hold its tiles, or compress them
    Seconds solve{};
    Seconds load_cases{};  // as many again, on its factors
  };

  Predictor(const wire::Calibration& calibration, std::vector<Member> workers, const Settings& settings,
            std::span<const pb::Job> jobs);

  // Of `job`, these need only the shape and the options. If it may be compressed, it is taken to compress.
  // `slowdown` is what a forecast expects of its company.
  Run run(const pb::Job& job, double slowdown = 1) const;
  // Until it can start, if clients send as fast as the cluster stores, and stay to the end.
  Seconds upload(const pb::Job& job) const;

  const scheduler::Hardware& hardware() const { return hardware_; }
  Index precedents() const { return std::ssize(precedents_); }

 private:
  Run modelled(const pb::Job& job, const pb::Attempt& attempt, const scheduler::Team& team) const;
  Seconds modelled_upload(const pb::Job& job, bool defers_parity) const;
  double correction(const pb::Job& job, const pb::Attempt& attempt, double slowdown) const;

  const std::vector<Member> workers_;
  const Settings& settings_;
  scheduler::Hardware hardware_;
  double split_speedup_ = 1;
  double stored_bytes_per_s_ = 10e6;  // by one worker
  double threads_ = 0;                // likewise
  std::vector<pb::Job> precedents_;   // the latest first
};

// What a worker is expected to hold at most, given its share of the matrix as it was uploaded.
Bytes peak_memory(Bytes share, bool fp64_only);

}  // namespace farsolve::diagnostics
