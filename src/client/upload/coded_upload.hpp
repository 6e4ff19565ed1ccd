#pragma once

#include "client/rows/look_ahead.hpp"
#include "client/upload/form_chooser.hpp"
#include "client/upload/lines.hpp"
#include "client/upload/slab_sender.hpp"

namespace farsolve::client {

// Sends a submission's own matrix in slabs, if that is its form. Rows that are not cheap to read in any order
// go in strips of parts. Its calls throw Failure.
class CodedUpload {
 public:
  // These must outlive it.
  CodedUpload(Failover& cluster, Uploader& uploader, const Submission& submission);

  // After each opening. If the upload is coded, it takes that cut. If it has no form yet, it chooses one, and
  // may put its own cut. Returns whether A is to go in slabs.
  bool settle_form();
  // What to make raw parts of, since choosing may have used up the first rows.
  const RowSource& rows() const { return rows_; }
  // Sends the slabs that are needed, and returns what the commit says of the matrix.
  Json send(Bytes memory);

 private:
  bool has_cheap_lines() const { return lines_.source().has_cheap_rows(); }
  bool settle_closed();
  void choose_cut();
  codec::EntriesInMemory first_strip(Buffer& numbers);
  void find_lost_cut();
  std::string cut_with(const std::string& key, codec::Ordering of_lines) const;
  std::string cut_of_parts(const std::string& key, codec::Order cols) const;

  Uploader& uploader_;
  const Submission& submission_;
  const MatrixParts matrix_;
  const Lines lines_;
  LookAhead rows_;
  bool has_chosen_ = false;
  FormChooser chooser_;
  SlabSender slabs_;
};

}  // namespace farsolve::client
