#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/digest.hpp"

// A token is "fs_" and 256 random bits in hex: too many to guess, so its plain SHA-256 is safe to store.
namespace farsolve {

std::string new_token();
bool is_token(std::string_view text);
// Those that the start of a text could be spelling out: in any case, and with or without the prefix.
std::vector<std::string> possible_tokens(std::string_view text);
// Names a token in lists and logs, given its digest.
std::string token_id(const Digest& digest);
// The option `expires`, in seconds from now. "never" is zero.
Result<double> parse_lifetime(std::string_view text);

}  // namespace farsolve
