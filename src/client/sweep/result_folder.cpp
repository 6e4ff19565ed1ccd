#include "client/sweep/result_folder.hpp"

#include "client/jobs.hpp"

namespace farsolve::client {
namespace {

namespace fs = std::filesystem;

bool is_there(const fs::path& file) {
  std::error_code counts_as_absent;
  return fs::exists(file, counts_as_absent);
}

bool is_of_a_sweep(const std::string& file) {
  return is_there(file) && note_in(file).starts_with(kSweepNote);
}

}  // namespace

ResultFolder::ResultFolder(fs::path path, std::vector<std::string> keys, const std::vector<fs::path>& inputs)
    : path_(std::move(path)), keys_(std::move(keys)), set_aside_(keys_.size()) {
  std::error_code problem;
  fs::create_directories(path_, problem);
  if (problem)
    throw Failure(error(Code::invalid, "cannot make the folder {}: {}", path_.string(), problem.message()));
  const ArrayWriter trial(file(0));
  for (Index i = 0; i < std::ssize(keys_); ++i) {
    if (is_there(file(i)) && !is_of_a_sweep(file(i)))
      throw Failure(
          error(Code::invalid, "{} is no result of a sweep; move it, or choose another folder", file(i)));
  }
  for (Index i = 0; i < kMostFiles; ++i) {
    std::error_code absent;
    const auto is_this = [&](const fs::path& input) { return equivalent(input, file(i), absent); };
    if (is_there(file(i)) && std::ranges::any_of(inputs, is_this))
      throw Failure(error(Code::invalid, "{} is an input of this sweep; choose another folder", file(i)));
  }
}

std::string ResultFolder::file(Index i) const { return path_ / fmt::format("x-{:04}.npy", i); }

std::string ResultFolder::note(Index i) const { return kSweepNote + keys_[i]; }

bool ResultFolder::has(Index i) const {
  // Opening it finds a file that was cut short.
  return is_there(file(i)) && note_in(file(i)) == note(i) && open_array(file(i), Wanted::rhs);
}

void ResultFolder::set_other_results_aside() {
  for (Index i = 0; i < kMostFiles; ++i) {
    const bool is_wanted = i < std::ssize(keys_);
    if (!is_of_a_sweep(file(i)) || (is_wanted && has(i))) continue;
    const std::string old = set_aside(file(i));
    if (is_wanted) set_aside_[i] = old;
  }
}

Status ResultFolder::download(Index i, Failover& cluster, const Json& solved) const {
  ArrayWriter writer(file(i));
  const Status written = download_result(cluster, solved, writer, note(i));
  if (std::error_code may_stay; written && !set_aside_[i].empty()) fs::remove(set_aside_[i], may_stay);
  return written;
}

}  // namespace farsolve::client
