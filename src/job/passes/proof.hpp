#pragma once

#include "job/group/disproofs.hpp"
#include "matrix/sources/source.hpp"
#include "numeric/scaling.hpp"

// How a product proves that it is the one that was asked for. With its sums, each reader states what it has
// really used, and whoever asked compares that with what it meant:
//
//  - the *premises*: the order that places X and the results, the scales, and X itself;
//  - in an exact product, the content of each part, taken from the very numbers that it multiplied. That is a
//    raw part's SHA-256, or the Sum of a strip's tiles with their weights in that order. With it comes the
//    tally of the entries that patches have put there: see matrix/sources/tally.hpp.
//
// The contents are compared with the manifest's, and a coded matrix's must add up to its sender's Sum. So the
// gate, which accepts x only after an exact product, rests on nothing that a worker has remembered.
namespace farsolve::job {

// Of the positions of a matrix's rows and columns, of its parts, and of the patches that lie over it.
std::uint64_t checksum_of_order(const matrix::Shape& shape);

// The scaling is by positions, and `argument` is all that the pass has shared.
wire::Premises premises_of(std::uint64_t order, const numeric::Scaling& scaling, const Buffer& argument);

// Throws Failure unless the contents of a coded matrix's strips add up to the Sum that its sender took.
void check_against_sender(const pb::Coding& coding, std::span<const matrix::Part> strips);

// What a sound reader shows of the part.
Digest content_to_show(const wire::StoredBlock& part);

// The asker's side of one product.
class Proof {
 public:
  // `disproofs` is told of all that fails, and must outlive this.
  Proof(wire::Premises meant, bool is_exact, Disproofs& disproofs)
      : meant_(std::move(meant)), is_exact_(is_exact), disproofs_(disproofs) {}

  // The same for a product with only those bands of each strip.
  Proof of_bands(Index first, Index end) const {
    Proof proof = *this;
    return proof.first_band_ = first, proof.end_band_ = end, proof;
  }

  // Whether the reader has used the premises. One of an earlier release states nothing, and is believed.
  bool has_premises(const std::string& reader, const wire::PartsRead& reply) const;
  // After that: whether it has the entries of `part`, which comes at that place in its reply.
  bool has_entries(const std::string& reader, const wire::PartsRead& reply, Index place,
                   const wire::StoredBlock& part) const;

 private:
  const wire::Premises meant_;
  const bool is_exact_;
  Disproofs& disproofs_;
  Index first_band_ = 0, end_band_ = kMaxOrder;
};

}  // namespace farsolve::job
