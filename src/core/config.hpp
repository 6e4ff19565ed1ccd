#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve {

enum class Role { worker, voter };

// One [[voters]] table.
struct VoterConfig {
  std::string name;
  std::string site;
  Address client_address;  // etcd's, for workers
  Address peer_address;    // etcd's, for other voters
};

// The [tls] table, in PEM. All three are empty in a cluster that does not encrypt.
struct Credentials {
  std::string ca;  // the certificate of the cluster's authority
  std::string certificate;
  std::string key;
};

// The [settings] table: the same on every node, and what `local up --set KEY=VALUE` changes.
struct Settings {
  Index threads = 1;                 // that a worker computes on
  Index memory_mb = 0;               // that a worker may use; 0 is what its machine or cgroup allows
  Index disk_mb = 0;                 // that a worker may use; 0 is its whole file system
  double failure_timeout_s = 3.5;    // silence after which a node is given up; a 2 s pause is not a death
  double hang_timeout_s = 30;        // of a blocked disk call, after which a worker acts as if paused
  double stall_timeout_s = 600;      // without progress, after which a job is restarted from its checkpoint
  Index founding_workers = 0;        // that must join before empty voters count as a new cluster: a majority
  double max_lost_work_s = 600;      // promise 4
  double cache_retention_s = 86400;  // of a finished job's matrix and factors
  double upload_expiry_s = 3600;     // after which an untouched upload is collected
  double resident_share = 0.25;      // of a worker's memory, for small matrices that lu_solve is used on
  Index run_models = 1;              // 0 keeps users' programs off this worker
  Index model_memory_mb = 0;         // of each of a model's processes; 0 is a share of the worker's
  double model_open_cpu_s = 120;     // that a model may take to open its data
  double model_request_cpu_s = 30;   // and for one block of entries
  Index max_running_jobs = 256;      // at once; 1 gives each job the cluster to itself
  // Off at 0. It spares the links between sites, by how much was not measured. It is off since it gained no
  // time: a burst of 12 jobs took 36.7 s with it and 34.2 s without (journal/0350; 23.0 and 24.5 s in the
  // noisier journal/0110). Turn it on where traffic between sites is scarce or paid for.
  Index one_site_up_to_n = 0;        // jobs up to this order stay in one site even if that is slower
  double least_move_gain = 0.1;      // of a job's time left, for its tiles to move; 1 never moves them
  double least_paused_share = 0.02;  // of the workers' time, for a dense attempt to be laid out for pauses
  Index own_kernels = 1;             // 0 gives FP64 to OpenBLAS, and does without AVX-512 and AMX
  Index most_vector_bits = 512;      // 256 keeps our kernels to AVX2, where wider ones slow the CPU down
  Index authenticate = 1;            // 0 asks for no tokens, and takes everybody for the first admin
  Index lend_tiles = 1;              // 0 leaves a worker that falls behind to itself
  Index low_rank_from_n = 4000;      // below this order, --method auto goes dense at once
  Index sketch_from_n = 20'000;      // below this order, rows are gathered whole to be compressed
  Index fine_copy = 1;               // of A: 0 none, 1 whatever pays, 2 nine digits, 3 six
  Index defer_parity_from_n = 8000;  // below this order, each part gets its parity as it arrives
  double defer_parity_s = 900;       // that parity yields to its job's low-rank solve; 0 puts it first
  Index skeleton_levels = 2;         // of skeleton rounds before the tournament LU; 0 has none
  Index skeleton_from_n = 0;         // below this order there are none; 0 leaves it to the cost model
  Index twins = 1;                   // 0 holds each low-rank column and slab once
  Index team_workers = 0;            // that hold a matrix, in pairs; 0 leaves it to the cost model
  Index ring_size = 0;               // the workers that hold one copy of the low-rank columns; 0 is up to 32
  Index least_slabs = 1;             // of finished low-rank factors; there are more if memory needs them
  Bytes chunk_bytes = 512 * kKiB;    // in which a vector is passed from worker to worker
  Bytes batch_bytes = 12 * kMiB;     // of the right-hand sides that one helper refines together
  Index encrypt = 1;                 // 0 sends everything in the clear, and takes anyone for a node

  Index planned_workers() const { return 2 * founding_workers; }
};

// A node's TOML file. The keys are the members' names.
struct NodeConfig {
  std::string name;
  std::string site;
  Role role = Role::worker;
  std::filesystem::path data_dir;
  Address address;      // a worker's, for other nodes
  Address api_address;  // a worker's, for clients
  std::vector<VoterConfig> voters;
  Settings settings;
  Credentials tls;
  std::string admin_token_sha256 = {};  // of the first admin's first token, in hex

  std::vector<std::string> sites() const;  // of the voters, sorted
};

Result<NodeConfig> read_node_config(const std::filesystem::path& file);
std::string to_toml(const NodeConfig& config);
// Applies "KEY=VALUE".
Status apply_setting(Settings& settings, const std::string& assignment);
// The reverse: "KEY=VALUE" for each that differs from its default.
std::vector<std::string> assignments_of(const Settings& settings);

}  // namespace farsolve
