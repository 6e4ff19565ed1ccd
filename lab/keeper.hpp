#pragma once

#include "lab/descriptor.hpp"

namespace farsolve::lab {

// Fails if the folder has a keeper.
Descriptor lock_folder(const std::filesystem::path& folder);

// The life of the background process that is the parent of a local cluster's nodes and carries its links.
// It builds the cluster that an "up" request describes, and obeys requests until it is told to stop, the
// folder is deleted or the cluster's owner ends. If it is killed, the kernel clears the cluster away.
void keep_cluster(const std::filesystem::path& folder);

}  // namespace farsolve::lab
