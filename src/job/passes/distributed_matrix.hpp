#pragma once

#include "job/group/worker_group.hpp"
#include "job/passes/broadcast.hpp"
#include "job/passes/hedged_reading.hpp"
#include "job/passes/open_source.hpp"
#include "job/passes/proof.hpp"
#include "matrix/rows.hpp"
#include "matrix/stretch.hpp"
#include "numeric/stated_scaling.hpp"
#include "numeric/system/products.hpp"

namespace farsolve::job {

// Makes a call by `ask`, unless its reply is known.
using Recall =
    std::function<Buffer(std::string_view call, const Buffer& argument, const std::function<Buffer()>& ask)>;

// The stored matrix, which lies spread over a worker group, as the coordinator or a helper uses it. Calls
// throw Failure. All is in the user's numbering here. Vectors and sums travel by their positions.
// Once a product has failed its proof, it gives no other.
class DistributedMatrix {
 public:
  DistributedMatrix(Peers& peers, Stream stream, matrix::Shape shape)
      : peers_(peers), stream_(stream), shape_(std::move(shape)) {}

  const matrix::Shape& shape() const { return shape_; }
  std::span<const PlacedPart> parts() const { return parts_; }
  // For each worker, the parts that it has been told to read.
  void set_readers(const WorkerGroup& worker_group, const std::vector<std::vector<wire::StoredBlock>>& parts);
  // The same for a helper.
  wire::PlacedParts readers() const;
  void set_readers(const wire::PlacedParts& parts);
  // Readers that were far slower than most, by these paces, leave some of their parts to the other holders,
  // and relay nothing.
  void relieve_slow_readers(const std::vector<double>& paces);
  // Tells the first readers of the parts that they do not have in their plans.
  void announce(const wire::PlacedParts& parts);
  // A part has been sent again, to another worker. It may be called during a pass.
  void move(const PlacedPart& part) { parts_.at(part.block.index()) = part; }
  // Unless it is empty, `convene` waits until a product with A may set out, and gives its company.
  using Convene = std::function<wire::Company(bool is_light)>;
  // Where a company says so, each holder of a strip multiplies by one of these `halves` of its columns. So it
  // needs only half of X, and the two have equal work.
  void keep_company(Convene convene, std::optional<matrix::Halves> halves = {}) {
    convene_ = std::move(convene), halves_ = halves;
  }
  // For the coordinator, if the matrix is coded and has no patches. See matrix/strip_shares.hpp.
  void let_twins_share() { twins_share_ = true; }
  // One pass by the whole group.
  wire::InputPass request_for(wire::InputPass::Task task) const;
  With<wire::InputRead> pass(const wire::InputPass& request, Buffer payload = {});
  // The results of all rows, which have so many bytes each, in the user's order. It is not for products.
  Buffer read_all_parts(wire::ReadParts::Task task, const Buffer& shared, Bytes result_row_size);
  // That, and the passes that find scales, then go through `recall`, unless it is empty.
  void survey_through(Recall recall) { recall_ = std::move(recall); }
  // Ends the sharing of whatever was shared before.
  BroadcastTree share(Buffer bytes, const std::vector<WorkerId>& workers, Bytes expanded_size = 0);

  // See numeric::RemoteSystem, and numeric::transposed_system(). Both have seen every row. The readers of
  // the first have their own scaling, and must prove it to be this one.
  template <numeric::Entry E>
  numeric::Products<E> multiply(const numeric::Scaling& scaling, numeric::View<const E> x,
                                numeric::Summation summation);
  template <numeric::Entry E>
  numeric::Products<E> multiply_adjoint(const numeric::Scaling& scaling, numeric::View<const E> y,
                                        numeric::Summation summation);
  // A·X and |A|·|X|. Nothing if a reader is of a release that cannot form them.
  template <numeric::Entry E>
  std::optional<numeric::Products<E>> multiply_unscaled(const numeric::Scaling& scaling,
                                                        numeric::View<const E> x);
  // In one pass, which reads only what the workers have not surveyed.
  numeric::Equilibrations equilibrate();
  // These two are for an attempt with borrowed factors. The products are then in that scaling.
  numeric::Scaling find_scaling();
  void share_scaling(const numeric::Scaling& scaling);
  // In two passes. The matrix must have no flaw.
  numeric::TransposedScaling equilibrate_transpose();
  // This must outlive them.
  numeric::ScalingPasses scaling_passes();

