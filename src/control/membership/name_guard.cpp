#include "control/membership/name_guard.hpp"

#include <spdlog/spdlog.h>

#include "core/probe.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

// Longer than a restart: the one that has the name has the data too.
constexpr Seconds kNameKeptFor{30};

}  // namespace

NameGuard::NameGuard(Rpc& rpc, const Member& self, HeartbeatTiming timing)
    : rpc_(rpc), name_(self.name), address_(self.address), timing_(timing) {
  service_ = rpc.serve<pb::WhoIsThere, pb::WorkerIdentity>([this](const pb::WhoIsThere& question, Buffer) {
    const Address& there = question.asker().address();
    if (question.asker().name() == name_ && there != address_ && std::exchange(reported_, there) != there)
      spdlog::warn("The worker at {} is named {} too. Give it a name of its own.", there, name_);
    With<pb::WorkerIdentity> reply;
    reply.message.set_name(name_);
    reply.message.set_address(address_);
    return reply;
  });
}

void NameGuard::review(const Member* listed) {
  if (!listed || listed->address == address_) {
    was_listed_ = listed != nullptr;
    namesake_seen_at_.reset(), objection_.reset();
    return;
  }
  const Member other = *listed;
  // Two that cannot reach each other must not take turns either. An entry without a mark was only restored.
  const bool was_displaced = std::exchange(was_listed_, false) && other.disk_mark != 0;
  if (was_displaced || (namesake_seen_at_ && other.live) || has_namesake_at(other.address))
    namesake_seen_at_ = now();
  if (!namesake_seen_at_ || now() - *namesake_seen_at_ > kNameKeptFor) return objection_.reset();
  const bool is_news = !objection_;
  objection_ = error(Code::unavailable,
                     "The worker at {} is named {} too, so this one stays out. Give it a name of its own, or "
                     "stop the other.",
                     other.address, name_);
  if (!is_news) return;
  probe("control.name_taken");
  spdlog::error("{}", objection_->message);
}

// An old address may lead to another worker by now, or to this one.
bool NameGuard::has_namesake_at(const Address& address) {
  pb::WhoIsThere question;
  question.mutable_asker()->set_name(name_);
  question.mutable_asker()->set_address(address_);
  const auto reply = rpc_.call<pb::WorkerIdentity>(address, question, timing_.down_after);
  return reply && reply->message.name() == name_ && reply->message.address() == address;
}

}  // namespace farsolve::control
