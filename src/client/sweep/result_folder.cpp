#include "client/sweep/result_folder.hpp"

#include "client/jobs.hpp"

namespace farsolve::client {
namespace {

namespace fs = std::filesystem;

constexpr char kNote[] = "farsolve sweep ";

bool is_there(const fs::path& file) {
  std::error_code counts_as_absent;
  return fs::exists(file, counts_as_absent);
}

bool is_of_a_sweep(const std::string& file) { return is_there(file) && note_in(file).starts_with(kNote); }

}  // namespace

ResultFolder::ResultFolder(fs::path path, std::vector<std::string> keys)
    : path_(std::move(path)), keys_(std::move(keys)) {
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
}

std::string ResultFolder::file(Index i) const { return path_ / fmt::format("x-{:04}.npy", i); }

bool ResultFolder::has(Index i) const {
  // Opening it finds a file that was cut short.
  return is_there(file(i)) && note_in(file(i)) == kNote + keys_[i] && open_array(file(i), Wanted::rhs);
}

void ResultFolder::clear_of_other_results() const {
  for (Index i = 0; i < kMostFiles; ++i) {
    const bool is_wanted = i < std::ssize(keys_);
    if (!is_of_a_sweep(file(i)) || (is_wanted && has(i))) continue;
    std::error_code problem;
    is_wanted ? void(fs::remove(file(i), problem)) : fs::rename(file(i), file(i) + ".old", problem);
    if (problem)
      throw Failure(error(Code::invalid, "cannot remove the old result {}: {}", file(i), problem.message()));
  }
}

Status ResultFolder::download(Index i, Failover& cluster, const Json& solved) const {
  ArrayWriter writer(file(i));
  return download_result(cluster, solved, writer, kNote + keys_[i]);
}

}  // namespace farsolve::client
