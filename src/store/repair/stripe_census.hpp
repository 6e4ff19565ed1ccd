#pragma once

#include <map>

#include "core/api/parts.hpp"
#include "core/runtime/rpc.hpp"
#include "farsolve/stripes.pb.h"
#include "store/coding/block.hpp"
#include "store/coding/cluster_map.hpp"

// How safe an open upload is: its parts, and the stripes of its pieces (node/pieces/piece_parity.hpp).
namespace farsolve::store {

class Peers;

// Before an upload's name, it makes the bucket of a StoreRequired that stands for all its stripes.
inline constexpr std::string_view kStripesOf = "stripes/";
// Before that name, a slash and the upload's bucket, it stands for whichever parts have been stored.
inline constexpr std::string_view kPartsOf = "parts/";

std::string upload_name(const std::string& job_id, const MatrixParts& parts, std::uint64_t number);

struct StripeHealth {
  bool is_weak(const ClusterMap& cluster_map) const {
    return staying < needed + cluster_map.wanted_tolerance();
  }

  std::vector<std::string> holders;  // of fragments
  Index staying = 0;                 // of those, the ones that do not drain
  int needed = 0;
  bool is_whole = false, is_underway = false;
};
using StripeSurvey = std::map<std::uint64_t, StripeHealth>;

void add_to(StripeSurvey& survey, const Member& worker, const pb::Stripes& reply);

// Counts the upload's weak stripes as blocks in repair, and tells those who mend them. Waits in a fiber.
void count_weak_stripes(Protection& protection, Rpc& rpc, const ClusterMap& cluster_map,
                        const std::string& upload);
// A cluster that is too small for stripes keeps two copies of each piece. This has the workers see to those,
// of all uploads, and counts each that cannot as a block in repair.
void count_lone_pieces(Protection& protection, Rpc& rpc, const ClusterMap& cluster_map);
// As for stripes, for an upload's stored parts.
void count_weak_parts(Protection& protection, Rpc& rpc, Peers& peers, const std::string& upload,
                      const std::string& bucket);

}  // namespace farsolve::store
