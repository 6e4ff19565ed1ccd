#pragma once

#include "control/etcd/key_value.hpp"
#include "core/digest.hpp"
#include "farsolve/history.pb.h"

namespace farsolve::node {

// As a former reader, it stands for all of the job's, whatever their subjects. No user has this name.
inline constexpr char kEveryReader[] = "*";

// See ConfirmGeneration.ended_share.
inline pb::EndedShare ended_share(const std::string& id, const std::string& reader,
                                  control::Revision revision) {
  pb::EndedShare share;
  share.set_job(checksum(id));
  share.set_reader(reader.empty() ? 0 : checksum(reader));
  share.set_revision(revision);
  return share;
}

}  // namespace farsolve::node
