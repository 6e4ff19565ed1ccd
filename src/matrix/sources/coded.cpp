#include "matrix/sources/coded.hpp"

#include <map>

#include "core/probe.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/sources/slab_source.hpp"

namespace farsolve::matrix {
namespace {

class CodedSource final : public SlabSource {
 public:
  CodedSource(store::Store& store, Shape shape, std::shared_ptr<const codec::Cut> cut, Bytes room,
              FindHolders find_holders, SpareMemory* budget)
      : SlabSource(std::move(shape), std::move(cut)),
        store_(store),
        room_(budget, room, [this] { kept_.clear(); }),
        find_holders_(std::move(find_holders)) {}

  void read_ahead(const Part& part) const override {
    for (const Part& slab : slabs_of(part)) {
      if (const auto here = copy_here(slab)) {
        store_.read_ahead(*here);
      } else if (!part.holders.empty() && size_of(slab) <= room_.room()) {
        get(slab, part);
      }
    }
  }

 private:
  // In any coding.
  std::optional<store::BlockId> copy_here(const Part& slab) const {
    return store_.whole_copy_of(shape().bucket, slab.index, slab.digest);
  }

  // A slab of another worker may have to be decoded from parity, and every pass wants it again.
  Buffer get(const Part& slab, const Part& strip) const override {
    if (const auto here = copy_here(slab)) {
      if (const Result<Buffer> bytes = store_.get(*here, slab.holders)) return bytes.value();
    }
    const auto kept = kept_.find(slab.index);
    if (kept != kept_.end()) return kept->second;
    const Buffer bytes = fetch(slab, strip);
    if (!kept_.contains(slab.index) && room_.take(bytes.size())) kept_.emplace(slab.index, bytes);
    return bytes;
  }

  // It may have been lost since it was located, and have come back in another coding.
  Buffer fetch(const Part& slab, const Part& strip) const {
    const std::vector<std::string> holders = holders_of(strip);
    const auto latest = [&] {
      const auto other = latest_names_.find({slab.index, raw_digest_of(slab.digest)});
      return other == latest_names_.end() ? slab.digest : other->second;
    };
    const Digest first = latest();
    const Result<Buffer> bytes = store_.get({shape().bucket, slab.index, first}, holders);
    if (bytes) return bytes.value();
    if (const auto turn = looking_.acquire(); latest() == first) {
      for (const store::Holding& holding : one_form_of_each(store_.inventory(shape().bucket).value()))
        latest_names_[{holding.id.index, raw_digest_of(holding.id.digest)}] = holding.id.digest;
    }
    if (latest() == first) return moved_.erase(strip.index), bytes.value();
    probe("matrix.read_other_form");
    return store_.get({shape().bucket, slab.index, latest()}, holders).value();
  }

  // An answer takes a second if the strip has not moved, so it serves all its slabs.
  std::vector<std::string> holders_of(const Part& strip) const {
    if (!find_holders_ || strip.holders.empty()) return strip.holders;
    const auto known = moved_.find(strip.index);
    if (known != moved_.end()) return known->second;
    std::vector<std::string> holders = find_holders_(strip);
    return moved_[strip.index] = std::move(holders);
  }

  store::Store& store_;
  mutable SpareMemory::Share room_;
  const FindHolders find_holders_;
  mutable std::map<Index, Buffer> kept_;                             // by slab
  mutable std::map<std::pair<Index, Digest>, Digest> latest_names_;  // by slab and content
  mutable std::map<Index, std::vector<std::string>> moved_;          // the holders, by strip
  mutable Semaphore looking_{1};
};

}  // namespace

std::shared_ptr<const Source> coded_source(store::Store& store, Shape shape,
                                           std::shared_ptr<const codec::Cut> cut, Bytes room,
                                           FindHolders find_holders, SpareMemory* budget) {
  return std::make_shared<CodedSource>(store, std::move(shape), std::move(cut), room, std::move(find_holders),
                                       budget);
}

}  // namespace farsolve::matrix
