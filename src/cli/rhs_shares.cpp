#include "cli/rhs_shares.hpp"

#include <cstring>
#include <sstream>

#include "client/formats/array_files.hpp"
#include "client/rows/steady_rows.hpp"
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

// Checks that the files which have a note of their rows, if there are any, have each row once.
class RhsCover {
 public:
  void add(const std::string& name);
  void check(Index n) const;

 private:
  std::string origin_;  // the example and its seed
  Index rows_ = 0;
  std::uint64_t fingerprint_ = 0;
};

// Files that both have an entry may be copies of b or terms of a sum, and nothing in them tells which.
void refuse_overlap(client::RowsInMemory& joined, const client::RowSource& share, const std::string& name) {
  if (share.rows() != joined.rows() || share.cols() != joined.cols() || share.dtype() != joined.dtype())
    return;  // it is about to be refused
  const Index width = numbers_per_entry(share.dtype());
  const auto is_set = [&](const double* entry) { return entry[0] != 0 || entry[width - 1] != 0; };
  client::scan_rows(share, {0, share.rows()}, [&](Index first_row, std::span<const double> rows) {
    const double* const had = joined.numbers().data() + first_row * share.numbers_per_row();
    for (Index i = 0; i < std::ssize(rows); i += width) {
      if (!is_set(had + i) || !is_set(&rows[i])) continue;
      throw Failure(error(Code::invalid,
                          "the files of b overlap: {} and an earlier one both have an entry in row {} "
                          "(counting from 0). If each holds the whole b, give only one; if they are meant to "
                          "be added, add them up yourself",
                          name, first_row + i / share.numbers_per_row()));
    }
  });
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

std::unique_ptr<client::RowSource> join_rhs_shares(const std::vector<std::string>& files) {
  RhsCover cover;
  std::unique_ptr<client::RowsInMemory> joined;
  for (const std::string& name : files) {
    auto share = client::open_array(name, client::Wanted::rhs_apart).value();
    cover.add(name);
    client::read_through(*share);
    if (files.size() == 1) return cover.check(share->rows()), std::move(share);
    if (!joined)
      joined = std::make_unique<client::RowsInMemory>(share->rows(), share->cols(), share->is_vector(),
                                                      share->dtype());
    refuse_overlap(*joined, *share, name);
    joined->add(*share);
  }
  cover.check(joined->rows());
  return joined;
}

}  // namespace farsolve::cli
