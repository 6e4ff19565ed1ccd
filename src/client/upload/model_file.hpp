#pragma once

#include <filesystem>

#include "client/http/reply.hpp"

namespace farsolve::client {

// A model's program and data, as they were when it was made. Any number of jobs may name it.
class ModelFile {
 public:
  // `data` may be empty, for none. Throws Failure.
  ModelFile(const std::filesystem::path& program, const std::filesystem::path& data);

  std::string_view program() const { return bytes_.view().substr(0, program_size_); }
  std::string_view data() const { return bytes_.view().substr(program_size_); }
  const std::filesystem::path& data_path() const { return data_path_; }
  std::string_view part(Index index) const;
  const std::vector<std::string>& digests() const { return digests_; }
  // As the API names it.
  Json document(double parameter) const;

 private:
  std::filesystem::path data_path_;
  Buffer bytes_;
  Bytes program_size_ = 0;
  std::vector<std::string> digests_;
};

}  // namespace farsolve::client
