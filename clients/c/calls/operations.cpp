#include "clients/c/calls/operations.hpp"

#include <cstring>

#include "client/held/factor.hpp"
#include "client/held/held_solve.hpp"
#include "client/jobs.hpp"
#include "client/sweep/sweep.hpp"
#include "client/upload/model_file.hpp"
#include "client/upload/upload.hpp"
#include "clients/c/calls/inputs.hpp"
#include "clients/c/leases.hpp"
#include "core/api/keep.hpp"

namespace farsolve::c_library {
namespace {

using client::Wanted;

std::string text(const Json& request, const char* key) {
  const Json given = request.value(key, Json());
  if (given.is_null()) return "";
  if (given.is_string()) return given;
  throw Failure(error(Code::invalid, "{} must be a string, and not {}", key, client::encode(given)));
}

Seconds poll_interval(const Json& request) { return Seconds(request.value("watched", false) ? 0.25 : 2); }

client::UploadObserver reporter(Call& call, const Json& request) {
  return {.on_progress =
              [&call](Bytes done, Bytes total) {
                call.report({{"sent", done}, {"total", total}});
              },
          .on_waiting =
              [&call](const std::string& reason) {
                call.report({{"waiting", reason}});
              },
          .on_provisional =
              [&call](const Json& job) {
                call.report({{"job", job}});
              },
          .poll_interval = poll_interval(request)};
}

std::string path_in(const Json& request, const char* key) {
  const auto bytes = request.at(key).get<std::vector<unsigned char>>();
  return {bytes.begin(), bytes.end()};
}

Wanted kind_of_b(const Json& request) {
  if (!request["b"].contains("path")) return Wanted::rhs;
  if (!request.contains("A")) return Wanted::rhs_apart;
  const bool are_together =
      request["A"].contains("path") &&
      client::name_one_file(path_in(request["A"], "path"), path_in(request["b"], "path"));
  return are_together ? Wanted::rhs : Wanted::rhs_apart;
}

// What one job and a sweep have in common.
struct Order {
  Order(Call& call, const Json& request) {
    if (request.contains("b"))
      submission.rhs = (b = open_input(call, request, "b", kind_of_b(request))).get();
    if (request.contains("scales"))
      submission.scales = (scales = open_input(call, request, "scales", Wanted::scales)).get();
    if (request.contains("program")) {
      submission.model = &model.emplace(path_in(request, "program"), path_in(request, "data"));
      submission.parameter = request.at("parameter");
    }
    submission.method = text(request, "method");
    if (const std::string coding = text(request, "coding"); !coding.empty())
      submission.coding = client::parse_coding(coding).value();
    submission.fp64_only = text(request, "precision") == "fp64";
    submission.panel_width = request.at("panel_width");
    submission.transpose = request.at("transpose");
    submission.conjugate = request.at("conjugate");
    if (const Json& stated = request.at("entry_error"); !stated.is_null())
      submission.entry_error = stated.get<double>();
    submission.keep = text(request, "keep");
    if (!submission.keep.empty()) parse_keep(submission.keep).value();
    submission.label = text(request, "label");
    submission.group = text(request, "group");
  }

