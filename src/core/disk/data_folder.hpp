#pragma once

#include <filesystem>

#include "core/error.hpp"
#include "core/units.hpp"

// A node's process has one data folder, whose marker names the oldest data format that may open it.
namespace farsolve {

// Makes the folder this process's for as long as it lives. Its marker stays, unless it is below kPlainFormat.
// Fails, having changed nothing, if another node uses it, or if its format is too new.
Status claim_data_folder(const std::filesystem::path& folder);

// Zero in a process without one, such as a simulation. Any thread may ask.
Index folder_format();

// For good: earlier releases refuse the folder, and this node refuses them. Waits in a fiber.
Status raise_folder_format(Index format);

}  // namespace farsolve
