#include "node/ingest/slab_check.hpp"

#include "core/api/parts.hpp"
#include "core/digest_lanes.hpp"
#include "core/runtime/fiber.hpp"
#include "core/validation.hpp"
#include "matrix/manifest/cuts.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "node/jobs/shape.hpp"
#include "node/saving/false_parts.hpp"
#include "numeric/last_digits.hpp"

namespace farsolve::node {
namespace {

// Of an unknown's weights and its place in the cut, and of a slab's digest.
constexpr Bytes kBytesPerUnknown = 54, kBytesPerDigest = 256;
// Of each cut. A worker of a few gets a large share of a large matrix's.
constexpr std::size_t kMostDigests = 16'384;
constexpr Index kSlabsAtOnce = 4;

void check_finite(std::span<const Index> rows, std::span<const Index> cols, std::span<const double> numbers) {
  const auto place = first_not_finite(numbers);
  if (!place) return;
  const Index entry = *place / (std::ssize(numbers) / std::ssize(rows) / std::ssize(cols));
  throw Failure(not_finite("A", numbers[*place], rows[entry / cols.size()], cols[entry % cols.size()]));
}

// Of its sixteenths, which a processor hashes side by side. Stored proofs depend on this.
void add_digests(std::span<const double> tile, RunningDigest& entries) {
  constexpr std::size_t kRuns = 16;
  const std::string_view bytes(reinterpret_cast<const char*>(tile.data()), tile.size_bytes());
  const std::size_t each = (bytes.size() + kRuns - 1) / kRuns;
  std::vector<std::string_view> runs;
  for (std::size_t at = 0; at < bytes.size(); at += each) runs.push_back(bytes.substr(at, each));
  for (const Digest& digest : sha256_of_each(runs)) entries.add(digest);
}

}  // namespace

SlabCheck::SlabCheck(Rpc& rpc, store::Store& store)
    : store_(store),
      readings_(kSlabsAtOnce),
      server_(rpc.serve<pb::AskSlabDigests, pb::SlabDigests>(
          [this](const auto& request, Buffer) { return With{answer(request)}; })) {}

std::shared_ptr<SlabCheck::Weights> SlabCheck::weights_of(const std::shared_ptr<const codec::Cut>& cut) {
  const std::string key = fmt::format("{}", fmt::ptr(cut.get()));
  if (const auto known = weights_.find<Weights>(key)) return known;
  return weights_.add(
      &store_.companion<MemoryLedger>(), key, std::shared_ptr<Weights>(new Weights{cut}),
      kBytesPerUnknown * cut->n() + kBytesPerDigest * std::min<Index>(cut->slabs(), kMostDigests));
}

SlabCheck::Findings SlabCheck::check(const std::shared_ptr<const codec::Cut>& cut, const store::BlockId& slab,
                                     const Buffer& bytes, const codec::Slab::Visit& see) {
  const std::shared_ptr<Weights> weights = weights_of(cut);
  Findings findings;
  codec::Sum sum;
  RunningDigest entries;
  const auto examine = [&](std::span<const Index> rows, std::span<const Index> cols, codec::ConstTile tile) {
    const std::span<const double> numbers(tile.data, tile.shape.numbers());
    check_finite(rows, cols, numbers);
    sum += codec::sum_of(*weights->identity, rows, cols, tile);
    add_digests(numbers, entries);
    findings.looks_rounded = findings.looks_rounded || numeric::looks_rounded(numbers);
    if (see) see(rows, cols, tile);
  };
  Status decoded;
  offload(Lane::io, [&] {
    std::call_once(weights->is_made, [&] { weights->identity = codec::identity_of(*cut); });
    decoded = capture([&] { codec::Slab::parse(*cut, slab.index, bytes.view())->check(examine).value(); });
  });
  // The bytes are those that were sent, so it is no use to send them again.
  if (!decoded) throw Failure({Code::invalid, decoded.error().message});
  if (sum.encode() != matrix::raw_digest_of(slab.digest))
    throw Failure(error(Code::invalid, "the entries of slab {} of A do not have the sum given", slab.index));
  if (weights->entries.size() >= kMostDigests) weights->entries.clear();
  weights->entries[slab] = findings.entries = entries.finish();
  return findings;
}

Digest SlabCheck::entries_of(const std::shared_ptr<const codec::Cut>& cut, const store::BlockId& slab,
                             const std::vector<std::string>& holders) {
  if (const auto weights = weights_of(cut); weights->entries.contains(slab)) return weights->entries.at(slab);
  const auto turn = readings_.acquire();
  const Result<Buffer> bytes = store_.get(slab, holders);
  if (!bytes) throw Failure({Code::unavailable, bytes.error().message});
  return check(cut, slab, bytes.value()).entries;
}

pb::SlabDigests SlabCheck::answer(const pb::AskSlabDigests& request) {
  validate(check_shape({request.n(), 1, request.dtype()}).ok(), "a matrix has a possible shape");
  const auto cut = matrix::read_cut(store_, request.bucket(), request.coding(), request.n(), request.dtype());
  pb::SlabDigests reply;
  for (int k = 0; k < request.slabs_size(); ++k) reply.add_digests();
  for_each_index(request.slabs_size(), kSlabsAtOnce, [&](Index k) {
    const pb::AskSlabDigests::Slab& slab = request.slabs(int(k));
    const store::BlockId block{request.bucket(), slab.index(), slab.name()};
    const std::vector<std::string> holders(slab.holders().begin(), slab.holders().end());
    const auto entries = capture([&] { return entries_of(cut, block, holders); });
    if (!entries && entries.error().code == Code::invalid && request.sets_false_ones_aside())
      return set_aside(store_, block, holders);
    reply.set_digests(int(k), entries.value());
  }).value();
  return reply;
}

}  // namespace farsolve::node
