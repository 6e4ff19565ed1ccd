#include "client/held/held_solve.hpp"

#include <cstring>
#include <set>

#include "client/held/factor.hpp"
#include "client/jobs.hpp"
#include "client/rows/complex_rows.hpp"
#include "client/rows/parallel.hpp"
#include "client/upload/uploader.hpp"
#include "core/digest.hpp"

namespace farsolve::client {
namespace {

// One travels while the other is solved.
constexpr Index kRequestsPerHost = 2;
// On a matrix that is spread over the cluster, more is work enough to wait for its turn in the queue.
constexpr Index kMostRequestsIfSpread = 2;

constexpr Index kMostRestorings = 3;  // for one product

// The route, and what messages call its input.
struct Verb {
  std::string_view route;
  const char* input;
  bool operator==(const Verb& other) const { return route == other.route; }
};
constexpr Verb kSolve{"solve", "b"}, kMultiply{"multiply", "X"};

std::vector<Endpoint> hosts_in(const Json& document) {
  std::vector<Endpoint> hosts;
  for (const Json& host : document.value("hosts", Json::array()))
    hosts.push_back({host.at("name"), host.at("site"), host.at("address")});
  return hosts;
}

// `numbers` are b, and on success x. Returns the document that follows x in the reply.
Result<Json> ask(Failover& cluster, const HeldMatrix& matrix, Index host, Verb verb, const std::string& query,
                 std::string& numbers) {
  std::string received;
  Request request{"POST",
                  fmt::format("{}/{}?input={}&host={}&sha256={}&{}", job_path(matrix.id), verb.route,
                              escape(matrix.input), host, to_hex(sha256(numbers)), query),
                  numbers, "application/octet-stream"};
  request.sink = [&](Bytes offset, std::string_view piece) {
    if (offset > std::ssize(numbers) + kMiB) throw Failure(unexpected_reply());
    received.resize(offset), received += piece;
  };
  const auto sent = cluster.call(request, host < std::ssize(matrix.hosts) ? matrix.hosts[host] : Endpoint());
  if (!sent && sent.error().code == Code::corrupt) return Error{Code::failed, sent.error().message};
  if (!sent) return sent;
  if (received.size() <= numbers.size()) return unexpected_reply();
  const Result<Json> document = decode({200, received.substr(numbers.size())});
  received.resize(numbers.size());
  if (!document || document->value("result_sha256", "") != to_hex(sha256(received)))
    return error(Code::failed, "x was damaged on its way here");
  numbers = std::move(received);
  return document;
}

// It waits for a moment at most, and says whether the host is `ready`.
Result<Json> greet(Failover& cluster, const HeldMatrix& matrix, Index host) {
  std::string nothing;
  return ask(cluster, matrix, host, kSolve, "rhs_count=0", nothing);
}

// The requests of one solve, which turn b into x in place. Each host takes the next columns when it is free.
class Requests {
 public:
  Requests(Failover& cluster, HeldMatrix& matrix, HeldAnswer& answer, Verb verb, std::string query)
      : cluster_(cluster), matrix_(matrix), answer_(answer), verb_(verb), query_(std::move(query)) {
    for (Index i = 0; i < count_; ++i) open_.insert(i);
  }

  // Fails with `failed` unless all were answered. Another run asks for the rest.
  Status run() {
    status_ = {};
    if (count_ > kMostRequestsIfSpread) {
      const auto greeting = greet(cluster_, matrix_, 0);
      if (!greeting && greeting.error().code == Code::failed) return greeting.error();
      const bool is_resident = greeting->at("resident");
      if (!is_resident && verb_ == kSolve) return error(Code::failed, "so many are work for a job");
      matrix_.hosts = hosts_in(greeting.value());
      const Index threads =
          std::min(count_, kRequestsPerHost * (is_resident ? std::ssize(matrix_.hosts) : 1));
      in_parallel(threads, std::max<Index>(1, threads), [this](Index i) { work_with(i / kRequestsPerHost); });
    }
    work_with(0);
    if (!status_ && status_.error().code != Code::failed) status_.value();
    if (!latest_.is_null()) matrix_.hosts = hosts_in(latest_);
    return status_;
  }

