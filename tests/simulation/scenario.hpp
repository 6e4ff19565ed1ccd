#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/config.hpp"
#include "farsolve/job.pb.h"
#include "tests/models/tabulated.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/simulation/system.hpp"
#include "tests/world/conditions.hpp"

namespace farsolve::simulation {

inline const std::vector<std::string> kSites{"north", "east", "south", "west"};

struct Machine {
  std::string name;
  std::string site;
  Index threads = 1;
  Bytes memory = 0;
  double slowdown = 1;
  bool runs_models = true;
  double ns_per_entry = 1;
  Index kills_model_every = 0;  // so many requests
};

// What one client does. Two of them may use the same id.
struct ClientTask {
  enum class Withdrawal { none, cancel, erase };

  bool model_computes_rhs() const {
    return as_model && system->dtype == system->matrix_dtype && system->n % 2 == 0;
  }
  matrix::TabulatedModel model() const {
    return {system->n, system->matrix_dtype, system->a, model_computes_rhs() ? system->b : Buffer(),
            system->n % 3 != 0};
  }

  std::string id;
  std::shared_ptr<const System> system;
  pb::JobOptions options;
  std::string matrix_of;
  std::string user;
  Seconds starts_after{0};
  Withdrawal withdrawal = Withdrawal::none;
  Seconds withdraws_after{0};      // from its start
  bool stays = false;              // and can send its rows again until the acknowledgement
  bool needs_only_answer = false;  // so it leaves once the job has ended
  std::string site = {};           // at which it keeps all parts, as if its links were slow
  // Its client dies once the job is provisional. If it loses its input, this other system asks for the id.
  std::shared_ptr<const System> successor = {};
  // It first commits as the senders of shares do, without digests.
  bool in_shares = false;
  // Before that, half of this system's matrix is left under its id, and it fails to send its own.
  std::shared_ptr<const System> abandoned = {};
  bool as_model = false;
  PatchIndices patch = {};  // that makes its matrix of matrix_of's
  bool in_one_request = false;
  Seed cut_seed = 0;             // unless it is zero, the client would rather send slabs
  bool has_fingerprint = false;  // also when it sends raw parts
};

enum class FaultLevel {
  calm,
  brief_pauses,  // of 2 s, which must cause no recovery
  storm,
};

// What befalls a job before the storm. See directed_faults.cpp.
enum class DirectedFault { none, restarting_worker, deadly_job, lost_input };

// All that a seed decides before the run.
struct Scenario {
  // Without `workers`, the seed chooses up to 16.
  static Scenario draw(Seed seed, Index workers = 0);
  // Small jobs in one request each, and load cases that come together once their matrix is solved.
  static Scenario draw_crowd(Seed seed, Index workers = 0);
  // As draw(), but most matrices are complex, and the real ones have real or complex right-hand sides.
  static Scenario draw_complex(Seed seed, Index workers = 0);
  // One of those two, in which most jobs are for the transpose of their matrix.
  static Scenario draw_transposed(Seed seed, Index workers = 0);
  // One of those three, with every dense attempt laid out for pauses.
  static Scenario draw_expecting_pauses(Seed seed, Index workers = 0);
  // The same world, with many jobs of a few users close together, half of them free to stay in one site.
  static Scenario draw_burst(Seed seed, Index workers = 0);
  // A world with stragglers, whose only fault falls between the two epochs of a move.
  static Scenario draw_hidden_fault(Seed seed, Index workers = 0);
  // A job that is far too long for one worker, whose coordinator is cut off from the others.
  static Scenario draw_lone_coordinator(Seed seed, Index workers = 0);
  // One job, with one of the directed faults.
  static Scenario draw_directed_fault(Seed seed, Index workers = 0);
  // Any of those worlds, with jobs that use the low-rank method or may choose it, on teams of all sizes.
  static Scenario draw_low_rank(Seed seed, Index workers = 0);
  // The same, with matrices that skeleton rounds make much smaller.
  static Scenario draw_rounds(Seed seed, Index workers = 0);
  // The same, with so few groups that each task runs twice, and twins that are given other pieces.
  static Scenario draw_differing_tasks(Seed seed, Index workers = 0);
  // As draw_low_rank, with clients that stay, so that jobs start before their matrix has parity.
  static Scenario draw_deferred_parity(Seed seed, Index workers = 0);
  // The same, but second copies mostly wait until they are needed, and the faults aim at the only ones.
  static Scenario draw_one_copy(Seed seed, Index workers = 0);
  // Low-rank jobs with so many right-hand sides that helpers refine them.
  static Scenario draw_many_rhs(Seed seed, Index workers = 0);
  // Refinement as at a large order: the fine copy has six digits, and vectors count as long.
  static Scenario draw_coarse_copy(Seed seed, Index workers = 0);
  // One job, in a cluster that drains many workers or grows, and then loses a minority.
  static Scenario draw_reshaping(Seed seed, Index workers = 0);
  // Commits without digests, beside rivals and abandoned submissions that have another matrix and the same b.
  static Scenario draw_shares(Seed seed, Index workers = 0);
  // A storm among workers that measure their links and route round them. Half of its faults are for that.
  static Scenario draw_bad_links(Seed seed, Index workers = 0);
  // One of the dense or low-rank worlds, with models for matrices, on machines that may kill their processes.
  static Scenario draw_models(Seed seed, Index workers = 0);
  // Likewise with a chain of patches, whose earlier jobs may be deleted at any time.
  static Scenario draw_patches(Seed seed, Index workers = 0);
  // Many clients race for each id, in one request or in parts, or for the links of a chain of patches, while
  // others cancel and delete.
  static Scenario draw_rivals(Seed seed, Index workers = 0);
  // A storm in which half of the faults are disks that return errors.
  static Scenario draw_failing_disks(Seed seed, Index workers = 0);
  // A few jobs end in peace. Then one minority loses its data, and another after the all-clear.
  static Scenario draw_second_minority(Seed seed, Index workers = 0);
  // One of the usual worlds, in which bits flip in the databases of a minority of the voters.
  static Scenario draw_damaged_voters(Seed seed, Index workers = 0);
  // A storm in which etcd goes back in time.
  static Scenario draw_rewound_voters(Seed seed, Index workers = 0);
  // One of the others, in which most matrices come in slabs.
  static Scenario draw_coded(Seed seed, Index workers = 0);
  std::string describe() const;
  // The scenario remembers it, to know it in a job.
  const CodedMatrix& code(const std::shared_ptr<const System>& system, codec::Cut cut) const;
  // Null unless the job has been committed with a coded matrix.
  const codec::Cut* cut_of(const pb::Job& job) const;
  // Of the parts in which a job's matrix is stored, without its patches.
  const std::vector<Digest>& contents_of_parts(const pb::Job& job) const;
  const System& system_with_matrix_of(const pb::Job& job) const;
  // Which differs from that if the matrix is patched.
  const System& system_with_entries_of(const pb::Job& job) const;

