#include "matrix/manifest/cuts.hpp"

#include <list>

#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"

namespace farsolve::matrix {
namespace {

// A cut takes 22 bytes for each unknown.
constexpr Index kRememberedUnknowns = 1'500'000;
constexpr Index kMostRemembered = 64;

struct Remembered {
  Digest sha256;
  Buffer bytes = {};
  std::shared_ptr<const codec::Cut> cut = {};                     // null until it has been read
  std::map<std::string, std::weak_ptr<Semaphore>> readings = {};  // by bucket, since one may have lost it
};

class Cuts {
 public:
  std::shared_ptr<Remembered> find(const Digest& sha256) {
    const auto found = std::ranges::find_if(cuts_, [&](const auto& one) { return one->sha256 == sha256; });
    if (found != cuts_.end()) return cuts_.splice(cuts_.begin(), cuts_, found), cuts_.front();
    Index unknowns = 0, count = 0;
    std::erase_if(cuts_, [&](const auto& one) {
      unknowns += one->cut ? one->cut->n() : 0;
      return ++count >= kMostRemembered || (count > 1 && unknowns > kRememberedUnknowns);
    });
    return cuts_.emplace_front(std::make_shared<Remembered>(Remembered{sha256}));
  }

 private:
  std::list<std::shared_ptr<Remembered>> cuts_;  // the latest first
};

void decode_into(Remembered& entry, const Buffer& bytes, Index n, Dtype dtype) {
  std::shared_ptr<const codec::Cut> cut;
  offload(Lane::io, [&] {
    cut = std::make_shared<const codec::Cut>(codec::Cut::decode(bytes.view(), n, dtype).value());
  });
  entry.bytes = Buffer::copy_of(bytes.view()), entry.cut = std::move(cut);
}

std::shared_ptr<const Remembered> read(store::Store& store, const std::string& bucket,
                                       const pb::Coding& coding, Index n, Dtype dtype) {
  const store::BlockId block = cut_block(bucket, coding);
  const auto entry = store.companion<Cuts>().find(block.digest);
  if (!entry->cut) {
    std::shared_ptr<Semaphore> reading = entry->readings[bucket].lock();
    if (!reading) entry->readings[bucket] = reading = std::make_shared<Semaphore>(1);
    const auto turn = reading->acquire();
    if (!entry->cut) decode_into(*entry, store.get(block).value(), n, dtype);
  }
  const codec::Cut& cut = *entry->cut;
  validate(cut.n() == n && cut.dtype() == dtype && cut.strips() == coding.strips() &&
               cut.bands() == coding.bands(),
           "a matrix has the shape of its cut");
  return entry;
}

}  // namespace

store::BlockId cut_block(const std::string& bucket, const pb::Coding& coding) {
  return {bucket, count_slabs(coding), coding.cut_sha256()};
}

std::shared_ptr<const codec::Cut> read_cut(store::Store& store, const std::string& bucket,
                                           const pb::Coding& coding, Index n, Dtype dtype) {
  return read(store, bucket, coding, n, dtype)->cut;
}

Buffer read_cut_bytes(store::Store& store, const std::string& bucket, const pb::Coding& coding, Index n,
                      Dtype dtype) {
  return read(store, bucket, coding, n, dtype)->bytes;
}

LearnedCut learn_cut(store::Store& store, const Buffer& bytes, Index n, Dtype dtype) {
  Remembered fresh;
  offload(Lane::io, [&] { fresh.sha256 = sha256(bytes.view()); });
  decode_into(fresh, bytes, n, dtype);
  const auto entry = store.companion<Cuts>().find(fresh.sha256);
  if (!entry->cut) entry->bytes = fresh.bytes, entry->cut = fresh.cut;
  LearnedCut learned{{}, entry->cut};
  learned.coding.set_cut_sha256(fresh.sha256);
  learned.coding.set_cut_size(bytes.size());
  learned.coding.set_strips(fresh.cut->strips());
  learned.coding.set_bands(fresh.cut->bands());
  return learned;
}

}  // namespace farsolve::matrix