 private:
  // Only the first host's failures count. Another's columns go back to the rest.
  void work_with(Index host) {
    if (host > 0 && !await_ready(host)) return;
    while (const std::optional<Index> number = take()) {
      const Status status = capture([&] { solve(*number, host); });
      if (status) continue;
      const std::lock_guard lock(mutex_);
      open_.insert(*number);
      if (host == 0 && status_) status_ = status;
      return;
    }
  }

  bool await_ready(Index host) {
    while (std::lock_guard(mutex_), status_ && !open_.empty()) {
      const auto greeting = greet(cluster_, matrix_, host);
      if (!greeting || greeting->at("ready")) return greeting.ok();
    }
    return false;
  }

  std::optional<Index> take() {
    const std::lock_guard lock(mutex_);
    return status_ && !open_.empty() ? std::optional(open_.extract(open_.begin()).value()) : std::nullopt;
  }

  void solve(Index number, Index host) {
    const Index first = answer_.cols * number / count_, end = answer_.cols * (number + 1) / count_;
    const ArrayView columns = answer_.view().some_columns(first, end - first);
    const Buffer packed = Buffer::allocate(columns.size());
    columns.pack(packed.as<double>().data());
    std::string numbers(packed.view());
    const std::string query = fmt::format("rhs_count={}&first_rhs={}&{}", columns.cols, first, query_);
    const Json document = ask(cluster_, matrix_, host, verb_, query, numbers).value();
    const Bytes row_size = columns.size() / columns.rows;
    for (Index i = 0; i < columns.rows; ++i) std::memcpy(columns.at(i, 0), &numbers[i * row_size], row_size);
    const std::lock_guard lock(mutex_);
    latest_ = document;
    if (answer_.warning.empty()) answer_.warning = document.value("warning", "");
  }

  Failover& cluster_;
  HeldMatrix& matrix_;
  HeldAnswer& answer_;
  const Verb verb_;
  const std::string query_;
  const Index count_ = ceil_div(answer_.cols, most_rhs_in_request(answer_.rows, answer_.dtype));

