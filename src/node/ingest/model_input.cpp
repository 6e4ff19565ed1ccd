#include "node/ingest/model_input.hpp"

#include <cmath>
#include <cstring>
#include <map>
#include <set>

#include "core/api/model.hpp"
#include "core/validation.hpp"
#include "matrix/models/cramped.hpp"
#include "matrix/models/in_turn.hpp"
#include "matrix/models/models.hpp"
#include "sandbox/out_of_time.hpp"

namespace farsolve::node {
namespace {

constexpr Index kMostAsked = 4;  // for one thing
constexpr Seconds kPatienceWithTrial{10}, kLeastPatience{0.5};
// From here on a job takes most workers, which fetch the file while the commit goes on.
constexpr Index kLeastOrderForAll = 50'000;
// A worker's share of b is worth fetching the model and starting it.
constexpr double kLeastShareS = 0.2;

// Equal for trials that have seen the same matrix.
auto essence_of(const pb::ModelTrial& trial) {
  return std::tuple(trial.checksum(), trial.n(), trial.dtype(), trial.has_points(), trial.rhs_count());
}

bool outlive_covered_faults(const std::vector<Member>& some, Index all) {
  std::set<std::string> sites;
  for (const Member& worker : some) sites.insert(worker.site);
  return std::ssize(some) == all || (std::ssize(some) > (all - 1) / 2 && sites.size() > 1);
}

// Or all of `some`, if too few of them are.
std::vector<Member> roomy_among(const std::vector<Member>& some, const std::vector<Member>& all) {
  std::vector<Member> roomy = some;
  std::erase_if(roomy, [&](const Member& worker) { return matrix::is_cramped(worker, all); });
  return std::ssize(roomy) < matrix::kWorkersToOutgrow ? some : roomy;
}

// Those that are asked in turn for one thing. Neighbours get the file from the same worker, and their
// machines are alike, so they are late together.
std::vector<Address> some_of(const std::vector<Member>& workers, Index first) {
  const Index apart = std::max<Index>(1, std::ssize(workers) / kMostAsked);
  std::vector<Address> some;
  for (Index i = 0; i < std::min(kMostAsked, std::ssize(workers)); ++i)
    some.push_back(workers[(first + i * apart) % workers.size()].address);
  return some;
}

// A machine's fault is a reason to ask another. So is a lack of memory or of CPU time, unless all that are
// asked lack one: `weak` counts those.
With<pb::ModelTrial> unless_machines_fault(const Result<With<pb::ModelTrial>>& outcome, Index& weak,
                                           Index asked, const Directory& directory) {
  With<pb::ModelTrial> reply = outcome.value();
  const pb::ModelFault& fault = reply.message.fault();
  const bool lacks_memory = fault.blame() == pb::ModelFault::MEMORY;
  if (lacks_memory || sandbox::is_out_of_time(fault.reason())) {
    const Index least =
        lacks_memory ? std::min(matrix::kWorkersToOutgrow, std::ssize(directory.workers())) : 1;
    if (++weak < std::max(least, asked)) throw Failure({Code::unavailable, fault.reason()});
    reply.message.mutable_fault()->set_blame(pb::ModelFault::PROGRAM);
  }
  if (fault.blame() == pb::ModelFault::MACHINE) throw Failure({Code::unavailable, fault.reason()});
  return reply;
}

// A fault can cost a whole pass, and b is computed while the client waits.
void check_speed(const pb::ModelTrial& trial, const std::vector<Member>& workers, const Settings& settings) {
  double threads = 0;
  for (const Member& worker : workers) threads += double(worker.threads);
  const double n = double(trial.n()), pass_s = 1e-9 * trial.ns_per_entry() * n * n / threads;
  if (pass_s > settings.max_lost_work_s) {
    throw Failure(error(Code::invalid,
                        "the model is too slow for this cluster: at {:.3g} ns an entry, one pass over A "
                        "takes {:.0f} s, and a "
                        "fault may cost {:g} s; add workers, or raise max_lost_work_s",
                        trial.ns_per_entry(), pass_s, settings.max_lost_work_s));
  }
  const double rhs_s = trial.s_per_rhs_row() * n / double(workers.size());
  if (rhs_s <= settings.model_open_cpu_s) return;
  throw Failure(error(
      Code::invalid,
      "the model's b would take each worker {:.0f} s, and may take {:g} s; give b, or raise model_open_cpu_s",
      rhs_s, settings.model_open_cpu_s));
}

}  // namespace

ModelInput::ModelInput(Rpc& rpc, const Directory& directory, const Settings& settings,
                       pb::ComputedMatrix model, bool needs_rhs)
    : rpc_(rpc),
      directory_(directory),
      timeout_(matrix::longest_call(settings)),
      needs_rhs_(needs_rhs),
      model_(std::move(model)) {
  model_.set_checksum_key(this_runtime().random());
  const std::vector<Member> workers = directory.workers();
  std::map<std::uint64_t, std::vector<Member>> by_processor;
  for (const Member& worker : workers) {
    if (worker.processor != 0) by_processor[worker.processor].push_back(worker);
  }
  const std::vector kinds(by_processor.begin(), by_processor.end());
  std::vector<Result<pb::ModelTrial>> trials(kinds.size(), Error{});
  for_each_index(std::ssize(kinds), kMostAsked, [&](Index i) {
    trials[i] = try_on(kinds[i].second);
  }).value();

  const auto agree = [&](std::size_t i, const pb::ModelTrial& with) {
    return trials[i] && !trials[i]->has_fault() && essence_of(trials[i].value()) == essence_of(with);
  };
  std::optional<Error> unanswered;
  for (const auto& trial : trials) {
    if (!trial) {
      unanswered = trial.error();
      continue;
    }
    std::vector<Member> alike;
    for (std::size_t i = 0; i < kinds.size(); ++i) {
      if (agree(i, trial.value())) alike.insert(alike.end(), kinds[i].second.begin(), kinds[i].second.end());
    }
    // A kind that is too slow is unfit, like one that lacks an instruction.
    const bool is_guilty = trial->has_fault() && trial->fault().blame() == pb::ModelFault::PROGRAM &&
                           !sandbox::is_out_of_time(trial->fault().reason());
    if (is_guilty || alike.size() >= fit_.size()) trial_ = trial.value(), fit_ = alike;
    if (is_guilty) return;
  }
  if (trial_.has_fault() && !unanswered) return;  // no processor has its instructions
  if (!outlive_covered_faults(fit_, std::ssize(workers))) {
    if (unanswered)
      throw Failure(error(Code::unavailable, "the model could not be tried: {}", unanswered->message));
    throw Failure(
        error(Code::invalid,
              "only {} of the {} workers can run this model with the same bits, and a job needs half of "
              "them, at two sites; build it for their oldest processor, or look for \"runs no models\" in "
              "their logs",
              fit_.size(), workers.size()));
  }
  for (std::size_t i = 0; i < kinds.size(); ++i) {
    if (!agree(i, trial_)) model_.add_unfit_processors(kinds[i].first);
  }
  check_speed(trial_, fit_, settings);
  model_.set_has_points(trial_.has_points());
  model_.set_ns_per_entry(trial_.ns_per_entry());
  model_.set_process_bytes(trial_.process_bytes());
  if (trial_.n() < kLeastOrderForAll) return;
  pb::GetModelFile hint;
  *hint.mutable_file() = model_.file();
  for (const Member& worker : live_from_self(fit_)) rpc_.tell(worker.address, hint, {}, Priority::urgent);
}

// This worker is not paused, and those after it are mostly at its site.
std::vector<Member> ModelInput::live_from_self(std::vector<Member> workers) const {
  const std::string& self = directory_.self().name;
  std::erase_if(workers, [&](const Member& worker) { return !worker.live && worker.name != self; });
  std::ranges::stable_partition(workers, [&](const Member& worker) { return worker.name >= self; });
  return workers;
}

// As in a running job, only most workers can show that a model is too slow, and not they.
Result<pb::ModelTrial> ModelInput::try_on(std::vector<Member> workers) const {
  pb::TryModel request;
  *request.mutable_model() = model_;
  request.set_times_rhs(needs_rhs_);
  const auto ask = [&](const std::vector<Address>& asked, Seconds patience) {
    Index weak = 0;
    return matrix::first_in_turn(rpc_, asked, patience, [&](Index i) {
      return unless_machines_fault(matrix::ask_for_trial(rpc_, asked[i], request, timeout_), weak,
                                   std::ssize(asked), directory_)
          .message;
    });
  };
  workers = roomy_among(live_from_self(workers), workers);
  const std::vector<Address> first = some_of(workers, 0);
  const Result<pb::ModelTrial> trial = ask(first, kPatienceWithTrial);
  if (!trial || !sandbox::is_out_of_time(trial->fault().reason())) return trial;
  std::vector<Address> further;
  for (const Member& worker : workers) {
    const bool are_most = 2 * (first.size() + further.size()) > workers.size();
    if (!are_most && std::ranges::count(first, worker.address) == 0) further.push_back(worker.address);
  }
  return further.empty() ? trial : ask(further, /*patience=*/{});
}

Buffer ModelInput::compute_rhs(Index first_row, Index end_row) {
  const std::vector<Member> workers = roomy_among(live_from_self(fit_), fit_);
  const Index rows = end_row - first_row;
  const double worth = std::ceil(trial_.s_per_rhs_row() * double(rows) / kLeastShareS);
  const Index wanted = worth > 1 ? Index(std::min(worth, double(workers.size() + workers.empty()))) : 1;
  const Index each = round_up(ceil_div(rows, wanted), computed_rows_per_part(trial_.n())),
              shares = ceil_div(rows, each);
  const Seconds patience = kLeastPatience + Seconds(1.5 * trial_.s_per_rhs_row() * double(each));
  const Bytes row_size = trial_.rhs_count() * entry_bytes(trial_.dtype());
  const Buffer b = Buffer::allocate(rows * row_size);
  Index done = 0;
  Signal changed;
  const Status computed = for_each_index(shares, shares, [&](Index share) {
    pb::ComputeRhs request;
    *request.mutable_model() = model_;
    request.set_n(trial_.n());
    request.set_dtype(trial_.dtype());
    request.set_rhs_count(trial_.rhs_count());
    request.set_timeout_s(timeout_.count());
    request.set_first_row(first_row + share * each);
    request.set_rows(std::min(each, rows - share * each));
    const std::vector<Address> asked = some_of(workers, share);
    Index failures = 0, weak = 0;
    // If all are late, they are only busy, and asking more would make that worse.
    const auto ask = [&](Index i) {
      changed.wait([&] { return failures >= i || 2 * done >= shares - 1; });
      const auto got = capture([&] {
        return unless_machines_fault(rpc_.call<pb::ModelTrial>(asked[i], request, timeout_), weak,
                                     std::ssize(asked), directory_);
      });
      failures += !got, changed.notify();
      return got.value();
    };
    const auto reply = matrix::first_in_turn(rpc_, asked, patience, ask);
    ++done, changed.notify();
    if (reply->message.has_fault()) *trial_.mutable_fault() = reply->message.fault();
    validate(reply->payload.size() == request.rows() * row_size, "b comes with the rows that were asked for");
    std::memcpy(b.data() + share * each * row_size, reply->payload.data(), reply->payload.size());
  });
  if (trial_.has_fault()) return {};
  if (!computed)
    throw Failure(
        error(Code::unavailable, "the model's b could not be computed: {}", computed.error().message));
  return b;
}

}  // namespace farsolve::node
