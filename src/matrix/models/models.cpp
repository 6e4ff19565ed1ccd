#include "matrix/models/models.hpp"

#include "core/api/job_id.hpp"
#include "core/api/parts.hpp"
#include "core/validation.hpp"
#include "matrix/models/trial.hpp"

namespace farsolve::matrix {
namespace {

constexpr Seconds kKeptFor{60}, kTidyInterval{1};
constexpr Index kMostIdle = 1;
constexpr Index kRhsRowsInOneTurn = 960;  // on a compute thread, which running jobs want too
// A trial holds one of the few threads for blocking calls, and a program that hangs holds it until its limit.
constexpr Index kMostTrials = 3, kMostTrialsOfOneUser = 2;
// After so long without one of those it takes a compute thread, which a program cannot keep.
constexpr Seconds kPatienceWithTrials{3};
constexpr Seconds kWantedInterval{1};
constexpr Index kMostUnconfirmed = 6;
constexpr Index kGrowthOfAllowance = 4;

std::string owner_of_model(const pb::ComputedMatrix& model) {
  const auto bucket = parse_bucket_name(model.file().bucket());
  validate(bucket.has_value(), "a model has an owner");
  return owner_of(bucket->job_id);
}

}  // namespace

bool may_run(const Member& worker, const pb::ComputedMatrix& computed) {
  return worker.processor != 0 && std::ranges::count(computed.unfit_processors(), worker.processor) == 0;
}

Seconds longest_call(const Settings& settings) {
  return 4 * Seconds(settings.model_open_cpu_s + settings.model_request_cpu_s);
}

Result<With<pb::ModelTrial>> ask_for_trial(Rpc& rpc, const Address& worker, pb::TryModel request,
                                           Seconds timeout) {
  pb::TrialWanted wanted;
  wanted.set_ticket(this_runtime().random() | 1);
  request.set_ticket(wanted.ticket());
  Scope reminding;
  reminding.spawn([&] {
    for (;;) sleep_for(kWantedInterval), rpc.tell(worker, wanted, {}, Priority::urgent);
  });
  return rpc.call<pb::ModelTrial>(worker, request, timeout);
}

Models::Models(Runtime& runtime, Rpc& rpc, Disk& disk, store::Store& store, const Directory& directory,
               const ModelLauncher* launcher)
    : disk_(disk),
      directory_(directory),
      launcher_(launcher),
      files_(runtime, rpc, store, directory, neighbours_of_files()),
      guests_(runtime, files_),
      all_trials_(kMostTrials),
      scope_(runtime) {
  services_.push_back(rpc.serve<pb::TryModel, pb::ModelTrial>(
      [this](const pb::TryModel& request, Buffer) { return try_out(request); }));
  services_.push_back(
      rpc.listen<pb::TrialWanted>([this](const Address&, const pb::TrialWanted& wanted, Buffer) {
        if (unconfirmed_.contains(wanted.ticket())) unconfirmed_[wanted.ticket()] = 0;
      }));
  services_.push_back(rpc.serve<pb::ComputeRhs, pb::ModelTrial>(
      [this](const pb::ComputeRhs& request, Buffer) { return compute_rhs(request); }));
  services_.push_back(
      rpc.serve<pb::ModelReport, pb::ModelReport>([this](const pb::ModelReport& report, Buffer) {
        const auto referee = referees_.find(report.epoch());
        if (referee == referees_.end())
          throw Failure(error(Code::fenced, "epoch {} has ended", report.epoch()));
        referee->second(report);
        return With<pb::ModelReport>();
      }));
}

const ModelLauncher& Models::launcher_for(const pb::ComputedMatrix& computed) const {
  validate(is_below(computed.program_size() - 1, computed.file().size()), "a model's file has its program");
  if (launcher_) return *launcher_;
  throw ModelFailure(pb::ModelFault::MACHINE, fmt::format("{} cannot run models.", directory_.self().name));
}

ModelFiles::Neighbours Models::neighbours_of_files() {
  const auto bytes = [this] {
    Bytes sum = tiles_.expired() ? 0 : tiles_.lock()->bytes();
    for (const auto& [key, kept] : models_) sum += kept.model.use_count() == 1 ? kept.model->idle_bytes() : 0;
    return sum;
  };
  const auto is_idle = [](const auto& entry) { return entry.second.model.use_count() == 1; };
  return {bytes, [=, this] { return std::erase_if(models_, is_idle) > 0; },
          [this] { return !tiles_.expired() && tiles_.lock()->drop_a_cache(); }};
}

std::shared_ptr<void> Models::share_memory_with(Tiles tiles) {
  const auto shared = std::make_shared<Tiles>(std::move(tiles));
  tiles_ = shared;
  return shared;
}

std::shared_ptr<Model> Models::open(const pb::ComputedMatrix& computed, Index n, Dtype dtype) {
  const auto model = find_or_make(computed, n, dtype);
  return {model.get(), [model, claim = files_.claim_for_job(computed.file())](Model*) {}};
}

std::shared_ptr<Model> Models::find_or_make(const pb::ComputedMatrix& computed, Index n, Dtype dtype) {
  const ModelLauncher& launcher = launcher_for(computed);
  Kept& kept = models_[fmt::format("{} {} {}", n, name_of(dtype), computed.SerializeAsString())];
  if (!kept.model)
    kept.model = std::make_shared<Model>(launcher, files_, disk_, directory_.self(), computed, n, dtype);
  const std::shared_ptr<Model> model = kept.model;
  close_idle();
  if (scope_.size() == 0) {
    scope_.spawn([this] {
      while (!models_.empty()) sleep_for(kTidyInterval), close_idle();
    });
  }
  return model;
}

void Models::close_idle() {
  std::multimap<Instant, std::string, std::greater<>> idle;
  for (auto& [key, kept] : models_)
    kept.model.use_count() > 1 ? void(kept.used_at = now()) : void(idle.emplace(kept.used_at, key));
  for (Index place = 0; const auto& [used_at, key] : idle) {
    if (++place > kMostIdle || now() - used_at > kKeptFor) models_.erase(key);
  }
}

std::shared_ptr<void> Models::hear_reports(Epoch epoch, Referee referee) {
  referees_[epoch] = std::move(referee);
  return {nullptr, [this, epoch](void*) { referees_.erase(epoch); }};
}

pb::ModelTrial Models::try_on_a_thread(const pb::TryModel& request, const Buffer& file,
                                       std::optional<Bytes> memory) {
  Semaphore::Permit turn;
  Lane lane = Lane::compute;
  race({[&] { turn = all_trials_.acquire(), lane = Lane::io; }, [] { sleep_for(kPatienceWithTrials); }})
      .value();
  return try_model(*launcher_, request, file, lane, memory);
}

// Nobody knows yet what a new model takes. It is held to a little memory, and begins again with more.
pb::ModelTrial Models::try_in_turn(const pb::TryModel& request, const std::string& user) {
  std::erase_if(trials_, [](const auto& of_user) { return of_user.second.expired(); });
  // A running job's processes are in its own plan. Its trial must not wait for that job to end, even in line.
  const bool is_new = request.n() == 0;
  std::weak_ptr<Semaphore>& listed = trials_[{user, is_new}];
  const auto of_user = listed.expired() ? std::make_shared<Semaphore>(kMostTrialsOfOneUser) : listed.lock();
  listed = of_user;
  const auto users_turn = of_user->acquire();
  const pb::Blob& file = request.model().file();
  const Bytes memory = directory_.self().memory,
              most = std::min(launcher_->memory_limit(), memory_for_processes(memory, file.size()));
  for (Bytes allowed = small_process(memory);; allowed = std::min(most, kGrowthOfAllowance * allowed)) {
    const auto held_to = is_new && allowed < most ? std::optional(allowed) : std::nullopt;
    pb::ModelTrial trial;
    guests_.host({user, file, is_new ? ModelFiles::Route::store : ModelFiles::Route::tree, allowed},
                 [&](const Buffer& bytes) { trial = try_on_a_thread(request, bytes, held_to); });
    if (!held_to || trial.fault().blame() != pb::ModelFault::MEMORY) return trial;
  }
}

With<pb::ModelTrial> Models::try_out(const pb::TryModel& request) {
  launcher_for(request.model());
  With<pb::ModelTrial> trial;
  const auto run = [&, user = owner_of_model(request.model())] {
    trial.message = try_in_turn(request, user);
  };
  // Intervals are counted, so a pause of this worker is only one.
  const auto until_unwanted = [&, ticket = request.ticket()] {
    const std::shared_ptr<void> forget(nullptr, [&](void*) { unconfirmed_.erase(ticket); });
    while (ticket == 0 || unconfirmed_[ticket]++ < kMostUnconfirmed) sleep_for(kWantedInterval);
    throw Failure(error(Code::unavailable, "nobody has asked after the trial for a while"));
  };
  race({run, until_unwanted}).value();
  return trial;
}

With<pb::ModelTrial> Models::compute_rhs(const pb::ComputeRhs& request) {
  validate(request.n() <= kMaxOrder && is_below(request.first_row(), request.n()) &&
               request.rhs_count() > 0 && request.timeout_s() > 0 &&
               is_below(request.rows() - 1, request.n() - request.first_row()),
           "the rows of b are in the model");
  With<pb::ModelTrial> reply;
  const auto compute = [&](const Buffer&) {
    try {
      const auto model = find_or_make(request.model(), request.n(), request.dtype());
      std::vector<Buffer> pieces;
      for (Index done = 0; done < request.rows(); done += kRhsRowsInOneTurn) {
        const Index rows = std::min(kRhsRowsInOneTurn, request.rows() - done);
        model->run([&](Evaluator& evaluator) {
          pieces.push_back(evaluator.rhs(request.first_row() + done, rows, request.rhs_count()));
        });
      }
      reply.payload = concatenate(pieces);
    } catch (const ModelFailure& failure) {
      *reply.message.mutable_fault() = failure.fault;
    }
  };
  const auto until_nobody_waits = [&] {
    sleep_for(Seconds(request.timeout_s()));
    throw Failure(error(Code::unavailable, "the model takes too long"));
  };
  const pb::Blob& file = request.model().file();
  const Bytes most = memory_for_processes(directory_.self().memory, file.size());
  const Guests::Wish wish{owner_of_model(request.model()), file, ModelFiles::Route::tree,
                          std::clamp<Bytes>(request.model().process_bytes(), 0, most)};
  race({[&] { guests_.host(wish, compute); }, until_nobody_waits}).value();
  return reply;
}

}  // namespace farsolve::matrix
