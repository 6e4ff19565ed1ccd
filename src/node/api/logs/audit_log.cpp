#include "node/api/logs/audit_log.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <nlohmann/json.hpp>
#include <ranges>

#include "core/probe.hpp"

namespace farsolve::node {
namespace {

using Json = nlohmann::ordered_json;

// Of one ring between two flushes. Further events are only counted. What succeeded is listed for as long as
// the ring could keep it.
constexpr Index kMostDeeds = 2000, kMostRefusals = 50;
constexpr std::size_t kMaxTextLength = 300;
constexpr Seconds kRepetitionsLeftOut{60};

std::string ring_of(const AuditLog::Event& event) {
  return event.user.empty() ? ClusterLog::kStrangers : event.user + (event.changes ? "+changes" : "+others");
}

// Wherever a client has put one, and also if it was cut short or escaped twice.
void hide_tokens(std::string& text) {
  constexpr std::size_t kFewestDigits = 40;
  const auto skip = [&](std::size_t& at, std::string_view word) {
    const auto is_same = [](unsigned char c, char wanted) { return std::tolower(c) == wanted; };
    if (!std::ranges::equal(std::string_view(text).substr(at, word.size()), word, is_same)) return false;
    return at += word.size(), true;
  };
  for (std::size_t start = 0; start < text.size(); ++start) {
    std::size_t at = start;
    if (!skip(at, "fs") || !(skip(at, "_") || skip(at, "%5f") || skip(at, "%255f"))) continue;
    const std::size_t digits =
        std::min(text.find_first_not_of("0123456789abcdefABCDEF", at), text.size()) - at;
    if (digits < kFewestDigits) continue;
    std::size_t next = at + digits - 1;  // that digit may be the first letter of another token
    text.replace(at, digits - skip(next, "fs"), "(hidden)");
  }
  // A token's id is short, so this may be the token in any encoding.
  constexpr std::string_view kBeforeId = "/tokens/";
  if (const std::size_t at = text.find(kBeforeId, text.find("/v1/users/"));
      at != text.npos && text.size() - at - kBeforeId.size() >= kFewestDigits)
    text.replace(at + kBeforeId.size(), text.npos, "(hidden)");
}

// Safe to keep, and to show on a terminal, whatever a client sent.
std::string printable(std::string text) {
  hide_tokens(text);
  text.resize(std::min(text.size(), kMaxTextLength));
  std::ranges::replace_if(
      text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

}  // namespace

AuditLog::AuditLog(ClusterLog& log) : log_(log), source_(log.add_source([this] { return drain(); })) {}

void AuditLog::note(Event event) {
  event.request = printable(event.request);
  event.detail = printable(event.detail);
  if (event.changes)
    spdlog::info("{} from {}: {}: {}", event.user, event.address, event.request, event.outcome);
  auto& tallies = pending_[ring_of(event)];
  const auto is_deed = [](const Event& one) { return one.changes || one.outcome == "ok"; };
  if (!tallies.contains(event) && std::ranges::count(tallies | std::views::keys, is_deed(event), is_deed) >=
                                      (is_deed(event) ? kMostDeeds : kMostRefusals)) {
    probe("node.audit_overflowed");
    event = {.user = event.user, .request = "(too many to list)", .outcome = event.outcome};
  }
  ++tallies.try_emplace(event, Tally{this_runtime().cluster_time_s()}).first->second.count;
  log_.wake();
}

void AuditLog::note_now_and_then(const Event& event) {
  if (now() >= recent_until_ || std::ssize(recent_) >= kMostDeeds)
    recent_.clear(), recent_until_ = now() + kRepetitionsLeftOut;
  if (recent_.insert(event).second) note(event);
}

ClusterLog::Batch AuditLog::drain() {
  ClusterLog::Batch batch;
  for (const auto& [ring, tallies] : std::exchange(pending_, {})) {
    for (const auto& [event, tally] : tallies) {
      const Json entry = {
          {"time_s", tally.first_s},  {"user", event.user},       {"token_id", event.token_id},
          {"address", event.address}, {"request", event.request}, {"detail", event.detail},
          {"outcome", event.outcome}, {"count", tally.count},     {"worker", log_.worker()}};
      batch[ring] += "\n" + entry.dump();
    }
  }
  return batch;
}

}  // namespace farsolve::node
