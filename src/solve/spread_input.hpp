#pragma once

#include "matrix/stored_rows.hpp"
#include "solve/hedged_pass.hpp"

namespace farsolve::solve {

matrix::Shape matrix_shape(const pb::Job& job);

// The stored matrix, which lies spread over a crew, as the coordinator uses it. Calls throw Failure.
class SpreadInput {
 public:
  SpreadInput(Crew& crew, Epoch epoch, matrix::Shape shape, Bytes chunk_size)
      : crew_(crew), epoch_(epoch), shape_(std::move(shape)), chunk_size_(chunk_size) {}

  const matrix::Shape& shape() const { return shape_; }
  // For each worker, the parts that it has been told to read.
  void set_readers(const std::vector<std::vector<wire::StoredBlock>>& parts);
  // One pass by all of the crew.
  wire::InputPass request_for(wire::InputPass::Task task) const;
  With<wire::InputRead> pass(const wire::InputPass& request, Buffer payload = {});
  // `take` is given each part's result, which has so many bytes for each row. It may see a part twice.
  void read_parts(wire::ReadParts::Task task, Buffer shared, Bytes result_row_size,
                  const std::function<void(Index part, const Buffer& result)>& take);
  // Ends the sharing of whatever was shared before.
  BroadcastTree share(Buffer bytes, std::vector<WorkerId> workers);

  // See numeric::RemoteSystem, and numeric::MultiplyAdjoint. Both have seen every row.
  template <numeric::Entry E>
  numeric::Products<E> multiply(numeric::View<const E> x);
  template <numeric::Entry E>
  numeric::Products<E> multiply_adjoint(numeric::View<const E> y);

 private:
  void check_all_read(const wire::InputRead& read) const;

  Crew& crew_;
  const Epoch epoch_;
  const matrix::Shape shape_;
  const Bytes chunk_size_;
  std::vector<PlacedPart> parts_;
  Semaphore reading_{1};  // a worker keeps only what was shared last
  Index passes_ = 0;
};

}  // namespace farsolve::solve
