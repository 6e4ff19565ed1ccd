// What a client reads from a worker. An input that is a JSON object answers every request of a whole job,
// from the health check to the reports. Any other is the bytes of one HTTP reply.
#include <mutex>
#include <thread>

#include "cli/report.hpp"
#include "client/formats/array_files.hpp"
#include "client/jobs.hpp"
#include "client/upload/upload.hpp"
#include "core/api/run.hpp"
#include "tests/fuzz/support/input.hpp"
#include "tests/fuzz/support/loopback.hpp"

namespace farsolve::fuzz {
namespace {

using namespace client;

class Impostor {
 public:
  const Address& address() const { return listener_.address(); }

  void say(std::string reply) {
    const std::lock_guard lock(mutex_);
    reply_ = std::move(reply);
  }

 private:
  const Listener listener_;
  std::mutex mutex_;
  std::string reply_;
  std::thread thread_{
      [this] { listener_.answer_for_ever([this] { return std::lock_guard(mutex_), reply_; }); }};
};

struct Ones final : RowSource {
  Index rows() const override { return 2; }
  Index cols() const override { return 2; }
  void read(Index first_row, std::span<double> out) const override {
    require(first_row >= 0 && 2 * first_row + std::ssize(out) <= 4, "only rows that exist are read");
    std::ranges::fill(out, 1);
  }
};

// The command line turns these two exceptions into a sentence and an exit code.
void as_a_command(const std::function<void()>& command) {
  try {
    command();
  } catch (const Failure&) {
  } catch (const Json::exception&) {
  }
}

std::string reply_with(std::string_view body) {
  return fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
}

void run_a_job(Impostor& impostor, std::string_view body, const Json& document) {
  impostor.say(reply_with(body));
  Failover cluster({{"worker", "site", impostor.address()}}, Login(), Failover::Reach::only_these);
  const Ones ones;
  // A client rightly waits for its acknowledgement, so that comes in the end. Then it must return by itself.
  const UploadObserver observer{.on_provisional = [&, polls = 0](const Json&) mutable {
    Json acknowledged = document;
    acknowledged["acknowledged"] = true;
    if (++polls == 2) impostor.say(reply_with(acknowledged.dump()));
  }};
  as_a_command([&] { submit(cluster, {.id = "job", .matrix = &ones, .rhs = &ones}, observer).value(); });
  impostor.say(reply_with(body));
  as_a_command(
      [&] { upload_rows(cluster, {.id = "job", .rows = &ones, .run = issue_run("job", "")}, {}).value(); });
  as_a_command([&] {
    ArrayWriter file(std::filesystem::temp_directory_path() / "farsolve-fuzz.mtx");
    download_result(cluster, document, file).value();
  });
  as_a_command([&] { cli::job_report(document); });
  as_a_command([&] { cli::job_list_report(Json::array({document})); });
  as_a_command([&] { cli::cluster_report(document); });
}

}  // namespace

void try_input(std::string_view input) {
  static auto* const impostor = new Impostor;
  // A client would wait for seconds on a worker whose health it cannot read.
  if (const auto document = decode_health({200, std::string(input)}))
    return run_a_job(*impostor, input, document.value());
  impostor->say(std::string(input));
  const auto reply = Connection(impostor->address(), Login()).exchange({"GET", "/"}, {Seconds(10)});
  if (reply) std::ignore = decode(reply.value());
}

}  // namespace farsolve::fuzz