  std::mutex mutex_;
  std::set<Index> open_;
  Status status_;
  Json latest_;  // of the replies
};

void solve_by(Failover& cluster, const Submission& submission, HeldAnswer& answer) {
  constexpr Seconds kPollInterval{2};
  const std::string input = submit(cluster, submission, {})->at("input_sha256");
  const auto ignore = [](const Json&) {};
  const Json job =
      wait_until_ended(cluster, submission.id, kPollInterval, ignore, Instant::max(), input).value();
  if (job.at("state") != "solved") return void(answer.failed_job = job);
  answer.warning = job.at("warning");
  stream_result(cluster, job, [&](Bytes offset, std::string_view piece) {
    if (offset + std::ssize(piece) > answer.x.size()) throw Failure(unexpected_reply());
    std::memcpy(answer.x.data() + offset, piece.data(), piece.size());
  }).value();
}

void solve_as_job(Failover& cluster, const HeldMatrix& matrix, const RowSource& b, Trans trans,
                  HeldAnswer& answer, std::optional<double> entry_error = {}) {
  status(cluster, matrix.id, {}, matrix.input).value();
  const Submission submission{.id = generate_job_id(),
                              .matrix_of = matrix.id,
                              .rhs = &b,
                              .id_is_generated = true,
                              .transpose = trans != Trans::none,
                              .conjugate = trans == Trans::conjugate,
                              .label = "lu_solve",
                              .only_needs_result = true,
                              .entry_error = entry_error};
  const Status outcome = capture([&] { solve_by(cluster, submission, answer); });
  std::ignore = erase(cluster, submission.id);  // after a failure too, or it would take the quota
  outcome.value();
}

// With the input in place of x.
HeldAnswer unanswered(const HeldMatrix& matrix, const RowSource& b, Verb verb) {
  if (b.rows() != matrix.n) {
    throw Failure(error(Code::invalid, "{} has the wrong length: it has {} rows, and A has {}", verb.input,
                        b.rows(), matrix.n));
  }
  const Dtype dtype = common_dtype(b.dtype(), matrix.dtype);
  HeldAnswer answer{b.rows(), b.cols(), dtype, Buffer::allocate(b.rows() * b.cols() * entry_bytes(dtype))};
  if (answer.x.empty()) return answer;
  const std::span numbers = answer.x.as<double>();
  dtype == b.dtype() ? b.read(0, numbers) : ComplexRows(b).read(0, numbers);
  check_finite(verb.input, b.cols(), 0, numbers, dtype).value();
  return answer;
}

// A product needs no verdict on the entries' errors. A later solve on these factors gets its own.
void restore_factors(Failover& cluster, const HeldMatrix& matrix) {
  const bool transpose = status(cluster, matrix.id, {}, matrix.input)->at("transpose");
  const RowsInMemory zeros = no_load(matrix.n);
  HeldAnswer answer = unanswered(matrix, zeros, kSolve);
  solve_as_job(cluster, matrix, zeros, transpose ? Trans::transpose : Trans::none, answer, /*entry_error=*/0);
  if (answer.failed_job.is_null()) return;
  throw Failure(error(Code::failed, "the matrix of job {} cannot be used: {}", matrix.id,
                      answer.failed_job.value("reason", "")));
}

}  // namespace

HeldMatrix HeldMatrix::of(const Json& document) {
  if (document.at("input_sha256").is_null())
    throw Failure(error(Code::invalid, "job {} has not been factored", document.at("id").get<std::string>()));
  return {document.at("id"), document.at("input_sha256"), document.at("n"), matrix_dtype_in(document),
          hosts_in(document)};
}

Json HeldMatrix::document() const {
  Json listed = Json::array();
  for (const Endpoint& host : hosts)
    listed.push_back({{"name", host.name}, {"site", host.site}, {"address", host.address}});
  return {{"id", id}, {"input_sha256", input}, {"n", n}, {"matrix_dtype", name_of(dtype)}, {"hosts", listed}};
}

void get_ready(Failover& cluster, HeldMatrix& matrix) {
  while (const auto greeting = greet(cluster, matrix, 0)) {
    matrix.hosts = hosts_in(greeting.value());
    if (greeting->at("ready")) return;
  }
}

UploadObserver getting_ready(Failover& cluster, UploadObserver observer) {
  observer.on_provisional = [&cluster, show = observer.on_provisional,
                             has_greeted = false](const Json& job) mutable {
    show(job);
    if (job.at("state") == "solved" && !std::exchange(has_greeted, true))
      std::ignore = greet(cluster, HeldMatrix::of(job), 0);
  };
  return observer;
}

HeldAnswer solve_held(Failover& cluster, HeldMatrix& matrix, const RowSource& b, Trans trans) {
  HeldAnswer answer = unanswered(matrix, b, kSolve);
  if (answer.x.empty()) return answer;
  const std::string query =
      fmt::format("dtype={}&transpose={}&rhs_rounding={}", name_of(answer.dtype), char(trans), b.rounding());
  if (!Requests(cluster, matrix, answer, kSolve, query).run())
    solve_as_job(cluster, matrix, b, trans, answer);
  return answer;
}

HeldAnswer multiply_held(Failover& cluster, HeldMatrix& matrix, const RowSource& x, Trans trans) {
  HeldAnswer answer = unanswered(matrix, x, kMultiply);
  if (answer.x.empty()) return answer;
  Requests requests(cluster, matrix, answer, kMultiply,
                    fmt::format("dtype={}&transpose={}", name_of(answer.dtype), char(trans)));
  for (Index restorings = 0;; ++restorings, restore_factors(cluster, matrix)) {
    const Status outcome = requests.run();
    if (outcome) return answer;
    if (restorings == kMostRestorings)
      throw Failure(error(Code::unavailable, "no product could be made: {}", outcome.error().message));
  }
}

}  // namespace farsolve::client
