#include "matrix/sources/coded.hpp"

#include <map>
#include <mutex>

#include "core/probe.hpp"
#include "core/runtime/kept_items.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "matrix/sources/slab_source.hpp"

namespace farsolve::matrix {
namespace {

// The weights of a Sum take a SHA-256 for each unknown, so a worker keeps them.
struct KnownWeights : KeptItems {};
struct Weights {
  std::once_flag is_made = {};
  std::optional<codec::Identity> identity = {};
};

std::shared_ptr<Weights> weights_of(store::Store& store, const codec::Cut& cut) {
  constexpr Bytes kBytesPerUnknown = 32;
  KnownWeights& known = store.companion<KnownWeights>();
  const std::string key = fmt::format("{} {} {}", cut.n(), int(cut.dtype()), cut.key());
  if (const auto weights = known.find<Weights>(key)) return weights;
  return known.add(&store.companion<MemoryLedger>(), key, std::make_shared<Weights>(),
                   kBytesPerUnknown * cut.n());
}

class CodedSource final : public SlabSource {
 public:
  CodedSource(store::Store& store, Shape shape, std::shared_ptr<const codec::Cut> cut, Bytes room,
              FindHolders find_holders)
      : SlabSource(std::move(shape), std::move(cut)),
        store_(store),
        weights_(weights_of(store, *this->cut())),
        most_kept_(room),
        room_(&store.companion<MemoryLedger>(), Worth::handy, [this] { kept_.clear(), room_.set_held(0); }),
        find_holders_(std::move(find_holders)) {}

  void read_ahead(const Part& part) const override {
    for (const Part& slab : slabs_of(part)) {
      if (const auto here = copy_here(slab)) {
        store_.read_ahead(*here);
      } else if (!part.holders.empty() && may_keep(size_of(slab))) {
        get(slab, part);
      }
    }
  }

 private:
  const codec::Identity& weights() const override {
    std::call_once(weights_->is_made, [this] { weights_->identity = codec::identity_of(*cut()); });
    return *weights_->identity;
  }

  bool may_keep(Bytes size) const { return size <= std::min(most_kept_ - room_.held(), room_.room()); }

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
    if (!kept_.contains(slab.index) && may_keep(bytes.size()) && room_.take(bytes.size()))
      kept_.emplace(slab.index, bytes);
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
  const std::shared_ptr<Weights> weights_;
  const Bytes most_kept_;
  mutable MemoryAccount room_;
  const FindHolders find_holders_;
  mutable std::map<Index, Buffer> kept_;                             // by slab
  mutable std::map<std::pair<Index, Digest>, Digest> latest_names_;  // by slab and content
  mutable std::map<Index, std::vector<std::string>> moved_;          // the holders, by strip
  mutable Semaphore looking_{1};
};

}  // namespace

std::shared_ptr<const Source> coded_source(store::Store& store, Shape shape,
                                           std::shared_ptr<const codec::Cut> cut, Bytes room,
                                           FindHolders find_holders) {
  return std::make_shared<CodedSource>(store, std::move(shape), std::move(cut), room,
                                       std::move(find_holders));
}

}  // namespace farsolve::matrix
