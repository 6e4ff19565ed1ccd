#include "cli/patch_files.hpp"

#include "client/formats/array_files.hpp"

namespace farsolve::cli {
namespace {

using client::Wanted;

std::vector<Index> indices_in(const std::vector<std::string>& files) {
  if (files.empty()) return {};
  return client::read_indices(*client::open_array(files[0], Wanted::indices).value(), files[0]);
}

std::unique_ptr<client::RowSource> entries_in(const std::vector<std::string>& files, Wanted role,
                                              Index columns) {
  return files.empty() ? nullptr : client::open_array(files[1], role, columns).value();
}

}  // namespace

void add_patch_options(CLI::App& command, PatchOptions& options, CLI::Option* matrix_of) {
  const auto add = [&](const char* name, std::vector<std::string>& files, const char* words,
                       const char* help) {
    command.add_option(name, files, help)
        ->expected(2)
        ->allow_extra_args(false)
        ->option_text(words)
        ->needs(matrix_of);
  };
  add("--rows", options.rows, "I R",
      "Two files that patch that matrix: A[I, :] = R. Indices count from 0, and past n they append");
  add("--cols", options.cols, "J C", "Likewise A[:, J] = C, after the rows");
}

PatchFiles::PatchFiles(const PatchOptions& options, Index n) {
  PatchIndices indices{indices_in(options.rows), indices_in(options.cols)};
  r_ = entries_in(options.rows, Wanted::matrix, n);
  c_ = entries_in(options.cols, Wanted::patch_cols, std::ssize(indices.cols));
  if (r_ || c_) patch_.emplace(std::move(indices), r_.get(), c_.get());
}

}  // namespace farsolve::cli