  Seed world_seed;
  Seed fault_seed;
  Seed client_seed;
  std::vector<Machine> machines;
  Settings settings;
  world::Conditions conditions;
  std::vector<ClientTask> client_tasks;
  FaultLevel fault_level;
  DirectedFault directed_fault = DirectedFault::none;
  bool forks_history = false;         // see Faults::fork_history
  bool haunts_next_epoch = false;     // see Faults::haunt_next_epoch
  bool has_stragglers = false;        // so slow that their tiles are moved
  bool hides_fault_in_move = false;   // see Faults::hide_in_move
  bool isolates_coordinator = false;  // from the other workers, for good
  bool wipes_witnesses = false;       // see Faults::wipe_witnesses
  bool loses_voters = false;          // all of them, with their disks
  bool damages_voters = false;        // see Faults::damage_voters
  bool rewinds_voters = false;        // see Faults::rewind_voters
  bool low_rank = false;              // the faults aim at that method
  bool rounds = false;                // and at its skeleton rounds
  bool alters_pieces = false;         // and nothing else, to make twins differ
  bool defers_parity = false;         // see Faults::strike_provisional_job
  bool strikes_only_copy = false;     // see Faults::strike_only_copy
  bool puts_off_copies = false;       // so that no second copy is sent before it is needed
  bool wipes_team = false;            // see Faults::wipe_team_after_checkpoint
  bool has_tiny_worker = false;       // which has no room for its share of any low-rank factors
  bool strikes_helpers = false;       // see Faults::strike_helpers
  bool fails_disks = false;           // see Faults::fail_disks
  bool strikes_twice = false;         // see Faults::strike_twice
  bool twins_differ = false;          // see Faults::make_twins_differ
  bool drains_many = false;           // see Faults::drain_many
  Index newcomers = 0;                // the last of the machines; see Faults::grow
  mutable std::list<std::pair<std::shared_ptr<const System>, CodedMatrix>> codings = {};
};

}  // namespace farsolve::simulation
