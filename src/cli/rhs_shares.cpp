#include "cli/rhs_shares.hpp"

#include <cstring>
#include <sstream>

#include "client/formats/array_files.hpp"
#include "core/digest.hpp"

namespace farsolve::cli {
namespace {

constexpr std::string_view kMark = "farsolve share of ";

// That of a set of rows is the sum of theirs, modulo 2^64. Shares by home are too scattered to be listed in a
// header, which numpy reads only if it is short.
std::uint64_t fingerprint_of(Index row) {
  std::uint64_t fingerprint = 0;
  std::memcpy(&fingerprint, sha256(std::to_string(row)).data(), sizeof fingerprint);
  return fingerprint;
}

}  // namespace

void write_rhs_share(const client::GeneratedRows& a, const std::string& example, examples::Seed seed,
                     const std::string& name) {
  Index rows = 0;
  std::uint64_t fingerprint = 0;
  for (Index row = 0; row < a.rows(); ++row) {
    if (a.was_read(row)) ++rows, fingerprint += fingerprint_of(row);
  }
  client::write_array(a.rhs(), {0, a.rows()}, name,
                      fmt::format("{}{}/{} {} {}", kMark, example, seed, rows, fingerprint));
}

bool can_name_its_rows(const std::string& name) {
  return client::format_by_ending(client::ArrayName::parse(name)->path) == client::Format::npy;
}

void RhsCover::add(const std::string& name) {
  const std::string note = client::note_in(name);
  if (!note.starts_with(kMark)) return;
  std::istringstream words(note.substr(kMark.size()));
  std::string origin;
  std::uint32_t rows = 0;
  std::uint64_t fingerprint = 0;
  if (!(words >> origin >> rows >> fingerprint))
    throw Failure(error(Code::invalid, "{} is a share of b whose header is damaged", name));
  if (!origin_.empty() && origin != origin_) {
    throw Failure(error(Code::invalid, "{} is a share of the example and seed {}, and an earlier file of {}",
                        name, origin, origin_));
  }
  origin_ = origin, rows_ += rows, fingerprint_ += fingerprint;
}

void RhsCover::check(Index n) const {
  if (origin_.empty()) return;
  std::uint64_t of_all = 0;
  for (Index row = 0; row < n; ++row) of_all += fingerprint_of(row);
  if (rows_ == n && fingerprint_ == of_all) return;
  const char* const fault = rows_ < n ? "leave a gap" : rows_ > n ? "overlap" : "overlap, and leave a gap";
  throw Failure(error(Code::invalid,
                      "the shares of b {}: they have {} rows, and must have each of the {} once; give every "
                      "share's file once, or upload all shares again, or commit with --example",
                      fault, rows_, n));
}

}  // namespace farsolve::cli
