// The routes for held factors: a solve or a product, and the pin of their matrix.

#include <fmt/ranges.h>

#include "core/api/accuracy.hpp"
#include "core/api/held.hpp"
#include "core/api/keep.hpp"
#include "core/api/parts.hpp"
#include "job/held/held_solves.hpp"
#include "node/api/api.hpp"
#include "node/saving/pinning.hpp"

namespace farsolve::node {
namespace {

using pb::solving::SolvedHeld;
using pb::solving::SolveHeld;

constexpr Bytes kLeastCost = 256 * kKiB;
constexpr std::size_t kMostHeldJobs = 256;
constexpr Bytes kLargestBody = std::max(kMostHeldBytes, kMaxOrder * 2 * kNumberBytes);

// One that was ignored would give the x of another system, or the pin of another time.
void refuse_other_parameters(const HttpRequest& request, const std::set<std::string>& known) {
  for (const auto& [name, value] : request.query) {
    if (!known.contains(name))
      throw Failure(
          error(Code::invalid, "this request takes only the parameters {}", fmt::join(known, ", ")));
  }
}

// Without its job.
SolveHeld order_in(const HttpRequest& request) {
  refuse_other_parameters(
      request, {"input", "sha256", "rhs_count", "first_rhs", "host", "dtype", "transpose", "rhs_rounding"});
  SolveHeld order;
  order.set_user(request.caller.name);
  order.set_multiplies(request.path[3] == "multiply");
  order.set_rhs_count(parse_number<Index>("rhs_count", parameter(request, "rhs_count", "1")));
  order.set_first_rhs(
      std::min(kGiB - 1, parse_number<Index>("first_rhs", parameter(request, "first_rhs", "0"))));
  order.set_host(parse_number<Index>("host", parameter(request, "host", "0")));
  order.set_dtype(parse_dtype(parameter(request, "dtype", name_of(pb::FLOAT64))).value());
  const Trans trans = parse_trans(parameter(request, "transpose", "N")).value();
  order.set_transpose(trans != Trans::none);
  order.set_conjugate(trans == Trans::conjugate);
  order.set_rhs_rounding(parse_number<double>("rhs_rounding", parameter(request, "rhs_rounding", "0")));
  check_entry_error(order.rhs_rounding()).value();
  order.set_rhs_sha256(parse_digest(parameter(request, "sha256")));
  return order;
}

void check_fits(const HttpRequest& request, const SolveHeld& order, const pb::Job& job) {
  if (request.query.contains("input") && parse_digest(parameter(request, "input")) != job.input_digest()) {
    throw Failure(error(Code::conflict, "the id {} is taken by a job with other data than the request means",
                        request.path[2]));
  }
  if (const Index most = most_rhs_in_request(job.n(), order.dtype()); order.rhs_count() > most)
    throw Failure(error(Code::invalid, "a request on this matrix may have {} right-hand sides", most));
  if (request.content_length != job.n() * order.rhs_count() * entry_bytes(order.dtype()))
    throw Failure(error(Code::invalid, "the body is not {} x {} of {}", job.n(), order.rhs_count(),
                        name_of(order.dtype())));
  if (order.rhs_count() > 0 && order.dtype() != common_dtype(order.dtype(), job.matrix().dtype()))
    throw Failure(error(Code::invalid, "b must be complex128, since A is"));
  if (job.state() != pb::SOLVED) throw Failure(error(Code::failed, "job {} is not solved", request.path[2]));
}

// As for a load case, whose b and x count while it lasts. It is no job, so their number does not matter.
void check_quota(Worker& worker, const std::string& user, Bytes rhs_size) {
  const Bytes most = worker.accounts().user(user).max_stored_bytes();
  if (most == 0) return;
  const Bytes used = worker.table().usage(user)->stored_bytes();
  if (used + 2 * rhs_size <= most) return;
  throw Failure(error(Code::over_quota,
                      "b and x need {} bytes, and the jobs of {} take {} of a quota of {}; delete results or "
                      "kept matrices, or ask an admin for more",
                      2 * rhs_size, user, used, most));
}

Json document_of(const SolvedHeld& solved, const std::vector<Member>& hosts) {
  Json listed = Json::array();
  for (const Member& host : hosts)
    listed.push_back({{"name", host.name}, {"site", host.site}, {"address", host.api_address}});
  Json document = {{"result_sha256", to_hex(solved.result_sha256())},
                   {"passes", solved.passes()},
                   {"resident", solved.resident()},
                   {"ready", solved.ready()},
                   {"hosts", listed}};
  if (solved.multiplied()) return document;
  const pb::Accuracy& accuracy = solved.accuracy();
  document.update({{"backward_error", accuracy.backward_error()},
                   {"componentwise_error", accuracy.componentwise_error()},
                   {"forward_error_estimate", accuracy.forward_error_estimate()},
                   {"digits_needed", accuracy.digits_needed()},
                   {"condition_estimate", accuracy.condition_estimate()},
                   {"warning", accuracy.warning()}});
  return document;
}

}  // namespace

HttpReply Api::pin(const HttpRequest& request) {
  const std::string id = managed_job(request);
  refuse_other_parameters(request, {"input", "keep", "held", "holder", "can_send"});
  PinOrder order{.holder = parameter(request, "holder"),
                 .can_send = parameter(request, "can_send") == "1",
                 .check_client_waits = request.check_client_waits};
  if (request.query.contains("input")) order.input = parse_digest(parameter(request, "input"));
  if (request.query.contains("keep")) order.keep_s = parse_keep(parameter(request, "keep")).value();
  if (request.query.contains("held"))
    order.held = parse_number<Index>("held", parameter(request, "held")) != 0;
  worker_.members().quorum().check().value();
  const pb::Job job = pin_matrix({worker_.table(), worker_.store(), worker_.members(), worker_.records(),
                                  worker_.jobs(), worker_.config().settings},
                                 id, order);
  return reply_with(job_document(worker_.jobs().view(job), request.caller));
}

// The solve begins on what this worker last knew of the job, beside the round that confirms it. Nothing of
// the solve, not even a failure, leaves before that round has.
HttpReply Api::solve(const HttpRequest& request) {
  SolveHeld order = order_in(request);
  limit_body(request, kLargestBody);
  const auto permit =
      held_memory_.acquire(request.caller.name, std::max(2 * request.content_length, kLeastCost));
  const Buffer b = request.read_body();
  offload(Lane::io, [&] {
    check_finite("b", std::max<Index>(1, order.rhs_count()), 0, b.as<const double>(), order.dtype()).value();
  });

  const std::pair key(request.caller.name, request.path[2]);
  Result<With<SolvedHeld>> solved = Error{Code::unavailable};
  const auto solve_on = [&](const pb::Job& job) {
    *order.mutable_job() = job;
    solved = capture(
        [&] { return check_fits(request, order, order.job()), worker_.held_solves().solve(order, b); });
  };
  pb::Job confirmed;
  const auto confirm = [&] {
    const auto job = capture([&] { return reusable_job(request.caller, request.path[2], worker_.jobs()); });
    if (!job) held_jobs_.erase(key);
    confirmed = job.value();
    if (confirmed.state() != pb::SOLVED) return;
    if (held_jobs_.size() >= kMostHeldJobs) held_jobs_.clear();
    held_jobs_[key] = confirmed;
  };
  const auto run = [&] {
    side_by_side([&] { side_by_side(confirm, [&] { check_quota(worker_, request.caller.name, b.size()); }); },
                 [&] {
                   if (held_jobs_.contains(key)) solve_on(held_jobs_.at(key));
                 });
    if (order.job().input_digest() != confirmed.input_digest()) solve_on(confirmed);
  };
  // Without the voters it would not learn that a silent host is down.
  const auto fail_without_quorum = [&] {
    for (;;) sleep_for(Seconds(0.5)), worker_.members().quorum().check().value();
  };
  race({run, fail_without_quorum}).value();

  const Buffer document =
      reply_with(document_of(solved->message, worker_.held_solves().hosts_of(confirmed))).body;
  return {200, "application/octet-stream", concatenate(std::array{solved->payload, document}), permit};
}

}  // namespace farsolve::node
