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

  // See InputReader::Load.
  With<wire::InputRead> load(const wire::InputPass& request, const Buffer& payload);
  void receive(const wire::StripRows& message, const Buffer& rows);
  Buffer tiles(const wire::GetStripTiles& request) const;

 private:
  struct Gathering {
    std::vector<Buffer> rows;
    Index missing;
  };

  template <numeric::Entry E>
  With<wire::InputRead> survey() const;
  template <numeric::Entry E>
  With<wire::InputRead> find_neighbours(const Buffer& encoded_balancing) const;
  template <numeric::Entry E>
  With<wire::InputRead> compress(const wire::InputPass& request, const Buffer& encoded_analysis);
  void adopt(const Buffer& encoded_analysis);
  template <numeric::Entry E>
  void send_rows(const wire::InputPass& request);
  template <numeric::Entry E>
  void compress_strip(Index strip);
  Bytes row_size(Index strip) const { return row_sizes_[strip]; }

  const Services& services_;
  Peers& peers_;
  const Epoch epoch_;
  const matrix::StoredRows& rows_;
  Factors& factors_;
  std::vector<Bytes> row_sizes_;          // by strip, once the gathering has begun
  std::map<Index, Gathering> gathering_;  // by strip
  Signal changed_;
};

}  // namespace farsolve::solve::low_rank
