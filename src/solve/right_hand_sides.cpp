#include "solve/right_hand_sides.hpp"

#include <cstring>

#include "core/outside.hpp"
#include "core/probe.hpp"
#include "solve/factors.hpp"
#include "solve/refinement_memory.hpp"

namespace farsolve::solve {
namespace {

using numeric::Findings;
using numeric::Matrix;
using numeric::Verdict;

constexpr Index kBlocksAtOnce = 4;
constexpr Index kNumbersPerBlock = store::kBlobBlockSize / kNumberBytes;

// Of the numbers from `place` on. The checksums of an array's pieces add up, however it is cut.
std::uint64_t additive_checksum(std::span<const double> numbers, Index place) {
  std::uint64_t sum = 0;
  for (const double number : numbers) {
    std::uint64_t bits = std::bit_cast<std::uint64_t>(number) + std::uint64_t(place++) * 0x9e3779b97f4a7c15;
    for (int round = 0; round < 2; ++round) bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
    sum += bits ^ bits >> 32;
  }
  return sum;
}

// Of a batch that begins at column `first` of an array with `width` columns.
template <numeric::Entry E>
std::uint64_t additive_checksum(const Matrix<E>& batch, Index first, Index width) {
  std::uint64_t sum = 0;
  for (Index k = 0; k < batch.cols; ++k) {
    for (Index i = 0; i < batch.rows; ++i) {
      sum += additive_checksum(numeric::as_reals(std::span(&batch(i, k), 1)),
                               (i * width + first + k) * numeric::kRealsIn<E>);
    }
  }
  return sum;
}

// For a real matrix, a complex column is two: its real and its imaginary parts, which lie side by side in a
// row.
Index columns_per_load(const pb::Job& job) {
  return numbers_per_entry(job.dtype()) / numbers_per_entry(job.matrix().dtype());
}

// The warning goes with the largest forward error.
Findings worst_of(const Findings& one, const Findings& other) {
  Findings worst = one.forward_error_estimate > other.forward_error_estimate ? one : other;
  for (const auto error : {&Findings::backward_error, &Findings::componentwise_error})
    worst.*error = std::max(one.*error, other.*error);
  worst.refinement_steps = std::max(one.refinement_steps, other.refinement_steps);
  worst.passes = one.passes + other.passes;
  return worst;
}

}  // namespace

RightHandSides::RightHandSides(const Services& services, const pb::Job& job)
    : memory_(services.refinement_memory),
      factors_(job.attempts().rbegin()->factors()),
      count_(job.rhs_count()) {
  const Bytes size = job.rhs().size(), column_size = job.n() * entry_bytes(job.dtype());
  demand(count_ > 0 && columns_per_load(job) > 0 && size % count_ == 0 && size / count_ == column_size &&
             job.rhs().digests_size() == ceil_div(size, store::kBlobBlockSize),
         "b has the job's shape");
  const bool spills = rhs_spill(size, services.directory.self().memory) > 0;
  if (spills) probe("solve.spilled_right_hand_sides");
  rows_ = spills ? spill(size, services) : Buffer::allocate(size);
  for_each_index(job.rhs().digests_size(), kBlocksAtOnce, [&](Index i) {
    const Buffer read = Buffer::allocate(block(i).size());
    services.store.read_blob(job.rhs(), i, read).value();
    std::uint64_t sum = 0;
    offload(Lane::io, [&] {
      sum = additive_checksum(read.as<const double>(), i * kNumbersPerBlock);
      std::memcpy(block(i).data(), read.data(), read.size());
    });
    checksum_ += sum;
  }).value();
}

void RightHandSides::add_to(pb::Progress& progress) const {
  const Seconds rest = time_per_rhs_ * (count_ - solved_);
  progress.set_solved_rhs_count(solved_);
  progress.set_estimated_remaining_s(progress.estimated_remaining_s() + rest.count());
}

template <numeric::Entry E>
Findings RightHandSides::solve(numeric::RemoteSystem<E> system, const pb::Job& job,
                               Recollection& recollection) {
  system.columns_per_load = columns_per_load(job);
  while (solved_ < count_) {
    const Instant began = now();
    const auto grant = memory_.acquire(job, *job.attempts().rbegin(), count_ - solved_);
    if (solved_ > 0) {
      probe("solve.later_batch");
      system.certificate = {findings_.condition_estimate, findings_.log2_inverse_norm};
    }
    system.first_load = solved_;
    system.direction_bytes = grant.direction_bytes;
    const Findings findings = solve_batch(system, grant.rhs_count);
    recollection.forget_replies();
    if (findings.verdict != Verdict::solved) {
      check_each_block([](Index, const Buffer&) { return true; });  // or damage could fail the job
      return findings;
    }
    time_per_rhs_ = (now() - began) / grant.rhs_count;
  }
  return findings_;
}

template <numeric::Entry E>
Findings RightHandSides::solve_batch(const numeric::RemoteSystem<E>& system, Index count) {
  const Index width = system.columns_per_load;
  const numeric::View<E> transposed =
      Matrix<E>(rows_, count_ * width, system.n()).row_range(solved_ * width, (solved_ + count) * width);
  Matrix<E> b;
  offload(Lane::io, [&] { b = numeric::transposed<E>(transposed); });
  const numeric::Answer<E> answer = numeric::find_answer(system, b);
  if (answer.verdict != Verdict::solved) return answer;

  const Shield shield;  // or a fault could leave x where the next epoch looks for b
  offload(Lane::io, [&] {
    numeric::transpose<E>(answer.x, transposed);
    const Index first = solved_ * width, all = count_ * width;
    checksum_ += additive_checksum(answer.x, first, all) - additive_checksum(b, first, all);
  });
  findings_ = worst_of(findings_, answer);
  solved_ += count;
  return answer;
}

const Buffer& RightHandSides::x() const {
  require(solved_ == count_, "only a whole x is given out");
  return rows_;
}

Digest RightHandSides::confirm(const pb::Blob& stored) {
  RunningDigest digest;
  check_each_block([&](Index i, const Buffer& copy) {
    digest.add(copy.view());
    return sha256(copy.view()) == stored.digests(int(i));
  });
  return digest.finish();
}

Buffer RightHandSides::block(Index i) const {
  const Bytes offset = i * store::kBlobBlockSize;
  return rows_.slice(offset, std::min(store::kBlobBlockSize, rows_.size() - offset));
}

// A block at a time, since a long call on the disk counts as a hang.
void RightHandSides::check_each_block(const std::function<bool(Index, const Buffer&)>& accept) {
  std::uint64_t sum = 0;
  bool accepted = true;
  for (Index i = 0; i < ceil_div(rows_.size(), store::kBlobBlockSize); ++i) {
    offload(Lane::io, [&] {
      const Buffer copy = Buffer::copy_of(block(i).view());
      sum += additive_checksum(copy.as<const double>(), i * kNumbersPerBlock);
      accepted &= accept(i, copy);
    });
  }
  if (accepted && sum == checksum_) return;
  probe("solve.right_hand_sides_damaged");
  damaged_ = true;
  throw Failure(error(Code::corrupt, "the coordinator's copy of b or x was damaged"));
}

template Findings RightHandSides::solve(numeric::RemoteSystem<double>, const pb::Job&, Recollection&);
template Findings RightHandSides::solve(numeric::RemoteSystem<numeric::Complex>, const pb::Job&,
                                        Recollection&);

}  // namespace farsolve::solve
