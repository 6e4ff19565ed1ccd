#include "client/upload/model_file.hpp"

#include <cmath>

#include "client/rows/files.hpp"
#include "client/rows/parallel.hpp"
#include "core/api/model.hpp"
#include "core/api/model_program.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

void read_whole(const InputFile& file, std::byte* out) {
  file.read(0, file.size(), out);
  if (file.has_changed()) refuse_as_changed(file.name());
}

}  // namespace

ModelFile::ModelFile(const std::filesystem::path& program, const std::filesystem::path& data)
    : data_path_(data) {
  const InputFile program_file(program);
  const auto data_file = data.empty() ? nullptr : std::make_unique<InputFile>(data);
  program_size_ = program_file.size();
  const Bytes size = program_size_ + (data_file ? data_file->size() : 0);
  if (size > kMaxModelBytes) {
    throw Failure(error(Code::invalid,
                        "a model's program and data may have {} MiB together, and these have {}",
                        kMaxModelBytes / kMiB, ceil_div(size, kMiB)));
  }
  bytes_ = Buffer::allocate(size);
  read_whole(program_file, bytes_.data());
  check_model_program(this->program()).value();
  if (data_file) read_whole(*data_file, bytes_.data() + program_size_);
  digests_.resize(ceil_div(size, kModelPartBytes));
  in_parallel(std::ssize(digests_), reader_count(), [&](Index i) { digests_[i] = to_hex(sha256(part(i))); });
}

std::string_view ModelFile::part(Index index) const {
  return bytes_.view().substr(index * kModelPartBytes, kModelPartBytes);
}

Json ModelFile::document(double parameter) const {
  if (!std::isfinite(parameter))
    throw Failure(error(Code::invalid, "a parameter must be finite, and not {}", parameter));
  return {{"program_bytes", program().size()},
          {"data_bytes", data().size()},
          {"parts", digests_},
          {"parameter", parameter}};
}

}  // namespace farsolve::client
