#include "solve/loads.hpp"

#include "core/outside.hpp"
#include "solve/wire.hpp"

namespace farsolve::solve {
namespace {

Buffer transposed(const Buffer& entries, Dtype dtype, Index rows) {
  return with_entry(dtype, [&]<class E>(E) -> Buffer {
    const numeric::Matrix<E> matrix(entries, rows, entries.size() / entry_bytes(dtype) / rows);
    return numeric::transposed<E>(matrix).buffer();
  });
}

}  // namespace

Index columns_per_load(const pb::Job& job) {
  return numbers_per_entry(job.dtype()) / numbers_per_entry(job.matrix().dtype());
}

Buffer rows_to_columns(const pb::Job& job, const Buffer& rows) {
  const Index columns = job.rhs_count() * columns_per_load(job);
  const Bytes column_size = job.n() * entry_bytes(job.matrix().dtype());
  demand(columns > 0 && rows.size() % columns == 0 && rows.size() / columns == column_size,
         "b has the job's shape");
  return transposed(rows, job.matrix().dtype(), columns);
}

Buffer columns_to_rows(const pb::Job& job, const Buffer& columns) {
  return transposed(columns, job.matrix().dtype(), job.n());
}

}  // namespace farsolve::solve