  std::unique_ptr<client::RowSource> b, scales;
  std::optional<client::ModelFile> model;
  client::Submission submission;
};

// Without A, a model or matrix_of, it commits the rows that were uploaded.
Json submit(Call& call, const Json& given) {
  Json request = given;
  Order order(call, request);
  if (!order.b && !order.model) throw Failure(error(Code::invalid, "give b, which only a model can compute"));
  if (request.contains("A")) request["A"].emplace("shape", Json{order.b->rows(), order.b->rows()});
  const auto a = request.contains("A") ? open_input(call, request, "A", Wanted::matrix) : nullptr;
  const auto indices = [&](const char* name) {
    return request.contains(name)
               ? client::read_indices(*open_input(call, request, name, Wanted::indices), name)
               : std::vector<Index>();
  };
  const auto entries = [&](const char* name, Wanted role, Index columns) {
    return request.contains(name) ? open_input(call, request, name, role, columns) : nullptr;
  };
  const PatchIndices named{indices("I"), indices("J")};
  const auto r = entries("R", Wanted::matrix, order.b ? order.b->rows() : 0);
  const auto c = entries("C", Wanted::patch_cols, std::ssize(named.cols));
  const client::Patch patch(named, r.get(), c.get());
  client::Submission& submission = order.submission;
  submission.id = text(request, "id");
  submission.id_is_generated = request.at("id_is_generated");
  submission.matrix = a.get();
  submission.matrix_of = text(request, "matrix_of");
  if (r || c) submission.patch = &patch;
  submission.run = text(request, "run");
  submission.only_needs_result = request.at("only_needs_result");
  return client::submit(call.cluster(), submission, reporter(call, request)).value();
}

client::GroupObserver group_reporter(Call& call) {
  return [&call](const client::GroupProgress& progress) {
    call.report({{"group", progress.text()}, {"fraction", progress.fraction()}});
  };
}

Json sweep(Call& call, const Json& request) {
  const Order order(call, request);
  const auto parameters = open_input(call, request, "parameters", Wanted::parameters);
  return client::run_sweep(call.cluster(), {order.submission, parameters.get(), path_in(request, "folder")},
                           {reporter(call, request), group_reporter(call)});
}

Json list(Call& call, const Json& request) {
  client::JobFilter filter;
  const auto take = [&]<class T>(const char* key, std::optional<T>& field) {
    if (!request.at(key).is_null()) field = request[key].get<T>();
  };
  take("group", filter.group), take("label", filter.label), take("matrix_of", filter.matrix_of);
  take("since_s", filter.since_s), take("until_s", filter.until_s);
  return client::list_jobs(call.cluster(), filter);
}

Json group(Call& call, const Json& request) {
  const std::string name = text(request, "name"), verb = text(request, "verb");
  if (verb == "list") return client::jobs_of_group(call.cluster(), name);
  if (verb == "wait") return client::wait_for_group(call.cluster(), name, group_reporter(call));
  return client::end_group(call.cluster(), name, verb == "delete" ? client::erase : client::cancel);
}

Json upload(Call& call, const Json& request) {
  const Index n = request.at("n"), first_row = request.at("first_row"), count = request.at("rows");
  const auto rows = open_input(call, request, "A", Wanted::matrix, n);
  if (rows->rows() != count || rows->cols() != n) {
    throw Failure(error(Code::invalid, "A[{}:{}] must have the shape ({}, {}), and has ({}, {})", first_row,
                        first_row + count, count, n, rows->rows(), rows->cols()));
  }
  client::RowUpload share{.id = text(request, "id")};
  share.rows = rows.get();
  share.first_row = first_row;
  if (request.at("stay")) share.stay = [] {};
  share.run = text(request, "run");
  share.resumes = request.value("resume", false);
  share.coding = client::parse_coding(text(request, "coding")).value();
  client::upload_rows(call.cluster(), share, reporter(call, request)).value();
  return {};
}

Json begin_run(Call& call, const Json& request) {
  return {{"run", client::begin_run(call.cluster(), text(request, "id")).value()}};
}

Json describe(Call& call, const Json& request) {
  const auto a = open_input(call, request, "A", Wanted::matrix);
  return {{"shape", {a->rows(), a->cols()}}, {"dtype", name_of(a->dtype())}};
}

Json rows_per_part(Call&, const Json& request) {
  const Index n = std::clamp<Index>(request.at("n"), 1, kMaxOrder);
  return MatrixParts{n, parse_dtype(text(request, "dtype")).value()}.rows_per_part();
}

Json new_id(Call&, const Json&) { return client::generate_job_id(); }

// Tells whether two clients have the same token, and nothing else of it.
Json caller(Call& call, const Json&) {
  return to_hex(sha256("session " + call.client().login().token)).substr(0, 16);
}

Json close(Call& call, const Json&) { return call.client().close_idle(), Json(); }

Json get(Call& call, const Json& request) {
  return call.cluster().call({"GET", text(request, "target")}).value();
}

Json status(Call& call, const Json& request) {
  return client::status(call.cluster(), text(request, "id"), {}, text(request, "input")).value();
}

Json wait(Call& call, const Json& request) {
  const auto listening = call.cluster().on_outage([&](const std::string& why) {
    call.report({{"waiting", why}});
  });
  const auto show = [&](const Json& job) { call.report({{"job", job}}); };
  return client::wait_until_ended(call.cluster(), text(request, "id"), poll_interval(request), show,
                                  Instant::max(), text(request, "input"))
      .value();
}

// Writes the x of the solved `job` to the `size` bytes of `x`. No outage is a reason to give up.
Json result(Call& call, const Json& request) {
  const auto x = reinterpret_cast<char*>(request.at("x").at("address").get<std::uintptr_t>());
  const Bytes size = request.at("size");
  for (;;) {
    Bytes received = 0;
    const Status fetched =
        client::stream_result(call.cluster(), request.at("job"), [&](Bytes offset, std::string_view bytes) {
          if ((received = offset + std::ssize(bytes)) > size) throw Failure(client::unexpected_reply());
          const auto held = call.hold_memory();
          std::memcpy(x + offset, bytes.data(), bytes.size());
        });
    if (!fetched && fetched.error().code == Code::unavailable && received < size) continue;
    fetched.value();
    if (received != size) throw Failure(client::unexpected_reply());
    return {};
  }
}

// Returns the job once it has ended, with the hosts of its factors.
Json factor(Call& call, const Json& request) {
  Order order(call, request);
  const auto a = order.model ? nullptr : open_input(call, request, "A", Wanted::matrix);
  const client::RowsInMemory zeros = client::no_load(a ? a->rows() : 0);
  client::Submission& submission = order.submission;
  submission.id = text(request, "id");
  submission.id_is_generated = request.at("id_is_generated");
  submission.only_factors = true;
  if (a) submission.matrix = a.get(), submission.rhs = &zeros;
  submission.keep = client::keep_for_factors(
      submission.keep, submission.id_is_generated ? client::kKeepOwn : client::kKeepNamed);
  const auto hold = [&](const std::string& input, Parting parting) {
    const auto held = call.hold_memory();  // or its caller could leave, and never end it
    take_lease(text(request, "lease"), {submission.id, input, submission.keep, parting},
               std::bind_front(&Client::connect, call.client().shared_from_this()));
  };
  if (submission.id_is_generated) hold("", Parting::erase);
  Json named = request;
  const auto observer = client::getting_ready(call.cluster(), reporter(call, request));
  const auto send = [&] { return client::submit(call.cluster(), submission, observer).value(); };
  named["input"] = send().at("input_sha256");
  Json job = wait(call, named);
  if (job.at("state") != "solved") return job;
  if (!submission.id_is_generated) hold(job.at("input_sha256"), Parting::expire);
  job = client::pin_factored(call.cluster(), job, {submission.keep, true, text(request, "lease")}, send);
  client::HeldMatrix matrix = client::HeldMatrix::of(job);
  client::get_ready(call.cluster(), matrix);
  job.update(matrix.document());
  return job;
}

// Writes x, or the product if it `multiplies`, row after row, to the `size` bytes of `x`.
Json lu_solve(Call& call, const Json& request) {
  client::HeldMatrix matrix = client::HeldMatrix::of(request.at("matrix"));
  const client::HeldAnswer answer =
      (request.value("multiplies", false) ? client::multiply_held : client::solve_held)(
          call.cluster(), matrix, *open_input(call, request, "b", Wanted::rhs),
          parse_trans(text(request, "transpose")).value());
  require(answer.x.size() == request.at("size").get<Bytes>(), "x has b's shape");
  const auto held = call.hold_memory();
  std::ranges::copy(answer.x.view(),
                    reinterpret_cast<char*>(request.at("x").at("address").get<std::uintptr_t>()));
  return {{"matrix", matrix.document()}, {"warning", answer.warning}, {"failed_job", answer.failed_job}};
}

Json hold_attached(Call& call, const Json& request) {
  take_lease(text(request, "lease"), terms_of_attached(text(request, "id"), text(request, "input")),
             std::bind_front(&Client::connect, call.client().shared_from_this()));
  return {};
}

Json free_own(Call&, const Json& request) {
  const bool erases = request.value("erases", false);
  return end_lease(text(request, "lease"), erases ? std::optional(Parting::erase_at_once) : std::nullopt);
}

Json cancel(Call& call, const Json& request) {
  return client::cancel(call.cluster(), text(request, "id")).value();
}

Json erase(Call& call, const Json& request) {
  return client::erase(call.cluster(), text(request, "id")).value();
}

Json share(Call& call, const Json& request) {
  const std::string id = text(request, "id");
  const std::string target = client::job_path(id) + "/shares/" + client::escape(text(request, "user"));
  return client::change(call.cluster(), "job", id, {request.at("shared") ? "PUT" : "DELETE", target}).value();
}

constexpr std::pair<std::string_view, Json (*)(Call&, const Json&)> kOperations[] = {
    {"submit", submit},
    {"upload", upload},
    {"begin", begin_run},
    {"describe", describe},
    {"rows_per_part", rows_per_part},
    {"new_id", new_id},
    {"caller", caller},
    {"close", close},
    {"get", get},
    {"status", status},
    {"wait", wait},
    {"result", result},
    {"cancel", cancel},
    {"delete", erase},
    {"share", share},
    {"sweep", sweep},
    {"list", list},
    {"group", group},
    {"factor", factor},
    {"lu_solve", lu_solve},
    {"hold", hold_attached},
    {"end_lease", free_own}};

}  // namespace

Json carry_out(Call& call, const Json& request) {
  const std::string wanted = text(request, "do");
  for (const auto& [name, operation] : kOperations) {
    if (name == wanted) return operation(call, request);
  }
  throw Failure(error(Code::invalid, "this libfarsolve.so cannot '{}'; build it again", wanted));
}

}  // namespace farsolve::c_library
