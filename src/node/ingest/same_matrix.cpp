#include "node/ingest/same_matrix.hpp"

#include <numeric>
#include <set>

#include "codec/slabs/slab.hpp"
#include "control/jobs/matrix_use.hpp"
#include "core/api/job_id.hpp"
#include "core/api/part_assembly.hpp"
#include "core/api/patched_matrix.hpp"
#include "core/api/share.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/manifest.hpp"
#include "node/jobs/taking_parts.hpp"

namespace farsolve::node {
namespace {

// The rows of a raw part are scattered over the strips, so every batch of parts may decode the whole matrix.
constexpr Bytes kBatchSize = 256 * kMiB;
constexpr Bytes kMostDecoded = 32 * kGiB;  // well within a client's timeout
constexpr Index kSlabsAtOnce = 4;

struct Turns {
  Semaphore one{1};
};

// A coded matrix, in the parts that a plain sender makes.
class SecondReading {
 public:
  SecondReading(store::Store& store, const pb::Job& job)
      : store_(store),
        matrix_(job.matrix()),
        parts_{job.n(), matrix_.dtype()},
        cut_(matrix::read_cut(store, matrix_, parts_.n)),
        strip_of_row_(parts_.n) {
    for (Index strip = 0; strip < cut_->strips(); ++strip) {
      for (const Index row : cut_->rows().cluster(strip)) strip_of_row_[row] = strip;
    }
  }

  // Shows them in turn, off the loop, until one does not pass.
  bool all_pass(std::span<const Index> parts, const std::function<bool(Index, const Buffer&)>& passes) {
    const std::size_t each = std::max<Bytes>(1, kBatchSize / parts_.size(0));
    std::vector<std::span<const Index>> batches;
    Bytes decoded = 0;
    for (; !parts.empty(); parts = parts.subspan(batches.back().size())) {
      batches.push_back(parts.first(std::min(each, parts.size())));
      for (const Index strip : strips_of(batches.back()))
        decoded += std::ssize(cut_->rows().cluster(strip)) * parts_.row_size();
    }
    if (decoded > kMostDecoded) throw Failure({Code::not_found, "it is too large to be read for that"});
    probe("node.coded_matrix_read_again");
    const auto turn = store_.companion<Turns>().one.acquire();
    matrix::Manifest manifest = matrix::Manifest::read(store_, matrix_, parts_.n);
    manifest.locate(store_.inventory(matrix_.bucket()).value());
    return std::ranges::all_of(batches, [&](std::span<const Index> batch) {
      const std::map<Index, Buffer> numbers = read(manifest, batch);
      bool all = true;
      offload(Lane::io,
              [&] { all = std::ranges::all_of(batch, [&](Index p) { return passes(p, numbers.at(p)); }); });
      return all;
    });
  }

 private:
  std::set<Index> strips_of(std::span<const Index> parts) const {
    std::set<Index> strips;
    for (const Index part : parts)
      strips.insert(&strip_of_row_[parts_.first_row(part)],
                    strip_of_row_.data() + parts_.first_row(part + 1));
    return strips;
  }

  std::map<Index, Buffer> read(const matrix::Manifest& manifest, std::span<const Index> parts) const {
    std::map<Index, Buffer> numbers;
    for (const Index part : parts) numbers[part] = Buffer::allocate(parts_.size(part));
    for (const Index strip : strips_of(parts)) {
      for_each_index(cut_->bands(), kSlabsAtOnce, [&](Index band) {
        const Index index = cut_->slab_at(strip, band);
        const matrix::Manifest::Entry& slab = manifest.parts[index];
        if (!slab.is_found) throw Failure({Code::not_found, "some of it is no longer stored"});
        const Buffer bytes = store_.get({matrix_.bucket(), index, slab.stored.block}, slab.holders).value();
        offload(Lane::io,
                [&] { codec::Slab::parse(*cut_, index, bytes.view())->decode_into(numbers).value(); });
      }).value();
    }
    return numbers;
  }

