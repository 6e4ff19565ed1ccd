#pragma once

#include <optional>

#include "cli/patch_files.hpp"
#include "cli/session.hpp"
#include "examples/example.hpp"

// What the commands that send a matrix have in common: their options, and the submission that those make.
namespace farsolve::cli {

struct SubmitOptions {
  std::vector<std::string> files;
  std::string output;
  std::optional<std::string> id;
  std::string matrix_of;
  PatchOptions patch;
  std::string method = "auto";
  std::string precision = "auto";
  std::string coding = "auto";
  Index panel_width = 0;
  std::optional<std::string> scales;
  std::optional<double> entry_error;
  std::string user;
  std::string label;
  std::string keep;
  bool transpose = false;
  bool conjugate = false;
  std::string group;
  bool only_factors = false;
  bool here = false;
  // Of what A and b were copied from: see here::Origins.
  double matrix_rounding = 0, rhs_rounding = 0;

  std::optional<std::string> model;
  std::string data;
  double parameter = 0;
  std::string parameters;

  Index n = 0;
  std::string dtype = name_of(pb::FLOAT64);
  Index first_row = 0;
  std::string share;
  std::optional<std::string> run;
  bool only_missing = false;
  bool stay = false;
  std::string example;
  examples::Seed seed = kDefaultSeed;
  bool by_columns = false;
};

[[noreturn]] void misuse(const std::string& message);

std::unique_ptr<client::RowSource> open_scales(const SubmitOptions& options);
// See client::Submission. It is the same while the command names the same files, and nobody has written them.
std::string origin_of(const SubmitOptions& options);
// Without its id and its numbers.
client::Submission submission_of(const SubmitOptions& options);
Json acknowledge(client::Failover& cluster, const SubmitOptions& options, const client::RowSource* a,
                 const client::RowSource* b, const client::ModelFile* model = nullptr);

void add_user_option(CLI::App& command, SubmitOptions& options);
void add_run_option(CLI::App& command, SubmitOptions& options);
void add_coding_option(CLI::App& command, SubmitOptions& options);
void add_solver_options(CLI::App& command, SubmitOptions& options);
CLI::Option* add_example_options(CLI::App& command, SubmitOptions& options, const std::string& help);
CLI::Option* add_model_options(CLI::App& command, SubmitOptions& options);

}  // namespace farsolve::cli
