#include "control/membership/format_upgrade.hpp"

#include <spdlog/spdlog.h>

#include "control/etcd/keys.hpp"
#include "control/voter/published_sites.hpp"
#include "core/probe.hpp"
#include "farsolve/history.pb.h"

namespace farsolve::control {

// Wherever earlier workers run, their coordinator beats. One that is only paused or cut off falls silent at
// its next look, as it sees the new stamp.
std::optional<Error> FormatUpgrade::obstacle() {
  const Read stamp{KeyRange::only(kGenerationKey)};
  const Instant asked_at = now();
  const Outcome seen = etcd_.peek({stamp, {KeyRange::only(kSitesKey)}}).value();
  if (is_from_earlier_voters(seen.single(1))) {
    return error(
        Code::unavailable,
        "The voters run a release of data format 4, which cannot serve beside {}. This worker joins "
        "once they are upgraded. Until `farsolve upgrade finish`, it can also go back to that release.",
        kRelease);
  }
  const Entry generation = seen.single(0);
  const Index format = format_of_record(generation.value);
  if (generation.modified == 0 || format >= kPlainFormat) return std::nullopt;

  Revision latest = 0;
  const Outcome beats = etcd_.commit({.reads = {{kBeats.all()}}}).value();
  for (const Entry& beat : beats.reads[0]) latest = std::max(latest, beat.modified);
  if (std::exchange(last_beat_, latest) != latest) last_beat_at_ = now();
  Transaction raise;
  raise.conditions.push_back({kGenerationKey, generation.modified});
  raise.puts.push_back({kGenerationKey, encode(decode<pb::Generation>(generation))});
  // No earlier release's voters write that. Their cluster may only be starting, or have gone back to copies.
  const bool are_voters_upgraded = seen.single(1).modified != 0;
  if (are_voters_upgraded && asked_at - last_beat_at_ >= silence_ && etcd_.commit(raise)->held) {
    probe("control.format_raised");
    spdlog::info("The cluster's etcd is now in data format {}", kPlainFormat);
    return std::nullopt;
  }
  return error(
      Code::unavailable,
      "The cluster's etcd is in data format {}, and this farsolve writes {}. It joins once no worker "
      "of the earlier release has run for {:.0f} s. Stop them all, and upgrade them and the voters.",
      format, kPlainFormat, silence_.count());
}

}  // namespace farsolve::control
