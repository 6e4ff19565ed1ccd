#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "job/protocol/wire.hpp"

namespace farsolve::job {

// What a reader has turned out to multiply, in place of what it was asked to: see job/passes/proof.hpp.
enum class Other { argument, scales, order, entries };

// The proofs that have failed in a job's passes, and what follows from them. No pass with such a proof gives
// a result, so this decides only how the job goes on.
class Disproofs {
 public:
  struct Ruling {
    bool voids_attempt = false;               // its factors may rest on the same mistake
    std::optional<std::string> failure = {};  // the stored matrix is not the one that was sent
    std::optional<std::string> pause = {};    // nothing has helped
    std::vector<Index> convicted = {};        // the parts that are to blame for the failure
  };

  void note(const std::string& worker, Other what);
  void note_entries(const std::string& worker, Index part);
  void note_proved(Index part);
  // Then a reader that can give no proof is not believed.
  bool doubts(Index part) const { return parts_.contains(part); }
  // Of the latest, if there was one since the last ruling.
  const std::optional<std::string>& news() const { return news_; }

  // Between two epochs.
  Ruling rule();
  bool has_voided() const { return has_voided_; }
  // Takes the workers that have been wrong off the part's holders, unless that leaves none.
  void avoid_suspects(wire::StoredBlock& part) const;

 private:
  struct Doubt {
    std::set<std::string> readers;  // that found other entries
    std::set<Index> epochs;         // in which they did, counting only those with a disproof
    bool has_sound_copy = false;
  };

  std::set<std::string> suspects_;
  std::map<Index, Doubt> parts_;
  std::optional<std::string> news_;
  Index epochs_ = 0;
  bool may_have_spoilt_factors_ = false, has_voided_ = false;
};

}  // namespace farsolve::job
