#include "node/stored_input.hpp"

#include <algorithm>

#include "core/buckets.hpp"
#include "core/parts.hpp"
#include "core/probe.hpp"

namespace farsolve::node {
namespace {

constexpr Bytes kDigestSize = 32;
constexpr Index kRepairsAtOnce = 3;

std::string joined(const std::vector<Digest>& digests) { return fmt::format("{}", fmt::join(digests, "")); }

// Such as "0-3, 7, 9-10".
std::string as_ranges(const std::vector<Index>& sorted) {
  constexpr std::size_t kShown = 20;
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < sorted.size(); first = ++last) {
    while (last + 1 < sorted.size() && sorted[last + 1] == sorted[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(sorted[first]) : fmt::format("{}-{}", sorted[first], sorted[last]));
  }
  if (ranges.size() > kShown) ranges.resize(kShown), ranges.push_back(fmt::format("... ({} in all)", sorted.size()));
  return fmt::format("{}", fmt::join(ranges, ", "));
}

// What the store holds of one array: candidates[p] are the blocks of the right size for its part p.
struct Stock {
  std::vector<std::vector<store::Holding>> candidates;
  std::vector<store::BlockId> misfits;
};

class InputCheck {
 public:
  InputCheck(store::Store& store, const Directory& directory, const Submission& submission)
      : store_(store), submission_(submission), parts_{submission.shape.n} {
    for (const Member& worker : directory.workers()) site_of_[worker.name] = worker.site;
  }

  void secure_own_matrix() {
    const std::string bucket = bucket_name("matrix", submission_.job_id);
    const Stock stock = take_stock(bucket, part_sizes());
    const std::vector<Digest> digests = submission_.matrix_parts ? *submission_.matrix_parts : only_digests(stock);
    secure(stock, digests, "A", Ownership::own);
    input_.matrix.set_bucket(bucket);
    input_.matrix.set_rows_per_part(parts_.rows_per_part());
    *input_.matrix.mutable_manifest() =
        store_.put_blob(bucket_name("manifest", submission_.job_id), Buffer::copy_of(joined(digests))).value();
  }

  void secure_shared_matrix(const pb::StoredMatrix& shared) {
    const Status secured = capture([&] {
      secure_blob(shared.manifest(), "the manifest", Ownership::shared);
      const Buffer manifest = store_.get_blob(shared.manifest()).value();
      std::vector<Digest> digests;
      for (Bytes at = 0; at < manifest.size(); at += kDigestSize) digests.emplace_back(manifest.view().substr(at, kDigestSize));
      secure(take_stock(shared.bucket(), part_sizes()), digests, "A", Ownership::shared);
    });
    if (!secured && secured.error().code == Code::corrupt) {
      probe("node.shared_matrix_evicted");
      throw Failure(error(Code::not_found, "the matrix of job {} has been evicted from the store; submit it again with A.npy",
                          submission_.matrix_of));
    }
    secured.value();
    input_.matrix = shared;
  }

  void secure_rhs() {
    input_.rhs.set_bucket(bucket_name("rhs", submission_.job_id));
    input_.rhs.set_size(submission_.shape.rhs_size());
    for (const Digest& digest : submission_.rhs_parts) input_.rhs.add_digests(digest);
    secure_blob(input_.rhs, "b", Ownership::own);
  }

  const StoredInput& input() const { return input_; }

 private:
  enum class Ownership { own, shared };

  std::vector<Bytes> part_sizes() const {
    std::vector<Bytes> sizes;
    for (Index p = 0; p < parts_.count(); ++p) sizes.push_back(parts_.size(p));
    return sizes;
  }

  Stock take_stock(const std::string& bucket, const std::vector<Bytes>& sizes) {
    Stock stock{std::vector<std::vector<store::Holding>>(sizes.size())};
    for (store::Holding& holding : store_.inventory(bucket).value()) {
      const Index p = holding.id.index;
      if (p < std::ssize(sizes) && holding.size == sizes[p]) {
        stock.candidates[p].push_back(std::move(holding));
      } else {
        stock.misfits.push_back(holding.id);
      }
    }
    return stock;
  }

  std::vector<Digest> only_digests(const Stock& stock) const {
    std::vector<Digest> digests;
    std::vector<Index> missing, ambiguous;
    for (Index p = 0; p < parts_.count(); ++p) {
      const auto& candidates = stock.candidates[p];
      if (candidates.size() == 1) digests.push_back(candidates.front().id.digest);
      if (candidates.size() != 1) (candidates.empty() ? missing : ambiguous).push_back(p);
    }
    const auto where = fmt::format("part p is the {0} rows from row {0}p on", parts_.rows_per_part());
    if (!missing.empty()) {
      throw Failure(error(Code::invalid, "parts {} of A are missing ({}); upload them and commit again", as_ranges(missing), where));
    }
    if (!ambiguous.empty()) {
      throw Failure(error(Code::conflict, "parts {} of A were uploaded with different contents ({}); use another id, or "
                          "submit the whole matrix from one machine", as_ranges(ambiguous), where));
    }
    return digests;
  }

