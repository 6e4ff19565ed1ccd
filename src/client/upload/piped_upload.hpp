#pragma once

#include "client/formats/array_name.hpp"
#include "client/upload/upload.hpp"

namespace farsolve::client {

// Any run of rows of an n x n matrix, from a pipe: as raw numbers, or as one or more .npy arrays.
struct PipedUpload {
  std::string id;
  ArrayName pipe;
  Index n = 0;
  Index first_row = 0;
  std::string user = {};
  std::string run = {};
  Coding coding = Coding::automatic;
};

Result<UploadCounts> upload_piped_rows(Failover& cluster, const PipedUpload& upload,
                                       const UploadObserver& observer);

}  // namespace farsolve::client
