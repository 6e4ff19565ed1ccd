#include "control/jobs/readers.hpp"

#include <algorithm>

#include "control/jobs/job_table.hpp"
#include "control/jobs/provisional.hpp"

namespace farsolve::control {
namespace {

constexpr int kMostOtherSubjects = 8;

}  // namespace

void turn_to(pb::Job& job, const std::string& subject) {
  if (job.subject() == subject) return;
  pb::Readers former;
  former.set_subject(job.subject());
  former.mutable_users()->Swap(job.mutable_shared_with());
  job.set_subject(subject);
  auto& others = *job.mutable_other_readers();
  if (const auto own = std::ranges::find(others, subject, &pb::Readers::subject); own != others.end()) {
    *job.mutable_shared_with() = own->users();
    others.erase(own);
  }
  if (!former.users().empty()) others.Add(std::move(former));
  if (others.size() > kMostOtherSubjects) others.erase(others.begin());
}

void add_reader(pb::Job& job, const std::string& user) {
  if (std::ranges::count(job.shared_with(), user) > 0) return;
  job.add_shared_with(user);
  std::sort(job.mutable_shared_with()->begin(), job.mutable_shared_with()->end());
}

void remove_reader(pb::Job& job, const std::string& user) {
  const auto remove_from = [&](Users& users) {
    users.erase(std::remove(users.begin(), users.end(), user), users.end());
  };
  remove_from(*job.mutable_shared_with());
  for (pb::Readers& others : *job.mutable_other_readers()) remove_from(*others.mutable_users());
  auto& suspended = *job.mutable_suspended_readers();
  for (pb::Readers& some : suspended) remove_from(*some.mutable_users());
  const auto is_empty = [](const pb::Readers& some) { return some.users().empty(); };
  suspended.erase(std::remove_if(suspended.begin(), suspended.end(), is_empty), suspended.end());
}

bool has_reader(const pb::Job& job, const std::string& user) {
  const auto names_it = [&](const Users& users) { return std::ranges::count(users, user) > 0; };
  const auto has_it = [&](const pb::Readers& some) { return names_it(some.users()); };
  return names_it(job.shared_with()) || std::ranges::any_of(job.other_readers(), has_it) ||
         std::ranges::any_of(job.suspended_readers(), has_it);
}

bool has_any_reader(const pb::Job& job) {
  return !job.shared_with().empty() || !job.other_readers().empty() || !job.suspended_readers().empty();
}

void remove_all_readers(pb::Job& job) {
  job.clear_shared_with(), job.clear_other_readers(), job.clear_suspended_readers();
}

void resume_readers(pb::Job& job) {
  for (const pb::Readers& suspended : job.suspended_readers()) {
    if (suspended.subject() != job.subject()) continue;
    for (const std::string& user : suspended.users()) add_reader(job, user);
  }
  job.clear_suspended_readers();
}

pb::Job record_of_shares(const pb::Job& job) {
  pb::Job shares;
  shares.set_id(job.id());
  shares.mutable_timing()->set_created_at_s(job.timing().created_at_s());
  *shares.mutable_shared_with() = job.shared_with();
  if (job.has_pin()) *shares.mutable_pin() = job.pin();
  shares.set_subject(job.subject());
  *shares.mutable_other_readers() = job.other_readers();
  *shares.mutable_suspended_readers() = job.suspended_readers();
  if (is_acknowledged(job) || has_ended(job.state())) return shares;
  shares.set_user(job.user());
  shares.set_n(job.n());
  shares.set_rhs_count(job.rhs_count());
  shares.mutable_claim()->set_state(pb::Claim::LAPSED);
  return shares;
}

Users readers_on_record(const pb::Job& shares, const pb::Job& job) {
  pb::Job turned = turned_to(shares, job);
  resume_readers(turned);
  return turned.shared_with();
}

pb::Job turned_to(pb::Job shares, const pb::Job& job) {
  // Stored records may be older than subjects.
  shares.subject().empty() ? shares.set_subject(job.subject()) : turn_to(shares, job.subject());
  return shares;
}

std::optional<pb::Job> stand_in_for_lost_upload(const pb::Job& shares) {
  return shares.has_claim() && has_any_reader(shares) ? std::optional(shares) : std::nullopt;
}

}  // namespace farsolve::control
