#pragma once

#include "cli/commands.hpp"
#include "client/upload/patch.hpp"

namespace farsolve::cli {

// What --rows and --cols name: a file of indices and one of entries, or nothing.
struct PatchOptions {
  std::vector<std::string> rows, cols;
};

void add_patch_options(CLI::App& command, PatchOptions& options, CLI::Option* matrix_of);

// Those files, opened for a matrix of order n. Throws Failure.
class PatchFiles {
 public:
  PatchFiles(const PatchOptions& options, Index n);

  const client::Patch* patch() const { return patch_ ? &*patch_ : nullptr; }

 private:
  std::unique_ptr<client::RowSource> r_, c_;
  std::optional<client::Patch> patch_;
};

}  // namespace farsolve::cli