 private:
  template <numeric::Entry E>
  numeric::Products<E> multiply_as(wire::ReadParts common, const numeric::Scaling& scaling,
                                   numeric::View<const E> x);
  using Deal = std::map<WorkerId, std::vector<const PlacedPart*>>;  // to all workers that are not lost

  template <numeric::Entry E>
  numeric::Products<E> multiply_stretch(const wire::ReadParts& common, Index pass,
                                        const numeric::Scaling& scaling, const numeric::Matrix<E>& x,
                                        Index half, matrix::Stretch stretch);

  // Of whole rows if `half` is zero. `take` is given each part's result, which has so many bytes for each
  // row. It may see a part twice.
  void read_parts(wire::ReadParts common, Index pass, const Buffer& shared, Index half, Bytes result_row_size,
                  const std::function<void(Index part, const Buffer& result)>& take,
                  const Proof* proof = nullptr);
  using TakeReply = std::function<void(const Reading&, const With<wire::PartsRead>&)>;
  // A reply's results are in the order of its reading's parts. `calls` counts them by reader.
  std::vector<Reading> read_with(const wire::ReadParts& common, const BroadcastTree& tree,
                                 std::span<const PlacedPart> parts, Hedging hedging, const Proof* proof,
                                 const TakeReply& take, std::vector<Index>* calls = nullptr);
  void check(const Proof& proof, const Reading& reading, std::span<const PlacedPart> parts,
             const wire::PartsRead& reply) const;
  using Gather = std::function<void(Index pass, std::span<const Reading>)>;
  // Each reading makes sums of that size.
  void read_and_gather(const wire::ReadParts& common, const Buffer& shared, Bytes size, const Proof& proof,
                       const Gather& gather);
  void await_absence(std::span<const Reading> readings, Seconds silence);
  Proof proof_of(const numeric::Scaling& scaling, const Buffer& shared, numeric::Summation summation) const;
  void refuse_if_disproved() const;
  Buffer sum_columns(wire::InputPass::Task task, const Buffer& payload);
  numeric::ColumnSizes measure_columns(const numeric::Scaling& of_rows);
  std::vector<numeric::RowSize> measure_rows(const numeric::Scaling& of_columns);
  Buffer survey(std::string_view call, const Buffer& argument, const std::function<Buffer()>& ask);
  std::vector<WorkerId> main_readers(std::span<const PlacedPart> parts) const;
  std::vector<PlacedPart> parts_for_half(Index half) const;
  void share_out(std::span<const Reading> readings);
  Deal deal_without(const std::set<WorkerId>& silent) const;
  std::set<WorkerId> dispensable_among_silent() const;
  void with_all_workers(const std::function<void(const Deal&)>& run, bool may_pass_silent = false);
  void check_all_read(const wire::InputRead& read) const;

  Peers& peers_;
  Stream stream_;
  const matrix::Shape shape_;
  const std::uint64_t order_ = checksum_of_order(shape_);
  std::vector<PlacedPart> parts_;
  // A helper only gives up its batch, and leaves the judging to the coordinator's own passes.
  Disproofs of_helper_;
  Disproofs* disproofs_ = &of_helper_;
  Semaphore reading_{1};  // a worker keeps only what was shared last
  Index passes_ = 0;
  bool twins_share_ = false;
  Convene convene_;
  std::optional<matrix::Halves> halves_;
  Recall recall_;
};

}  // namespace farsolve::job
