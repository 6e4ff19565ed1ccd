#include "matrix/sources/stored.hpp"

#include <deque>
#include <map>
#include <set>

#include "core/api/parts.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/manifest.hpp"

namespace farsolve::matrix {
namespace {

using Fetched = std::pair<Digest, Buffer>;
// Enough for one worker's share of a lost worker's parts.
constexpr Bytes kFetchedKept = 96 * kMiB;

// The checksums of numbers that this worker has seen to have their SHA-256. They are ten times cheaper to
// take again.
struct SeenParts {
  static constexpr std::size_t kMostKept = 50'000;

  std::map<Digest, std::uint64_t> checksums;
};

// Finds the content of a part's numbers as they pass.
class Witness {
 public:
  Witness(SeenParts& seen, const Part& part) : seen_(seen), part_(part) {
    if (const auto known = seen.checksums.find(part.digest); known != seen.checksums.end())
      known_ = known->second;
  }

  // Off the loop. They may begin again.
  void see(Bytes offset, const Buffer& stretch) {
    if (offset == 0) checksum_ = 0, digest_ = {};
    checksum_ = checksum(stretch.view(), checksum_);
    if (!known_) digest_.add(stretch.view());
  }

  void testify() {
    if (known_) return void(*part_.shown = checksum_ == *known_ ? part_.digest : "other numbers");
    *part_.shown = digest_.finish();
    if (seen_.checksums.size() >= SeenParts::kMostKept) seen_.checksums.clear();
    seen_.checksums[*part_.shown] = checksum_;
  }

 private:
  SeenParts& seen_;
  const Part& part_;
  std::optional<std::uint64_t> known_;
  std::uint64_t checksum_ = 0;
  RunningDigest digest_;
};

class StoredSource final : public Source {
 public:
  StoredSource(store::Store& store, Shape shape, FindHolders find_holders)
      : store_(store), shape_(std::move(shape)), find_holders_(std::move(find_holders)) {}

  const Shape& shape() const override { return shape_; }
  Buffer read(const Part& part) const override {
    const Buffer bytes =
        expected_.contains(part.index) ? fetch(part) : store_.get(id_of(part), holders_of(part)).value();
    if (!part.shown) return bytes;
    Witness witness(store_.companion<SeenParts>(), part);
    offload(Lane::compute, [&] { witness.see(0, bytes); });
    return witness.testify(), bytes;
  }
  void scan(const Part& part, Bytes stride, const Scanner& scanner) const override {
    if (!part.shown) return store_.scan(id_of(part), holders_of(part), stride, scanner).value();
    Witness witness(store_.companion<SeenParts>(), part);
    const auto show = [&](Bytes offset, const Buffer& stretch) {
      witness.see(offset, stretch), scanner(offset, stretch);
    };
    store_.scan(id_of(part), holders_of(part), stride, show).value();
    witness.testify();
  }
  void read_ahead(const Part& part) const override {
    if (part.holders.empty() || store_.has_whole_copy(id_of(part))) return store_.read_ahead(id_of(part));
    if (std::ssize(expected_) * part_size() < kFetchedKept) expected_.insert(part.index), fetch(part);
  }
  void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const override {
    const Bytes size = shape_.row_size();
    if (store_.scan_some(id_of(part), size, rows, sums_[part.digest], scanner)) return;
    const Buffer bytes = fetch(part);
    validate(bytes.size() == shape_.rows_in(part.index) * size, "a stored part has all its rows");
    offload(Lane::io, [&] {
      for (const Index row : rows) scanner(row * size, bytes.slice(row * size, size));
    });
  }

 private:
  // A part that is not on this disk may have to be decoded from parity, and its other rows are wanted soon.
  Buffer fetch(const Part& part) const {
    const std::vector<std::string> holders = holders_of(part);
    const auto turn = fetching_.acquire();
    const auto kept = std::ranges::find(fetched_, part.digest, &Fetched::first);
    if (kept != fetched_.end()) return kept->second;
    if (std::ssize(fetched_) * part_size() >= kFetchedKept) fetched_.pop_front();
    const Buffer bytes = store_.get(id_of(part), holders).value();
    return fetched_.emplace_back(part.digest, bytes).second;
  }

  std::vector<std::string> holders_of(const Part& part) const {
    const bool may_have_moved = find_holders_ && !part.holders.empty() && !store_.has_whole_copy(id_of(part));
    return may_have_moved ? find_holders_(part) : part.holders;
  }

  Bytes part_size() const { return shape_.rows.largest() * shape_.row_size(); }
  store::BlockId id_of(const Part& part) const { return {shape_.bucket, part.index, part.digest}; }

  store::Store& store_;
  const Shape shape_;
  const FindHolders find_holders_;
  mutable std::map<Digest, std::vector<std::uint64_t>> sums_;  // by which single rows are checked
  mutable std::set<Index> expected_;                           // from other workers, and worth keeping
  mutable std::deque<Fetched> fetched_;
  mutable Semaphore fetching_{1};
};

}  // namespace

std::shared_ptr<const Source> stored_source(store::Store& store, Shape shape, FindHolders find_holders) {
  return std::make_shared<StoredSource>(store, std::move(shape), std::move(find_holders));
}

Result<Buffer> read_part(store::Store& store, const MatrixParts& parts, const store::BlockId& block,
                         const std::vector<std::string>& holders) {
  const StoredSource source(store, {block.bucket, parts.n, parts.rows_per_part(), parts.dtype}, {});
  return capture([&] { return source.read({block.index, block.digest, holders}); });
}

std::vector<Part> locate_stored(store::Store& store, const pb::StoredMatrix& matrix, Index n,
                                const std::vector<std::string>& workers, bool in_haste) {
  Manifest manifest;
  std::vector<store::Holding> holdings;
  side_by_side([&] { manifest = Manifest::read(store, matrix, n); },
               [&] {
                 holdings = in_haste ? store.locate(matrix.bucket(), workers, StoredLayout(matrix, n).count())
                                     : store.inventory(matrix.bucket(), workers).value();
               });
  manifest.locate(std::move(holdings));
  std::vector<Part> blocks;
  for (Manifest::Entry& entry : manifest.parts)
    blocks.push_back({std::ssize(blocks), std::move(entry.stored.block), std::move(entry.holders)});
  return blocks;
}

}  // namespace farsolve::matrix
