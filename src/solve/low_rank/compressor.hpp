#pragma once

#include "solve/input_reader.hpp"
#include "solve/low_rank/factors.hpp"

namespace farsolve::solve::low_rank {

// A worker's part in analysing and compressing A. It reads its own parts, sends each row to the worker that
// compresses the row's strip, and keeps the strips that it has compressed for the columns' holders to fetch.
class Compressor {
 public:
  Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::StoredRows& rows,
             Factors& factors);

  // By the rows' largest entries, and by their sums.
  Buffer survey() const;
  // Unless the worker has an analysis.
  void adopt(const Buffer& encoded_analysis);
  wire::Compressed compress(const wire::Compress& request);
  void receive(const wire::StripRows& message, const Buffer& rows);
  Buffer tiles(const wire::GetStripTiles& request) const;

 private:
  std::vector<Index> begin_gathering(const wire::Compress& request);
  template <numeric::Entry E>
  void send_rows(const wire::Compress& request);
  template <numeric::Entry E>
  void compress_strip(Index strip);
  Bytes row_size(Index strip) const { return row_sizes_[strip]; }

  const Services& services_;
  Peers& peers_;
  const Epoch epoch_;
  const matrix::StoredRows& rows_;
  Factors& factors_;
  std::vector<Bytes> row_sizes_;  // by strip, once the gathering has begun
  Semaphore compressing_{1};      // so that the end of an epoch wastes the work on only one strip
  Signal changed_;
};

}  // namespace farsolve::solve::low_rank
