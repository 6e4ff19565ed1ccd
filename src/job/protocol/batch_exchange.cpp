#include "job/protocol/batch_exchange.hpp"

#include <cstring>

#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/validation.hpp"

namespace farsolve::job {
namespace {

using numeric::Matrix;
using store::kBlobBlockSize;

constexpr Index kCallsAtOnce = 128;
// With a reader that answers no ping. Any other worker can read the block instead.
constexpr Seconds kPatience{0.1};
constexpr Index kReadersOfABlock = 3;

Bytes row_size_of(const pb::Job& job) { return job.rhs_count() * entry_bytes(job.dtype()); }

}  // namespace

RowSpan rows_of_result_block(const pb::Job& job, Index block) {
  return {block * kBlobBlockSize / row_size_of(job),
          std::min(job.n(), ceil_div((block + 1) * kBlobBlockSize, row_size_of(job)))};
}

Buffer BatchExchange::fetch_rhs(const wire::RefineBatch& request) {
  const pb::Job& job = request.job();
  const RhsRange rhs_range = decode(request.rhs_range());
  const Bytes entry = entry_bytes(job.dtype()), size = job.n() * row_size_of(job);
  std::vector<Buffer> pieces(std::min<Index>(job.rhs().digests_size(), ceil_div(size, kBlobBlockSize)));
  validate(all_below(request.readers(), peers_.size()), "b is read by peers");
  for_each_index(std::ssize(pieces), kCallsAtOnce, [&](Index block) {
    wire::GetRhsColumns wanted;
    wanted.set_epoch(request.epoch());
    wanted.mutable_rhs()->set_bucket(job.rhs().bucket());
    wanted.mutable_rhs()->set_size(size);  // the scales may follow
    wanted.mutable_rhs()->add_digests(job.rhs().digests(int(block)));
    wanted.set_block(block);
    wanted.set_row_size(row_size_of(job));
    wanted.set_left(rhs_range.first * entry);
    wanted.set_right(rhs_range.end() * entry);
    std::vector<WorkerId> readers;
    for (Index k = 0; k < kReadersOfABlock; ++k)
      readers.push_back(request.readers(int((block + k) % request.readers_size())));
    pieces[block] =
        peers_
            .ask_any(readers, {kPatience},
                     [&](WorkerId reader) { return peers_.call<wire::Done>(reader, wanted)->payload; })
            .value();
  }).value();
  probe("solve.helper_fetched_its_columns");
  Buffer b;
  offload(Lane::io, [&] {
    with_entry(job.matrix().dtype(), [&]<class E>(E) {
      const Matrix<E> rows(concatenate(pieces), rhs_range.count * columns_per_rhs(job), job.n());
      b = numeric::transposed<E>(rows).buffer();
    });
  });
  return b;
}

Buffer BatchExchange::serve(const wire::GetRhsColumns& request) {
  const Bytes row_size = request.row_size(), left = request.left(), right = request.right();
  validate(request.rhs().digests_size() == 1 && is_below(request.rhs().size(), kLargestNumber) &&
               is_below(request.block(), ceil_div(request.rhs().size(), kBlobBlockSize)) &&
               is_below(left, right) && right <= row_size && row_size < kLargestNumber,
           "the columns are in b");
  Block& kept = blocks_[{request.block(), request.rhs().digests(0)}];
  Buffer block;
  if (const auto turn = kept.reading.acquire(); (block = kept.bytes).empty()) {
    block = services_.store.get({request.rhs().bucket(), request.block(), request.rhs().digests(0)}).value();
    if (of_blocks_.take(block.size())) kept.bytes = block;
  }
  const Bytes first = request.block() * kBlobBlockSize,
              end = std::min(first + block.size(), request.rhs().size());
  const Buffer columns =
      Buffer::allocate(std::min(block.size(), (block.size() / row_size + 2) * (right - left)));
  Bytes size = 0;
  offload(Lane::io, [&] {
    for (Bytes row = first - first % row_size; row < end; row += row_size) {
      const Bytes from = std::max(first, row + left), count = std::min(end, row + right) - from;
      if (count > 0) std::memcpy(columns.data() + size, block.data() + from - first, count), size += count;
    }
  });
  return columns.slice(0, size);
}

void BatchExchange::drop_blocks() {
  for (auto& [name, block] : blocks_) block.bytes = {};
  of_blocks_.set_held(0);
}

bool BatchExchange::keep(RhsRange rhs_range, Index n, Index columns, Buffer x) {
  if (x.empty() || of_solved_.held() + x.size() > room() || !of_solved_.take(x.size())) return false;
  solved_[rhs_range.first] = {n, columns, std::move(x)};
  return true;
}

Buffer BatchExchange::serve(const wire::GetSolvedRows& request) const {
  std::vector<Buffer> pieces;
  validate(request.batches_size() <= std::ssize(solved_), "a batch is asked for once");
  for (const Index first : request.batches()) {
    const auto kept = solved_.find(first);
    if (kept == solved_.end()) throw Failure(error(Code::not_found, "a helper does not have that batch"));
    const auto& [n, columns, x] = kept->second;
    validate(is_below(request.first_row(), request.end_row()) && request.end_row() <= n, "the rows are in x");
    const Bytes entry = x.size() / (n * columns);
    for (Index k = 0; k < columns; ++k)
      pieces.push_back(
          x.slice((k * n + request.first_row()) * entry, (request.end_row() - request.first_row()) * entry));
  }
  return concatenate(pieces);
}

Digest BatchExchange::store(const wire::StoreResultBlock& request, const Buffer& given_rows) {
  const pb::Job& job = request.job();
  validate(is_below(job.n() - 1, kMaxOrder) && is_below(job.rhs_count() - 1, kMiB) &&
               columns_per_rhs(job) > 0 &&
               is_below(request.block(), ceil_div(job.n() * row_size_of(job), kBlobBlockSize)),
           "the block is in x");
  const RowSpan rows = rows_of_result_block(job, request.block());
  const Buffer whole_rows =
      with_entry(job.matrix().dtype(), [&]<class E>(E) { return gather<E>(request, rows, given_rows); });
  const Bytes offset = request.block() * kBlobBlockSize - rows.first * row_size_of(job);
  const Buffer block = whole_rows.slice(offset, std::min(kBlobBlockSize, whole_rows.size() - offset));
  store::BlockId id{bucket_name("result", job_id_), request.block(), {}};
  offload(Lane::io, [&] { id.digest = sha256(block.view()); });
  services_.store.for_whole_cluster([&] { services_.store.put(id, block).value(); }).value();
  return id.digest;
}

template <numeric::Entry E>
Buffer BatchExchange::gather(const wire::StoreResultBlock& request, RowSpan rows, const Buffer& given_rows) {
  const Index width = columns_per_rhs(request.job()), count = request.job().rhs_count();
  const auto gathered = Matrix<E>::zeros(count * width, rows.end - rows.first);
  for_each_index(request.sources_size(), kCallsAtOnce, [&](Index i) {
    const auto& source = request.sources(int(i));
    validate(is_below(source.worker(), peers_.size()) && source.batches_size() == source.counts_size(),
             "batches come from peers");
    wire::GetSolvedRows wanted;
    wanted.set_epoch(request.epoch());
    *wanted.mutable_batches() = source.batches();
    wanted.set_first_row(rows.first);
    wanted.set_end_row(rows.end);
    Buffer bytes =
        source.has_worker() ? peers_.call<wire::Done>(source.worker(), wanted)->payload : given_rows;
    for (int k = 0; k < source.batches_size(); ++k) {
      const RhsRange batch{source.batches(k), source.counts(k)};
      validate(is_below(batch.first, count) && is_below(batch.count, count - batch.first + 1),
               "a batch is in x");
      const Matrix<E> piece(bytes, gathered.cols, batch.count * width);
      numeric::transpose<E>(piece, gathered.row_range(batch.first * width, batch.end() * width));
      const Bytes used = piece.rows * piece.cols * Bytes(sizeof(E));
      bytes = bytes.slice(used, bytes.size() - used);
    }
  }).value();
  return gathered.buffer();
}

}  // namespace farsolve::job
