#pragma GCC visibility push(default)
#include "clients/c/calls/farsolve_calls.h"
#pragma GCC visibility pop

#include <unistd.h>

#include "clients/c/calls/operations.hpp"
#include "clients/c/entry.hpp"

using namespace farsolve;
using namespace farsolve::c_library;

struct farsolve_client {
  std::shared_ptr<Client> client;
};

struct farsolve_call {
  std::shared_ptr<Call> call;
  std::string event = {};
  const pid_t process = getpid();  // a forked child has none of the call's threads
};

int farsolve_client_open(const char* config, const char* via, farsolve_client** client) {
  return as_code([&] {
    prepare_process();
    *client = new farsolve_client{std::make_shared<Client>(config, via)};
  });
}

void farsolve_client_free(farsolve_client* client) { delete client; }

int farsolve_call_begin(farsolve_client* client, const char* request, farsolve_call** call) {
  return as_code([&] {
    prepare_process();
    const std::string text = request;
    const Json document = Json::parse(text, nullptr, false);
    check(document.is_object(), "an argument is neither valid text nor a finite number");
    auto begun = std::make_unique<farsolve_call>(std::make_shared<Call>(client ? client->client : nullptr));
    begun->call->begin([document](Call& running) { return carry_out(running, document); });
    *call = begun.release();
  });
}

int farsolve_call_next(farsolve_call* call, double seconds, const char** event) {
  return as_code([&] {
    check(call->process == getpid(), "the call began before a fork; repeat it in this process");
    call->event = client::encode(call->call->next(Seconds(seconds)));
    *event = call->event.c_str();
  });
}

void farsolve_call_stop(farsolve_call* call) {
  if (call && call->process == getpid()) call->call->stop();
}

void farsolve_call_free(farsolve_call* call) {
  if (!call || call->process != getpid()) return;
  call->call->leave();
  delete call;
}
