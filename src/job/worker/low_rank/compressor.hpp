#pragma once

#include "job/passes/input_reader.hpp"
#include "job/worker/low_rank/factors.hpp"

namespace farsolve::job::low_rank {

// A worker's part in analysing and compressing A. It reads its own parts, sends each row to the worker that
// compresses the row's strip, and keeps the strips that it has compressed for the columns' holders to fetch.
// If it sent only sketches, it reads its parts once more, for the rows that are in a skeleton.
class Compressor {
 public:
  Compressor(const Services& services, Peers& peers, Epoch epoch, const matrix::Rows& rows, Factors& factors);

  // Unless the worker has an analysis.
  void adopt(const Buffer& encoded_analysis);
  wire::Compressed compress(const wire::Compress& request);
  void receive(const wire::StripRows& message, const Buffer& rows);
  wire::SkeletonRows skeletons(const wire::GetSkeletons& request);
  void receive(const wire::SkeletonRows& message, const Buffer& rows);
  Buffer tiles(const wire::GetStripTiles& request) const;

 private:
  // The skeletons of one strip's tiles.
  struct Skeletons {
    std::vector<std::vector<Index>> rows;
    std::vector<std::vector<Buffer>> packed;  // in the same order, and empty until they come
    Index missing = 0;
  };
  using ColumnsByPosition = std::map<Index, std::vector<Index>>;

  std::vector<Index> begin_gathering(const wire::Compress& request);
  template <numeric::Entry E>
  void send_rows(const wire::Compress& request);
  ColumnsByPosition ask_for_skeletons(const wire::Compress& request);
  template <numeric::Entry E>
  void send_skeleton_rows(const wire::Compress& request);
  template <class Message, numeric::Entry E>
  void send_from_parts(const wire::Compress& request, const auto& add, const auto& pack);
  template <numeric::Entry E>
  void compress_strip(Index strip);
  void for_each_tile(const std::function<void(Index column)>& work);
  Bytes skeleton_row_size(Index column) const;
  Bytes row_size(Index strip) const { return row_sizes_[strip]; }

  const Services& services_;
  Peers& peers_;
  const Epoch epoch_;
  const matrix::Rows& rows_;
  Factors& factors_;
  std::vector<Bytes> row_sizes_;          // by strip, once the gathering has begun
  std::map<Index, Skeletons> skeletons_;  // by strip
  Semaphore compressing_{1};              // so that the end of an epoch wastes the work on only one strip
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
