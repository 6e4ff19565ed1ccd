#include "matrix/manifest/cuts.hpp"

#include "core/runtime/fiber.hpp"
#include "core/runtime/kept_items.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/stored_parts.hpp"

namespace farsolve::matrix {
namespace {

constexpr Bytes kBytesPerUnknown = 22;

struct Remembered {
  Digest sha256;
  Buffer bytes = {};
  std::shared_ptr<const codec::Cut> cut = {};                     // null until it has been read
  std::map<std::string, std::weak_ptr<Semaphore>> readings = {};  // by bucket, since one may have lost it
};

struct Cuts : KeptItems {};

std::shared_ptr<Remembered> remembered(store::Store& store, const Digest& sha256, Index n) {
  Cuts& cuts = store.companion<Cuts>();
  if (const auto known = cuts.find<Remembered>(sha256)) return known;
  return cuts.add(&store.companion<MemoryLedger>(), sha256, std::make_shared<Remembered>(Remembered{sha256}),
                  kBytesPerUnknown * n);
}

// Whoever holds the result pins it.
std::shared_ptr<const codec::Cut> cut_in(const std::shared_ptr<const Remembered>& entry) {
  return {entry, entry->cut.get()};
}

void decode_into(Remembered& entry, const Buffer& bytes, Index n, Dtype dtype) {
  std::shared_ptr<const codec::Cut> cut;
  offload(Lane::io, [&] {
    cut = std::make_shared<const codec::Cut>(codec::Cut::decode(bytes.view(), n, dtype).value());
  });
  if (!entry.cut) entry.bytes = Buffer::copy_of(bytes.view()), entry.cut = std::move(cut);
}

std::shared_ptr<const Remembered> read(store::Store& store, const std::string& bucket,
                                       const pb::Coding& coding, Index n, Dtype dtype) {
  const store::BlockId block = cut_block(bucket, coding);
  const auto entry = remembered(store, block.digest, n);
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
  return cut_in(read(store, bucket, coding, n, dtype));
}

Buffer read_cut_bytes(store::Store& store, const std::string& bucket, const pb::Coding& coding, Index n,
                      Dtype dtype) {
  return read(store, bucket, coding, n, dtype)->bytes;
}

LearnedCut learn_cut(store::Store& store, const Buffer& bytes, Index n, Dtype dtype) {
  Remembered fresh;
  offload(Lane::io, [&] { fresh.sha256 = sha256(bytes.view()); });
  decode_into(fresh, bytes, n, dtype);
  const auto entry = remembered(store, fresh.sha256, n);
  if (!entry->cut) entry->bytes = fresh.bytes, entry->cut = fresh.cut;
  LearnedCut learned{{}, cut_in(entry)};
  learned.coding.set_cut_sha256(fresh.sha256);
  learned.coding.set_cut_size(bytes.size());
  learned.coding.set_strips(fresh.cut->strips());
  learned.coding.set_bands(fresh.cut->bands());
  return learned;
}

}  // namespace farsolve::matrix
