#pragma once

#include <string>

#include "client/rows/generated_rows.hpp"

// The files with an example's b for some of its rows. A zero does not tell whether its row is among those, so
// the header of a .npy file has a note of them. Calls throw Failure.
namespace farsolve::cli {

// Writes the entries of the rows that have been read, and zeros elsewhere.
void write_rhs_share(const client::GeneratedRows& a, const std::string& example, examples::Seed seed,
                     const std::string& name);
bool can_name_its_rows(const std::string& name);

// Checks that the shares among the files of b, if there are any, have each row once.
class RhsCover {
 public:
  void add(const std::string& name);
  void check(Index n) const;

 private:
  std::string origin_;  // the example and its seed
  Index rows_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace farsolve::cli
