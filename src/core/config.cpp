#include "core/config.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <sstream>

#include "core/address.hpp"
#include "core/digest.hpp"

namespace farsolve {
namespace {

// Calls visit(key, member, least value allowed) for each setting. A new setting needs only a line here.
template <class AnySettings, class Visit>
void each_setting(AnySettings& settings, Visit visit) {
  visit("threads", settings.threads, 1);
  visit("memory_mb", settings.memory_mb, 0);
  visit("disk_mb", settings.disk_mb, 0);
  visit("failure_timeout_s", settings.failure_timeout_s, 0.1);
  visit("hang_timeout_s", settings.hang_timeout_s, 0.1);
  visit("run_models", settings.run_models, 0);
  visit("model_memory_mb", settings.model_memory_mb, 0);
  visit("model_open_cpu_s", settings.model_open_cpu_s, 0.1);
  visit("model_request_cpu_s", settings.model_request_cpu_s, 0.1);
  visit("stall_timeout_s", settings.stall_timeout_s, 1);
  visit("founding_workers", settings.founding_workers, 0);
  visit("max_lost_work_s", settings.max_lost_work_s, 0.001);
  visit("cache_retention_s", settings.cache_retention_s, 0);
  visit("upload_expiry_s", settings.upload_expiry_s, 0.001);
  visit("max_running_jobs", settings.max_running_jobs, 1);
  visit("one_site_up_to_n", settings.one_site_up_to_n, 0);
  visit("least_move_gain", settings.least_move_gain, 0);
  visit("resident_share", settings.resident_share, 0);
  visit("least_paused_share", settings.least_paused_share, 0);
  visit("own_kernels", settings.own_kernels, 0);
  visit("most_vector_bits", settings.most_vector_bits, 256);
  visit("authenticate", settings.authenticate, 0);
  visit("lend_tiles", settings.lend_tiles, 0);
  visit("low_rank_from_n", settings.low_rank_from_n, 0);
  visit("sketch_from_n", settings.sketch_from_n, 0);
  visit("fine_copy", settings.fine_copy, 0);
  visit("defer_parity_from_n", settings.defer_parity_from_n, 0);
  visit("defer_parity_s", settings.defer_parity_s, 0);
  visit("twins", settings.twins, 0);
  visit("team_workers", settings.team_workers, 0);
  visit("ring_size", settings.ring_size, 0);
  visit("skeleton_levels", settings.skeleton_levels, 0);
  visit("skeleton_from_n", settings.skeleton_from_n, 0);
  visit("least_slabs", settings.least_slabs, 1);
  visit("chunk_bytes", settings.chunk_bytes, 64);
  visit("batch_bytes", settings.batch_bytes, 8);
  visit("encrypt", settings.encrypt, 0);
}

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> sentence, Args&&... args) {
  throw Failure(error(Code::invalid, sentence, std::forward<Args>(args)...));
}

void set(Settings& settings, std::string_view key, const toml::node& node) {
  std::vector<std::string_view> known;
  each_setting(settings, [&]<class T>(std::string_view name, T& member, double least) {
    known.push_back(name);
    if (name != key) return;
    // toml++ casts to an integer first, and looks afterwards.
    const bool overflows = std::is_integral_v<T> && std::abs(node.value_or(0.0)) >= 0x1p63;
    const std::optional<T> value = node.is_number() && !overflows ? node.value<T>() : std::nullopt;
    if (!value || !std::isfinite(double(*value)) || double(*value) < least) {
      refuse("{} must be a {}number, at least {}", key, std::is_integral_v<T> ? "whole " : "", least);
    }
    member = *value;
  });
  if (std::ranges::count(known, key) == 0) {
    refuse("there is no setting '{}'; the settings are {}", key, fmt::join(known, ", "));
  }
}

void refuse_other_keys(const toml::table& table, const std::set<std::string_view>& known) {
  for (const auto& [key, value] : table) {
    if (!known.contains(key.str()))
      refuse("unknown key '{}'; the keys are {}", key.str(), fmt::join(known, ", "));
  }
}

std::string optional_text(const toml::table& table, std::string_view key) {
  if (table.contains(key) && !table[key].is_string()) refuse("'{}' must be a string", key);
  return table[key].value_or(std::string());
}

std::string text(const toml::table& table, std::string_view key) {
  std::string value = optional_text(table, key);
  if (value.empty()) refuse("'{}' is missing", key);
  return value;
}

Address address(const toml::table& table, std::string_view key) {
  Address value = text(table, key);
  if (!split_address(value)) refuse("'{}' must be host:port, not '{}'", key, value);
  return value;
}

std::string optional_digest(const toml::table& table, std::string_view key) {
  std::string hex = optional_text(table, key);
  if (!hex.empty() && (hex.size() != 64 || !from_hex(hex))) refuse("'{}' must be 64 hexadecimal digits", key);
  return hex;
}

Role role(const toml::table& table) {
  const std::string name = optional_text(table, "role");
  if (name == "voter") return Role::voter;
  if (name != "worker" && !name.empty()) refuse("'role' must be worker or voter, not '{}'", name);
  return Role::worker;
}

std::vector<VoterConfig> voters(const toml::table& root) {
  if (!root["voters"].is_array_of_tables()) refuse("list the cluster's voters as [[voters]] tables");
  std::vector<VoterConfig> voters;
  for (const toml::node& node : *root["voters"].as_array()) {
    const toml::table& table = *node.as_table();
    refuse_other_keys(table, {"name", "site", "client_address", "peer_address"});
    const std::string name = text(table, "name");
    if (std::ranges::count(voters, name, &VoterConfig::name) > 0) refuse("two voters are named '{}'", name);
    voters.push_back(
        {name, text(table, "site"), address(table, "client_address"), address(table, "peer_address")});
  }
  return voters;
}

Credentials credentials(const toml::table& table) {
  refuse_other_keys(table, {"ca", "certificate", "key"});
  return {text(table, "ca"), text(table, "certificate"), text(table, "key")};
}

// The `init` of formats 1 and 2 wrote out every default, and that of format 3 kept them. Nobody chose those.
void drop_earlier_defaults(const toml::table& written, Settings& settings) {
  constexpr std::size_t kSettingsOfFormat1 = 28;
  const bool has_earlier_sketches = settings.sketch_from_n == 60'000;
  if (written.size() < kSettingsOfFormat1 || (written.contains("run_models") && !has_earlier_sketches))
    return;
  if (has_earlier_sketches) settings.sketch_from_n = Settings().sketch_from_n;
  if (settings.max_running_jobs == 8) settings.max_running_jobs = Settings().max_running_jobs;
}

NodeConfig node_config(const toml::table& root) {
  refuse_other_keys(root, {"name", "site", "role", "data_dir", "address", "api_address", "voters", "settings",
                           "tls", "admin_token_sha256"});
  NodeConfig config;
  config.name = text(root, "name");
  config.site = text(root, "site");
  config.role = role(root);
  config.data_dir = text(root, "data_dir");
  const auto own_address = config.role == Role::worker ? address : optional_text;
  config.address = own_address(root, "address");
  config.api_address = own_address(root, "api_address");
  config.voters = voters(root);
  config.admin_token_sha256 = optional_digest(root, "admin_token_sha256");
  if (root.contains("settings")) {
    if (!root["settings"].is_table()) refuse("'settings' must be a table");
    for (const auto& [key, value] : *root["settings"].as_table()) set(config.settings, key.str(), value);
    drop_earlier_defaults(*root["settings"].as_table(), config.settings);
  }
  if (root["tls"].is_table() && config.settings.encrypt) config.tls = credentials(*root["tls"].as_table());
  return config;
}

toml::table table_of(const Settings& settings) {
  toml::table table;
  each_setting(settings, [&](std::string_view key, auto value, double) { table.insert(key, value); });
  return table;
}

// A default that is written out would outlast an upgrade. The worker's share of its machine is there to be
// edited.
toml::table table_to_write(const Settings& settings) {
  toml::table table = toml::parse(fmt::to_string(fmt::join(assignments_of(settings), "\n")));
  table.insert("threads", settings.threads);
  table.insert("memory_mb", settings.memory_mb);
  table.insert("disk_mb", settings.disk_mb);
  return table;
}

}  // namespace