  store::Store& store_;
  const pb::StoredMatrix& matrix_;
  const MatrixParts parts_;
  const std::shared_ptr<const codec::Cut> cut_;
  std::vector<Index> strip_of_row_;
};

codec::Sum sum_of_stored(store::Store& store, const pb::StoredMatrix& stored, const MatrixParts& rows,
                         const codec::Identity& identity) {
  matrix::Manifest manifest = matrix::Manifest::read(store, stored, rows.n);
  manifest.locate(store.inventory(stored.bucket()).value());
  const auto cut = stored.has_coding() ? matrix::read_cut(store, stored, rows.n) : nullptr;
  std::vector<Index> all(rows.n);
  std::iota(all.begin(), all.end(), 0);
  codec::Sum total;
  for_each_index(cut ? cut->slabs() : rows.count(), kSlabsAtOnce, [&](Index index) {
    const matrix::Manifest::Entry& part = manifest.parts.at(index);
    if (!part.is_found) throw Failure({Code::not_found, "some of it is no longer stored"});
    const Buffer bytes = store.get({stored.bucket(), index, part.stored.block}, part.holders).value();
    codec::Sum sum;
    const auto add = [&](auto is, auto js, codec::ConstTile tile) {
      sum += codec::sum_of(identity, is, js, tile);
    };
    offload(Lane::io, [&] {
      if (cut) return codec::Slab::parse(*cut, index, bytes.view())->decode(add).value();
      const auto own = std::span(all).subspan(rows.first_row(index), rows.rows(index));
      sum = codec::Sum(identity.of_rows(own, all, bytes.as<const double>()));
    });
    total += sum;
  }).value();
  return total;
}

bool has_same_fingerprint(const pb::Job& job, const Submission& commit) {
  return job.matrix_of().empty() && !commit.fingerprint.empty() &&
         commit.fingerprint == job.matrix().fingerprint();
}

bool is_coded_matrix_of(const pb::Job& job, const Submission& raw, store::Store& store) {
  // Both are keyed by the job's id, unless the matrix is another job's.
  if (job.matrix_of().empty() && !raw.fingerprint.empty() && !job.matrix().fingerprint().empty())
    return has_same_fingerprint(job, raw);
  std::vector<Index> parts(raw.matrix_parts->size());
  std::iota(parts.begin(), parts.end(), 0);
  const auto has_digest = [&](Index part, const Buffer& rows) {
    return sha256(rows.view()) == (*raw.matrix_parts)[part];
  };
  const auto same = capture([&] { return SecondReading(store, job).all_pass(parts, has_digest); });
  if (same || same.error().code != Code::not_found) return same.value();
  throw Failure(
      error(Code::conflict,
            "the id {} is taken by a job whose matrix is coded, and digests of raw parts cannot show "
            "whether it is the same ({}); repeat it from a file or an array with farsolve's own "
            "client, or choose another id",
            job.id(), same.error().message));
}

}  // namespace

bool restate_for(const pb::Job& job, Submission& commit, store::Store& store) {
  const pb::StoredMatrix& stored = job.matrix();
  if (job.n() != commit.shape.n || stored.dtype() != commit.shape.matrix_dtype || stored.has_patched() ||
      stored.has_computed())
    return false;
  if (!commit.coding) {
    if (!is_coded_matrix_of(job, commit, store)) return false;
  } else if (stored.has_coding() && commit.coding->cut_sha256() == stored.coding().cut_sha256()) {
    return std::ranges::equal(manifest_of(job.id(), *commit.matrix_parts).digests(),
                              stored.manifest().digests());
  } else {
    const bool is_same = stored.has_coding() ? commit.coding->sum() == stored.coding().sum()
                                             : has_same_fingerprint(job, commit);
    if (!is_same && stored.has_coding() && job.matrix_of().empty()) return false;
    // Once it has opened the job again, the sender makes the very parts that the job has.
    if (!is_same || takes_parts(job))
      throw Failure(error(Code::corrupt, "job {} has its matrix in other parts; open it again", job.id()));
  }
  probe("node.same_matrix_in_other_parts");
  commit.matrix_parts.reset(), commit.coding.reset();
  return true;
}

// Their own sums have other keys. The new one is drawn now, so that neither matrix was made to fit it.
bool has_same_root(const pb::Job& job, const pb::Job& lender, store::Store& store) {
  const MatrixParts rows{root_order(job), job.matrix().dtype()};
  if (root_order(lender) != rows.n || lender.matrix().dtype() != rows.dtype || job.matrix().has_computed() ||
      lender.matrix().has_computed())
    return false;
  const auto same = capture([&] {
    if (2 * rows.n * rows.row_size() > kMostDecoded)
      throw Failure({Code::not_found, "they are too large to be read for that"});
    const auto turn = store.companion<Turns>().one.acquire();
    const std::string key = fmt::format("{} {}", this_runtime().random(), this_runtime().random());
    std::optional<codec::Identity> identity;
    offload(Lane::io, [&] { identity.emplace(key, rows.n, rows.n, rows.dtype); });
    return sum_of_stored(store, job.matrix(), rows, *identity) ==
           sum_of_stored(store, lender.matrix(), rows, *identity);
  });
  if (same || same.error().code != Code::not_found) return same.value();
  throw Failure(
      error(Code::conflict,
            "the id {} is taken by a job on another job's matrix, and since one of the two is coded, "
            "nothing shows whether they have the same numbers ({}); name the same job as before, or choose "
            "another id",
            job.id(), same.error().message));
}

bool has_slabs(store::Store& store, const pb::Job& job, const Digest& cut, const pb::Share& share) {
  const pb::StoredMatrix& stored = job.matrix();
  // Sums can be forged, and say nothing between owners.
  if (stored.coding().cut_sha256() != cut || stored.has_patched() ||
      owner_of(control::matrix_id_of(job)) != owner_of(job.id()))
    return share.parts().empty();
  const std::vector<Digest> sums = digests_in(store.get_blob(stored.manifest())->view());
  if (!all_between(share.parts(), 0, std::ssize(sums) - 1)) return false;
  RunningDigest all;
  for (const Index slab : share.parts()) all.add(sums[slab]);
  return share.parts().empty() || all.finish() == share.digest();
}

bool coded_matrix_has(store::Store& store, const pb::Job& job, const pb::Share& share) {
  const MatrixParts parts{job.n(), job.matrix().dtype()};
  const auto pieces = pieces_by_part(share.piece_headers(), parts);
  std::map<Index, Digest> digests;
  for (const Index part : share.parts()) digests[part] = {};
  for (const auto& [part, headers] : pieces) digests[part] = {};
  std::vector<Index> wanted;
  for (const auto& [part, digest] : digests) wanted.push_back(part);
  const auto has_pieces = [&](Index part, const Buffer& rows) {
    digests[part] = sha256(rows.view());
    return !pieces.contains(part) || pieces_not_in(rows, parts, pieces.at(part)).empty();
  };
  if (!SecondReading(store, job).all_pass(wanted, has_pieces)) return false;
  RunningDigest whole;
  for (const Index part : share.parts()) whole.add(digests[part]);
  return share.parts().empty() || whole.finish() == share.digest();
}

}  // namespace farsolve::node
