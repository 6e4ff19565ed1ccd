#pragma once

#include "node/ingest/shares.hpp"

// A script that is run again after a crash uses its run's name again, perhaps for a changed matrix. So a name
// does not show whose rows an upload holds, and its senders leave *notes*: one as each begins, and a
// *receipt* for its share if it leaves with success.
//
//   1. The matrix that a commit takes has the numbers of every receipt.
//   2. Any other note puts its rows in doubt. So does the receipt of another launch of the commit's script.
//      A pipe may end early, so its rows are all that the last pipe from its first row has brought.
//   3. A later receipt for those rows lifts the doubt. Otherwise only a sender that stays makes them count.
//
// Notes lie beside the marks, and are as safe. Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

struct Testimony {
  std::vector<pb::Share> receipts;
  std::vector<Index> doubtful_rows;
};
Testimony weigh_notes(store::Store& store, const UploadKey& upload, const std::vector<store::Holding>& notes,
                      const std::string& launch);
// Fails with conflict if a sender has other numbers than these parts, and with invalid if doubts remain.
void hold_to(const Testimony& testimony, Shares& shares, const UploadKey& upload,
             const std::vector<Digest>& digests);

}  // namespace farsolve::node