std::vector<std::string> NodeConfig::sites() const {
  std::set<std::string> sites;
  for (const VoterConfig& voter : voters) sites.insert(voter.site);
  return {sites.begin(), sites.end()};
}

Result<NodeConfig> read_node_config(const std::filesystem::path& file) {
  try {
    return node_config(toml::parse_file(file.string()));
  } catch (const toml::parse_error& problem) {
    return error(Code::invalid, "{}:{}: {}", file.string(), problem.source().begin.line,
                 problem.description());
  } catch (const Failure& failure) {
    return error(Code::invalid, "{}: {}", file.string(), failure.error.message);
  }
}

std::string to_toml(const NodeConfig& config) {
  toml::array voters;
  for (const VoterConfig& voter : config.voters) {
    voters.push_back(toml::table{{"name", voter.name},
                                 {"site", voter.site},
                                 {"client_address", voter.client_address},
                                 {"peer_address", voter.peer_address}});
  }
  std::ostringstream out;
  out << toml::table{{"name", config.name},
                     {"site", config.site},
                     {"role", config.role == Role::worker ? "worker" : "voter"},
                     {"data_dir", config.data_dir.string()},
                     {"address", config.address},
                     {"api_address", config.api_address},
                     {"admin_token_sha256", config.admin_token_sha256},
                     {"settings", table_to_write(config.settings)},
                     {"voters", voters}}
      << '\n';
  if (const auto& [ca, certificate, key] = config.tls; !ca.empty()) {
    out << '\n'
        << toml::table{{"tls", toml::table{{"ca", ca}, {"certificate", certificate}, {"key", key}}}} << '\n';
  }
  return out.str();
}

Status apply_setting(Settings& settings, const std::string& assignment) {
  try {
    const toml::table parsed = toml::parse(assignment);
    if (parsed.size() == 1)
      return capture([&] { set(settings, parsed.begin()->first.str(), parsed.begin()->second); });
  } catch (const toml::parse_error&) {
    // TOML's own wording would only confuse someone who typed a flag.
  }
  return error(Code::invalid, "write a setting as KEY=NUMBER, not '{}'", assignment);
}

std::vector<std::string> assignments_of(const Settings& settings) {
  const toml::table defaults = table_of(Settings());
  std::vector<std::string> assignments;
  each_setting(settings, [&]<class T>(std::string_view key, const T& value, double) {
    if (defaults[key].value<T>() != value) assignments.push_back(fmt::format("{}={}", key, value));
  });
  return assignments;
}

}  // namespace farsolve