  void secure_blob(const pb::Blob& blob, std::string_view name, Ownership ownership) {
    secure(take_stock(blob.bucket(), blob_block_sizes(blob.size())), {blob.digests().begin(), blob.digests().end()}, name, ownership);
  }

  void secure(const Stock& stock, const std::vector<Digest>& digests, std::string_view name, Ownership ownership) {
    const bool own = ownership == Ownership::own;
    if (own) std::ranges::copy(stock.misfits, back_inserter(input_.strays));
    std::vector<Index> missing;
    std::vector<const store::Holding*> weak;
    for (Index p = 0; p < std::ssize(digests); ++p) {
      const store::Holding* chosen = nullptr;
      for (const store::Holding& candidate : stock.candidates[p]) {
        if (candidate.id.digest == digests[p]) chosen = &candidate;
        if (candidate.id.digest != digests[p] && own) input_.strays.push_back(candidate.id);
      }
      if (!chosen) {
        missing.push_back(p);
      } else if (!chosen->protected_fully) {
        weak.push_back(chosen);
      } else {
        for (const std::string& holder : chosen->holders) {
          if (site_of_.contains(holder)) input_.sites.insert(site_of_.at(holder));
        }
        if (own) input_.wan_bytes += chosen->wan_bytes;
      }
    }
    if (!missing.empty()) throw Failure(error(Code::corrupt, "parts {} of {} are not stored; send them", as_ranges(missing), name));
    for_each_index(std::ssize(weak), kRepairsAtOnce, [&](Index i) { protect_again(*weak[i], name); }).value();
  }

  // A worker has failed since the part arrived, or the part has been only a cache for a while.
  void protect_again(const store::Holding& holding, std::string_view name) {
    probe("node.part_protected_again");
    const auto bytes = store_.get(holding.id, holding.holders);
    if (!bytes) {
      throw Failure(error(holding.holders.empty() ? Code::corrupt : Code::unavailable, "part {} of {} cannot be read: {}",
                          holding.id.index, name, bytes.error().message));
    }
    const std::string home_site = holding.holders.empty() ? "" : site_of_[holding.holders.front()];
    const store::Receipt receipt = store_.put(holding.id, bytes.value(), home_site).value();
    input_.sites.insert(receipt.sites.begin(), receipt.sites.end());
    input_.wan_bytes += receipt.wan_bytes;
  }

  store::Store& store_;
  const Submission& submission_;
  const MatrixParts parts_;
  std::map<std::string, std::string> site_of_;
  StoredInput input_;
};

}  // namespace

Result<StoredInput> secure_input(store::Store& store, const Directory& directory, const Submission& submission,
                                 const pb::StoredMatrix& shared) {
  InputCheck check(store, directory, submission);
  const Status secured = for_each_index(2, 2, [&](Index task) {
    if (task == 0) return check.secure_rhs();
    submission.matrix_of.empty() ? check.secure_own_matrix() : check.secure_shared_matrix(shared);
  });
  if (!secured) return secured.error();
  return check.input();
}

Status check_submission(const Submission& submission) {
  if (const Status shape = check_shape(submission.shape); !shape) return shape;
  if (submission.rhs_is_vector && submission.shape.rhs_count != 1) return error(Code::invalid, "a vector is one right-hand side");
  if (submission.options.panel_width() < 0) return error(Code::invalid, "panel_width cannot be negative");
  if (submission.matrix_parts && !submission.matrix_of.empty()) return error(Code::invalid, "give matrix_parts or matrix_of, not both");
  const Index matrix_parts = MatrixParts{submission.shape.n}.count();
  if (submission.matrix_parts && std::ssize(*submission.matrix_parts) != matrix_parts) {
    return error(Code::invalid, "matrix_parts must have {} digests, and it has {}", matrix_parts, submission.matrix_parts->size());
  }
  const std::size_t rhs_parts = blob_block_sizes(submission.shape.rhs_size()).size();
  if (submission.rhs_parts.size() != rhs_parts) {
    return error(Code::invalid, "rhs_parts must have {} digests, and it has {}", rhs_parts, submission.rhs_parts.size());
  }
  return {};
}

std::vector<Bytes> blob_block_sizes(Bytes size) {
  std::vector<Bytes> sizes;
  for (; size > 0; size -= store::kBlobBlockSize) sizes.push_back(std::min(size, store::kBlobBlockSize));
  return sizes;
}

pb::Blob manifest_of(const std::string& job_id, const std::vector<Digest>& parts) {
  const std::string bytes = joined(parts);
  pb::Blob blob;
  blob.set_bucket(bucket_name("manifest", job_id));
  blob.set_size(std::ssize(bytes));
  for (Bytes at = 0; at < blob.size(); at += store::kBlobBlockSize) {
    blob.add_digests(sha256(std::string_view(bytes).substr(at, store::kBlobBlockSize)));
  }
  return blob;
}

Digest input_digest(const Submission& submission, const pb::Blob& manifest) {
  return sha256(fmt::format("float64 {} {} {} {}{}", submission.shape.n, submission.shape.rhs_count, submission.rhs_is_vector,
                            fmt::join(manifest.digests(), ""), joined(submission.rhs_parts)));
}

}  // namespace farsolve::node
