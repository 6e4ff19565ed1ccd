#include "clients/c/calls/call.hpp"

#include <csignal>
#include <thread>

#include "core/api/http_status.hpp"

namespace farsolve::c_library {
namespace {

// As a rule, stopped work has closed its files and connections by then.
constexpr Seconds kTimeToEnd{1};

// The program's signals are for its own threads. farsolve-hdf5 inherits the mask, and needs SIGPROF.
void block_signals() {
  sigset_t blocked;
  ::sigfillset(&blocked);
  for (const int own : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGPROF}) ::sigdelset(&blocked, own);
  ::pthread_sigmask(SIG_BLOCK, &blocked, nullptr);
}

// What is no Failure passes through.
Json describe(std::exception_ptr problem) try {
  std::rethrow_exception(problem);
} catch (const Failure& failure) {
  const Code code = failure.error.code == Code::incomplete ? Code::invalid : failure.error.code;
  return {{"code", http_error_of(code).name}, {"message", failure.error.message}};
}

}  // namespace

void Call::begin(std::function<Json(Call&)> work) {
  std::thread([self = shared_from_this(), work = std::move(work)] { self->run(work); }).detach();
}

void Call::run(const std::function<Json(Call&)>& work) noexcept {
  block_signals();
  try {
    reply_ = work(*this);
  } catch (...) {
    problem_ = std::current_exception();
  }
  const std::lock_guard lock(mutex_);
  ended_ = true;
  for_caller_.notify_all();
}

Json Call::next(Seconds patience) {
  std::unique_lock lock(mutex_);
  if (being_read_) std::exchange(being_read_, nullptr)->done = true, for_work_.notify_all();
  for_caller_.wait_for(lock, patience, [&] { return !stopped_ && (ended_ || !reads_.empty()); });
  Json event = Json::object();
  if (stopped_) return event;
  if (!progress_.is_null()) event["progress"] = std::exchange(progress_, Json());
  if (!reads_.empty()) {
    event["read"] = reads_.front()->what;
    being_read_ = reads_.front();
    reads_.pop_front();
  }
  if (!ended_) return event;
  std::shared_ptr<client::Failover> cluster = std::move(cluster_);
  lock.unlock();
  if (cluster) client_->give_back(std::move(cluster));
  problem_ ? event["error"] = describe(problem_) : event["reply"] = reply_;
  return event;
}

void Call::stop() { halt(false); }

void Call::leave() { halt(true); }

void Call::halt(bool caller_has_left) {
  std::unique_lock lock(mutex_);
  stopped_ = true;
  if (caller_has_left) being_read_ = nullptr;
  if (cluster_) cluster_->stop();
  reads_.clear();
  for_work_.notify_all();
  for_caller_.wait_for(lock, kTimeToEnd, [&] { return ended_; });
  lock.unlock();
  const std::lock_guard until_nobody_holds_it(memory_);
}

void Call::throw_if_stopped() const {
  if (stopped_) throw client::Stopped();
}

Client& Call::client() const {
  if (!client_) throw Failure({Code::invalid, "the request needs a client"});
  return *client_;
}

client::Failover& Call::cluster() {
  const std::lock_guard lock(mutex_);
  throw_if_stopped();
  if (!cluster_) cluster_ = client().borrow();
  return *cluster_;
}

void Call::report(Json progress) {
  const std::lock_guard lock(mutex_);
  throw_if_stopped();
  if (!progress_.empty() && progress_.back().contains(progress.begin().key()))
    progress_.erase(progress_.size() - 1);
  progress_.push_back(std::move(progress));
}

void Call::ask_to_read(Json what) {
  Read read{.what = std::move(what)};
  std::unique_lock lock(mutex_);
  throw_if_stopped();
  reads_.push_back(&read);
  for_caller_.notify_all();
  for_work_.wait(lock, [&] { return read.done || (stopped_ && being_read_ != &read); });
  throw_if_stopped();
}

std::shared_lock<std::shared_mutex> Call::hold_memory() {
  std::shared_lock lock(memory_);
  throw_if_stopped();
  return lock;
}

}  // namespace farsolve::c_library
