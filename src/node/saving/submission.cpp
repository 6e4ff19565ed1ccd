#include "node/saving/submission.hpp"

#include "codec/identity/sum.hpp"
#include "control/matrices/matrix.hpp"
#include "core/api/accuracy.hpp"
#include "core/api/buckets.hpp"
#include "core/api/group.hpp"
#include "core/api/job_id.hpp"
#include "core/api/label.hpp"
#include "node/jobs/admission.hpp"

namespace farsolve::node {
namespace {

// The sender has summed the rows before it reordered them, and the workers each slab after undoing that.
Status check_sums(const pb::Coding& coding, const std::optional<std::vector<Digest>>& parts) {
  if (!parts || parts->empty() || parts->back() != coding.cut_sha256())
    return error(Code::invalid,
                 "with cut_sha256, matrix_parts must be the slabs' sums, and then that digest");
  codec::Sum all;
  for (const Digest& part : std::span(*parts).first(parts->size() - 1)) {
    const auto sum = codec::Sum::decode(part);
    if (!sum) return error(Code::invalid, "matrix_parts has a digest that is no sum of entries");
    all += sum.value();
  }
  if (all.encode() == coding.sum()) return {};
  return error(Code::invalid,
               "the slabs do not add up to matrix_sum, so they are not the matrix that was read");
}

}  // namespace

Status check_submission(const Submission& submission) {
  if (const Status shape = check_shape(submission.shape); !shape) return shape;
  if (submission.rhs_is_vector && submission.shape.rhs_count != 1)
    return error(Code::invalid, "a vector is one right-hand side");
  if (submission.options.panel_width() < 0) return error(Code::invalid, "panel_width cannot be negative");
  if (submission.options.conjugate() && !submission.options.transpose())
    return error(Code::invalid, "conjugate needs transpose");
  if (const Status stated = check_entry_error(submission.options.entry_error()); !stated) return stated;
  if (const Status label = check_label(submission.label.value_or("")); !label) return label;
  if (const Status group = check_group(submission.group.value_or("")); !group) return group;
  if (const Status user = check_user(submission.user); !user) return user;
  if (submission.matrix_parts && !submission.matrix_of.empty())
    return error(Code::invalid, "give matrix_parts or matrix_of, not both");
  if (submission.shape.has_patch() && submission.matrix_of.empty())
    return error(Code::invalid, "a patch needs matrix_of");
  if (std::ssize(submission.patch.rows) != submission.shape.patch_rows ||
      std::ssize(submission.patch.cols) != submission.shape.patch_cols)
    return error(Code::invalid, "rows and cols must have as many indices as patch_rows and patch_cols say");
  if (submission.model && (submission.matrix_parts || !submission.matrix_of.empty()))
    return error(Code::invalid, "a model is the matrix, so give neither matrix_parts nor matrix_of with it");
  if (submission.computes_rhs)
    return submission.shape.has_scales ? error(Code::invalid, "scales need a b to go with them") : Status();
  const Index matrix_parts = submission.shape.parts().count();
  if (submission.coding) {
    if (const Status sums = check_sums(*submission.coding, submission.matrix_parts); !sums) return sums;
  } else if (submission.matrix_parts && std::ssize(*submission.matrix_parts) != matrix_parts) {
    return error(Code::invalid, "matrix_parts must have {} digests, and it has {}", matrix_parts,
                 submission.matrix_parts->size());
  }
  const std::size_t rhs_parts = blob_block_sizes(submission.shape.rhs_size()).size();
  if (submission.rhs_parts.size() != rhs_parts) {
    return error(Code::invalid, "rhs_parts must have {} digests, and it has {}", rhs_parts,
                 submission.rhs_parts.size());
  }
  return {};
}

std::vector<Bytes> blob_block_sizes(Bytes size) {
  std::vector<Bytes> sizes;
  for (; size > 0; size -= store::kBlobBlockSize) sizes.push_back(std::min(size, store::kBlobBlockSize));
  return sizes;
}

std::string manifest_bytes(const std::vector<Digest>& parts) { return fmt::to_string(fmt::join(parts, "")); }

pb::Blob manifest_of(const std::string& job_id, const std::vector<Digest>& parts) {
  const std::string bytes = manifest_bytes(parts);
  pb::Blob blob;
  blob.set_bucket(bucket_name("manifest", job_id));
  blob.set_size(std::ssize(bytes));
  for (Bytes at = 0; at < blob.size(); at += store::kBlobBlockSize) {
    blob.add_digests(sha256(std::string_view(bytes).substr(at, store::kBlobBlockSize)));
  }
  return blob;
}

pb::Blob manifest_of(const pb::StoredMatrix& matrix) {
  pb::Blob blob;
  // A Sum can be forged, so it stands for nothing beyond the job that brought it.
  if (matrix.has_coding()) {
    blob.add_digests(fmt::format("coded {} {} {}", matrix.manifest().bucket(), name_of(matrix.dtype()),
                                 matrix.coding().sum()));
    return blob;
  }
  if (!matrix.has_computed()) return matrix.manifest();
  const pb::ComputedMatrix& model = matrix.computed();
  blob.add_digests(fmt::format("model {} {} {:a} {}", model.program_size(), model.file().size(),
                               model.parameter(), fmt::join(model.file().digests(), "")));
  return blob;
}

pb::StoredMatrix matrix_of_model(const std::string& job_id, const pb::ComputedMatrix& model) {
  pb::StoredMatrix matrix;
  matrix.set_bucket(bucket_name("matrix", control::model_id(owner_of(job_id), model.file())));
  *matrix.mutable_computed() = model;
  matrix.mutable_computed()->mutable_file()->set_bucket(matrix.bucket());
  return matrix;
}

// The manifest implies the matrix's dtype: complex parts are longer, or there are more of them.
Digest input_digest(const Submission& submission, const pb::Blob& manifest, const Digest& patches) {
  const pb::JobOptions& options = submission.options;
  const char* const transposition = options.conjugate() ? "H " : options.transpose() ? "T " : "";
  // Scales are among b's parts. Both they and a stated error can change the verdict.
  const std::string entry_error =
      options.has_entry_error() ? fmt::format("E{:a} ", options.entry_error()) : "";
  if (submission.computes_rhs)
    return sha256(fmt::format("{}{}own b {}", entry_error, transposition, fmt::join(manifest.digests(), "")));
  const std::string patched = patches.empty() ? "" : fmt::format("P{} ", to_hex(patches));
  return sha256(fmt::format("{}{}{}{} {} {} {} {}{}", patched, entry_error, transposition,
                            name_of(submission.shape.dtype), submission.shape.n, submission.shape.rhs_count,
                            submission.rhs_is_vector, fmt::join(manifest.digests(), ""),
                            fmt::join(submission.rhs_parts, "")));
}

}  // namespace farsolve::node
