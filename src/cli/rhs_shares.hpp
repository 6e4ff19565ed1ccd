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

// The b of which each file has some entries, and zeros elsewhere. Two files may not both have an entry.
std::unique_ptr<client::RowSource> join_rhs_shares(const std::vector<std::string>& files);

}  // namespace farsolve::cli
