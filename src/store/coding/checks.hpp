#pragma once

#include "farsolve/store.pb.h"

// Whether the numbers in a message or record are ones that a store can have written.
namespace farsolve::store {

bool is_sound(const pb::StorePiece& piece);
bool is_sound(const pb::StorePieces& pieces);
bool is_sound(const pb::StoreReport& report);
bool is_sound(const pb::StoreReports& reports);
bool is_sound(const pb::StoreWrite& request);
bool is_sound(const pb::StoreCut& request);
// The others have no number that selects anything.
inline bool is_sound(const google::protobuf::Message&) { return true; }

}  // namespace farsolve::store
