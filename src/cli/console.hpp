#pragma once

#include <string>

#include "cli/commands.hpp"
#include "client/http/reply.hpp"

// What a command prints. With --json, standard output gets exactly one document, however the command ends.
namespace farsolve::client {
class OutputFile;
}

namespace farsolve::cli {

using client::Json;

// First of all. A standard stream that is closed would be taken by the next file or socket to be opened.
void occupy_standard_streams();

// Last of all. A command whose outcome could not be written has not succeeded.
int final_exit_code(int exit_code);

// On standard error. If that cannot be written, the command goes on without.
void remark(std::string_view text);

// The command's outcome: the document with --json, else the text.
void print_outcome(const Invocation& invocation, const Json& document, const std::string& text);

// Keeps the latest that is known of a job, to be part of the document if the command fails.
void remember_job(const Json& job);

// Keeps what the command is being held up by, to be told if it times out.
void remember_obstacle(const std::string& why);

// Returns the exit code.
int print_error(const Invocation& invocation, const Error& error);

// Ends the process with exit 3 after --timeout, whatever it is doing.
void enforce_timeout(const Invocation& invocation);

// For a file whose naming is the command's last step. A timeout removes its draft, or comes too late.
void finish_with(client::OutputFile& file);

// Once the options are known.
void prepare_for_interrupt(const Invocation& invocation);
// From now on, Ctrl-C prints this advice before it ends the process.
void advise_on_interrupt(const std::string& advice);

// One line on standard error that is redrawn in place. Off a terminal it shows only if FARSOLVE_PROGRESS is
// set, as a new line each second.
class ProgressBar {
 public:
  ProgressBar();
  ~ProgressBar();

  bool visible() const { return visible_; }
  // A `remaining_s` that is not positive is unknown.
  void show(const std::string& label, double fraction, double remaining_s, const std::string& detail);
  // Says something on a line of its own, terminal or not, unless it was the last thing said.
  void say(const std::string& message);

 private:
  void erase();

  const bool visible_;
  std::string last_message_;
  Instant last_drawn_ = {};
};

}  // namespace farsolve::cli
