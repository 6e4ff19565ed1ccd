#include "node/jobs/merge.hpp"

#include "control/jobs/awaiting_owner.hpp"
#include "control/jobs/pins.hpp"
#include "core/api/job_id.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::node {
namespace {

constexpr std::size_t kLongestStem = 80;  // of a new id
constexpr std::string_view kMark = ".imported-";
constexpr std::size_t kBytesAfterMark = 4;

// The same at every import.
std::string new_id_of(const pb::Job& rival) {
  std::string stem = rival.id().substr(0, kLongestStem);
  std::ranges::replace(stem, '/', '.');
  const Digest digest = sha256(rival.id() + rival.input_digest() + rival.result_sha256());
  return fmt::format("{}{}{}", stem, kMark, to_hex(digest.substr(0, kBytesAfterMark)));
}

// A tombstone has no time of creation, but it has the number of the upload, which never recurs.
bool deletes(const pb::Job& tombstone, const pb::Job& own) {
  const bool is_its_own = !own.uploads().empty() && !tombstone.uploads().empty() &&
                          own.uploads(0).number() == tombstone.uploads(0).number();
  const bool is_wanted_since =
      control::pins_matrix(own) && control::asked_at_s(own.pin()) > tombstone.timing().ended_at_s();
  return is_its_own && control::continues(tombstone, own) && !is_wanted_since;
}

bool may_follow(const pb::Job& own, const pb::Job& incoming) {
  if (incoming.state() == pb::DELETED) return deletes(incoming, own);
  const bool takes_nothing = incoming.state() == pb::QUEUED || incoming.state() == pb::SOLVED ||
                             incoming.state() == own.state() || own.awaits_owner();
  return takes_nothing && is_same_job(own, incoming) && control::continues(incoming, own);
}

// Another submission of the same numbers has the same x, and yet a matrix of its own.
bool brings_a_pin(const pb::Job& own, const pb::Job& incoming) {
  return own.state() != pb::DELETED && !is_same_job(own, incoming) && control::pins_matrix(incoming) &&
         pin_of(incoming).until_s() > control::time_for_expiry_s();
}

}  // namespace

bool is_same_job(const pb::Job& one, const pb::Job& other) {
  return one.timing().created_at_s() == other.timing().created_at_s();
}

Fate fate_of(const pb::Job& incoming, const pb::Job* own, bool has_new_owner) {
  if (!own) return has_new_owner ? Fate::set_aside : Fate::added;
  if (control::continues(*own, incoming)) return brings_a_pin(*own, incoming) ? Fate::set_aside : Fate::known;
  return may_follow(*own, incoming) ? Fate::added : Fate::set_aside;
}

bool is_spent(const pb::Job& job) { return job.state() == pb::DELETED || job.input_digest().empty(); }

// Its x and b would go with the job that has its old id. Its matrix stays for whichever job uses it.
pb::Job as_kept_aside(pb::Job rival) {
  rival.set_id(new_id_of(rival));
  rival.set_user(kFirstAdmin);
  rival.clear_group();
  control::stop_awaiting_owner(rival).value();  // its new id has had no result
  for (pb::Attempt& attempt : *rival.mutable_attempts()) attempt.clear_saved_factors();
  const auto move = [&](pb::Blob& blob) {
    if (const auto name = parse_bucket_name(blob.bucket()))
      blob.set_bucket(bucket_name(name->kind, rival.id(), name->upload));
  };
  if (rival.has_result()) move(*rival.mutable_result());
  if (rival.has_rhs()) move(*rival.mutable_rhs());
  return rival;
}

bool is_id_of_imported_rival(const std::string& id) {
  const std::size_t mark = id.rfind(kMark);
  return mark != id.npos && id.size() == mark + kMark.size() + 2 * kBytesAfterMark &&
         owner_of(id) == kFirstAdmin;
}

pb::Pin pin_of(const pb::Job& job) {
  if (job.has_pin() || job.options().keep_s() <= 0) return job.pin();
  const double from_s =
      control::has_ended(job.state()) ? job.timing().ended_at_s() : this_runtime().cluster_time_s();
  pb::Pin pin;
  pin.set_until_s(from_s + job.options().keep_s());
  return pin;
}

bool is_given_up(const pb::Pin& pin) {
  return pin.until_s() == 0 && pin.changed_at_s() > 0 && !pin.unchecked();
}

bool merge_pin(pb::Job& own, const pb::Pin& incoming) {
  pb::Pin pin = pin_of(own);
  const auto ends = [](const pb::Pin& later, const pb::Pin& earlier) {
    return is_given_up(later) && control::asked_at_s(later) > control::asked_at_s(earlier);
  };
  if (!ends(incoming, pin) && (incoming.until_s() <= pin.until_s() || ends(pin, incoming))) return false;
  pin.set_until_s(incoming.until_s());
  if (incoming.until_s() == 0) pin.clear_unchecked();
  pin.set_held(pin.held() || incoming.held());
  control::set_times(pin, std::max(pin.changed_at_s(), incoming.changed_at_s()),
                     std::max(control::asked_at_s(pin), control::asked_at_s(incoming)));
  const pb::Pin without_matrix = pin.without_matrix();
  pin.clear_without_matrix();
  *own.mutable_pin() = pin;
  if (without_matrix.until_s() > 0 && pin.until_s() > 0) merge_pin(own, without_matrix);
  return true;
}

}  // namespace farsolve::node
