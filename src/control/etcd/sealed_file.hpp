#pragma once

#include <string>

#include "core/disk/disk.hpp"

// A small file that is read back whole and right, or not at all.
namespace farsolve::control {

// Atomic and durable.
Status save_sealed(Disk& disk, const std::string& path, const std::string& contents);
// Fails with not_found or corrupt. Throws Failure if the format is too new, which nobody may pass over.
Result<std::string> load_sealed(Disk& disk, const std::string& path);

// The same for a file that must be saved on a full disk too. It keeps room for a second of its size.
Status save_sealed_in_own_room(Disk& disk, const std::string& path, const std::string& contents);
Result<std::string> load_sealed_from_own_room(Disk& disk, const std::string& path);

}  // namespace farsolve::control
