#pragma once

#include "client/upload/block_upload.hpp"

namespace farsolve::client {

// Whole rows that one thread hands over in order. Those that make a strip of parts go coded, if the upload
// does, and the rest as any other block.
class RowRun {
 public:
  // The rows end at `end_row`, or sooner. The upload must outlive it.
  RowRun(BlockUpload& blocks, Index first_row, Index end_row);

  // The next rows.
  void put(const ArrayView& rows);
  // Hands over what it holds of a strip that will not be whole.
  void end();

 private:
  ArrayView held() const;

  BlockUpload& blocks_;
  const Index end_row_;
  Index next_row_, rows_held_ = 0;
  Buffer strip_;
};

}  // namespace farsolve::client
