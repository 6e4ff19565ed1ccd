#pragma once

#include <filesystem>

#include "core/error.hpp"

namespace farsolve::node {

// Makes the folder this process's for as long as it lives, and marks it with the data format. Fails, having
// changed nothing, if another node uses it or a later release has.
Status claim_data_folder(const std::filesystem::path& folder);

}  // namespace farsolve::node
