#include "matrix/sources/stored.hpp"

#include <deque>
#include <map>
#include <set>

#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/codec.hpp"

namespace farsolve::matrix {
namespace {

using Fetched = std::pair<Digest, Buffer>;
// Enough for one worker's share of a lost worker's parts.
constexpr Bytes kFetchedKept = 96 * kMiB;

class StoredSource final : public Source {
 public:
  StoredSource(store::Store& store, Shape shape, FindHolders find_holders)
      : store_(store), shape_(std::move(shape)), find_holders_(std::move(find_holders)) {}

  const Shape& shape() const override { return shape_; }
  Buffer read(const Part& part) const override {
    return expected_.contains(part.index) ? fetch(part) : get(part, holders_of(part));
  }
  void scan(const Part& part, Bytes stride, const Scanner& scanner) const override {
    const std::vector<std::string> holders = holders_of(part);
    in_any_form(part, [&](const StoredPart& stored) {
      if (stored.form == Form::raw) return store_.scan(id_of(part, stored), holders, stride, scanner).value();
      const Buffer numbers = get(part, stored, holders);
      offload(Lane::io, [&] { scanner(0, numbers); });
    });
  }
  void read_ahead(const Part& part) const override {
    if (part.holders.empty() || store_.has_whole_copy(id_of(part))) return store_.read_ahead(id_of(part));
    if (std::ssize(expected_) * shape_.rows.largest() * shape_.row_size() < kFetchedKept)
      expected_.insert(part.index), fetch(part);
  }
  void scan_rows(const Part& part, std::span<const Index> rows, const Scanner& scanner) const override {
    const Bytes size = shape_.row_size();
    const StoredPart stored = nearest_form(part);
    if (stored.form == Form::raw &&
        store_.scan_some(id_of(part, stored), size, rows, sums_[stored.block], scanner))
      return;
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
    if (std::ssize(fetched_) * shape_.rows.largest() * shape_.row_size() >= kFetchedKept)
      fetched_.pop_front();
    const Buffer bytes = get(part, holders);
    return fetched_.emplace_back(part.digest, bytes).second;
  }

  std::vector<std::string> holders_of(const Part& part) const {
    const bool may_have_moved = find_holders_ && !part.holders.empty() && !store_.has_whole_copy(id_of(part));
    return may_have_moved ? find_holders_(part) : part.holders;
  }

  Buffer get(const Part& part, const std::vector<std::string>& holders) const {
    Buffer numbers;
    in_any_form(part, [&](const StoredPart& stored) { numbers = get(part, stored, holders); });
    return numbers;
  }

  Buffer get(const Part& part, const StoredPart& stored, const std::vector<std::string>& holders) const {
    return decode_part(place_of(part), stored, store_.get(id_of(part, stored), holders).value());
  }

  // The part may have been lost since it was located, and have come back in another form.
  void in_any_form(const Part& part, const std::function<void(const StoredPart&)>& read) const {
    const StoredPart first = nearest_form(part);
    if (!has_codec()) return read(first);
    const Status outcome = capture([&] { read(first); });
    if (outcome) return;
    for (const store::Holding& holding : one_form_of_each(store_.inventory(shape_.bucket).value())) {
      if (holding.id.index != part.index || raw_digest_of(holding.id.digest) != first.raw_digest ||
          holding.id.digest == first.block)
        continue;
      probe("matrix.read_other_form");
      other_forms_[part.index] = holding.id.digest;
      return read(nearest_form(part));
    }
    outcome.value();
  }

  // The one on this disk, or else the last that was heard of.
  StoredPart nearest_form(const Part& part) const {
    const auto here = store_.whole_copy_of(shape_.bucket, part.index, part.digest);
    const auto other = other_forms_.find(part.index);
    const bool has_other =
        other != other_forms_.end() && raw_digest_of(other->second) == raw_digest_of(part.digest);
    const Digest& block = here ? here->digest : has_other ? other->second : part.digest;
    const auto stored = StoredPart::named(block, place_of(part).raw_size());
    validate(stored.has_value(), "a part's block has the name of one");
    return *stored;
  }

  PartPlace place_of(const Part& part) const {
    return {shape_.start(part.index), shape_.rows_in(part.index), shape_.n, shape_.dtype};
  }
  store::BlockId id_of(const Part& part, const StoredPart& stored) const {
    return {shape_.bucket, part.index, stored.block};
  }
  store::BlockId id_of(const Part& part) const { return id_of(part, nearest_form(part)); }

  store::Store& store_;
  const Shape shape_;
  const FindHolders find_holders_;
  mutable std::map<Digest, std::vector<std::uint64_t>> sums_;  // by which single rows are checked
  mutable std::set<Index> expected_;                           // from other workers, and worth keeping
  mutable std::map<Index, Digest> other_forms_;  // the blocks that stand in for those that were located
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
                                const std::vector<std::string>& workers) {
  Manifest manifest;
  std::vector<store::Holding> holdings;
  side_by_side([&] { manifest = Manifest::read(store, matrix, n); },
               [&] { holdings = store.inventory(matrix.bucket(), workers).value(); });
  manifest.locate(std::move(holdings));
  std::vector<Part> parts;
  for (Manifest::Entry& entry : manifest.parts)
    parts.push_back({std::ssize(parts), std::move(entry.stored.block), std::move(entry.holders)});
  return parts;
}

}  // namespace farsolve::matrix
