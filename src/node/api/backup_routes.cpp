// The routes behind `farsolve backup` and `farsolve restore`. Their bodies are the messages of backup.proto.

#include "control/accounts/account_edits.hpp"
#include "control/accounts/imported_users.hpp"
#include "core/validation.hpp"
#include "node/api/api.hpp"
#include "node/backup/restore.hpp"

namespace farsolve::node {
namespace {

// A part, or a slab that coding has made no smaller.
constexpr Bytes kLargestBlock = 2 * kMaxPartBytes;

HttpReply reply_with_message(const google::protobuf::Message& message) {
  return {200, "application/x-protobuf", Buffer::copy_of(message.SerializeAsString())};
}

template <class Message>
Message message_in(const HttpRequest& request, FairPool& memory) {
  limit_body(request, kMaxDocumentBytes);
  const auto permit = memory.acquire(request.caller.name, request.content_length);
  Message message;
  if (parse_bounded(request.read_body().view(), message)) return message;
  throw Failure(error(Code::invalid, "the body is no {}", message.GetTypeName()));
}

store::BlockId block_in(const HttpRequest& request) {
  const store::BlockId block{request.path[3], parse_number<Index>("the part", request.path[4]),
                             from_hex(parameter(request, "name")).value()};
  check_saved_block(block);
  return block;
}

RestoreServices restore_services(Worker& worker) {
  return {worker.table(), worker.store(), worker.members(), worker.records()};
}

}  // namespace

HttpReply Api::save_users(const HttpRequest&) {
  worker_.accounts().catch_up().value();
  // A backup must also work on full disks, and can do without the numbers.
  if (std::ranges::count(worker_.accounts().all().users(), 0u, &pb::User::number) > 0)
    std::ignore = worker_.accounts().change(control::number_users);
  pb::Accounts saved;
  control::import_users(saved, worker_.accounts().all());
  control::import_former_names(saved, worker_.accounts().all());
  return reply_with_message(saved);
}

HttpReply Api::save_jobs(const HttpRequest& request) {
  const bool with_pinned = parameter(request, "pinned") == "true";
  if (request.query.contains("id"))
    return reply_with_message(with_proofs(worker_.store(), save_job(worker_.table(), worker_.records(),
                                                                    parameter(request, "id"), with_pinned)));
  const auto permit = cluster_scans_.acquire(request.caller.name);
  return reply_with_message(with_proofs(
      worker_.store(),
      save_jobs_after(worker_.table(), worker_.records(), parameter(request, "after"), with_pinned)));
}

HttpReply Api::save_matrix_blocks(const HttpRequest& request) {
  const pb::Job job = worker_.table().get(parameter(request, "id")).value();
  // A pin may have run out since it was listed.
  if (!holds_matrix(job, /*served_at_s=*/0.0)) throw Failure(error(Code::not_found, "it holds no matrix"));
  return reply_with_message(save_matrix(worker_.store(), job));
}

HttpReply Api::save_block(const HttpRequest& request) {
  const store::BlockId block = block_in(request);
  const auto permit = result_memory_.acquire(request.caller.name, store::kBlobBlockSize);
  return {200, "application/octet-stream", worker_.store().get(block).value(), permit};
}

HttpReply Api::restore_users(const HttpRequest& request) {
  const auto saved = message_in<pb::Accounts>(request, document_memory_);
  for (const pb::User& user : saved.users()) control::check_user_name(user.name()).value();
  std::vector<std::string> added, removed;
  const auto edit = [&](pb::Accounts& accounts) {
    request.check_client_waits();
    removed = control::import_removals(accounts, saved, parameter(request, "removed"));
    added = control::import_users(accounts, saved);
    control::import_former_names(accounts, saved);
  };
  worker_.accounts().change(edit).value();
  request.remark(fmt::format("added {} users, and removed {}", added.size(), removed.size()));
  std::vector<std::string> reused;
  for (const std::string& name : saved.former_names()) {
    if (!worker_.accounts().user(name).name().empty()) reused.push_back(name);
  }
  return reply_with({{"added", added}, {"removed", removed}, {"reused_names", reused}});
}

HttpReply Api::restore_saved_job(const HttpRequest& request) {
  const auto saved = message_in<pb::SavedJob>(request, document_memory_);
  const pb::RestoredJob outcome =
      restore_job(restore_services(worker_), saved, parameter(request, "new_owner") == "true");
  request.remark(fmt::format("{}: {}", outcome.id(), pb::RestoredJob::Outcome_Name(outcome.outcome())));
  return reply_with_message(outcome);
}

HttpReply Api::restore_saved_block(const HttpRequest& request) {
  const store::BlockId block = block_in(request);
  limit_body(request, kLargestBlock);
  const auto permit = part_memory_.acquire(request.caller.name, request.content_length);
  restore_block(restore_services(worker_), block, part_memory_.receive(permit, request.read_body));
  return reply_with();
}

}  // namespace farsolve::node
