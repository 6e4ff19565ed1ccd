#include "clients/c/calls/operations.hpp"

#include <cstring>

#include "client/jobs.hpp"
#include "client/upload/upload.hpp"
#include "clients/c/calls/inputs.hpp"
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

// Without A or matrix_of, it commits the rows that were uploaded.
Json submit(Call& call, const Json& given) {
  Json request = given;
  const auto b = open_input(call, request, "b", Wanted::rhs);
  if (request.contains("A")) request["A"].emplace("shape", Json{b->rows(), b->rows()});
  const auto a = request.contains("A") ? open_input(call, request, "A", Wanted::matrix) : nullptr;
  const auto scales = request.contains("scales") ? open_input(call, request, "scales", Wanted::rhs) : nullptr;
  const auto indices = [&](const char* name) {
    return request.contains(name) ? client::read_indices(*open_input(call, request, name, Wanted::rhs), name)
                                  : std::vector<Index>();
  };
  const auto entries = [&](const char* name, Index columns) {
    return request.contains(name) ? open_input(call, request, name, Wanted::matrix, columns) : nullptr;
  };
  const PatchIndices named{indices("I"), indices("J")};
  const auto r = entries("R", b->rows()), c = entries("C", std::ssize(named.cols));
  const client::Patch patch(named, r.get(), c.get());
  client::Submission submission{.id = text(request, "id")};
  submission.id_is_generated = request.at("id_is_generated");
  submission.matrix = a.get();
  submission.matrix_of = text(request, "matrix_of");
  if (r || c) submission.patch = &patch;
  submission.run = text(request, "run");
  submission.rhs = b.get();
  submission.method = text(request, "method");
  submission.fp64_only = text(request, "precision") == "fp64";
  submission.panel_width = request.at("panel_width");
  submission.transpose = request.at("transpose");
  submission.conjugate = request.at("conjugate");
  submission.scales = scales.get();
  if (const Json& stated = request.at("entry_error"); !stated.is_null())
    submission.entry_error = stated.get<double>();
  submission.keep = text(request, "keep");
  if (!submission.keep.empty()) parse_keep(submission.keep).value();
  submission.label = text(request, "label");
  submission.only_needs_result = request.at("only_needs_result");
  return client::submit(call.cluster(), submission, reporter(call, request)).value();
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
  client::upload_rows(call.cluster(), share, reporter(call, request)).value();
  return {};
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
    {"submit", submit}, {"upload", upload}, {"describe", describe}, {"rows_per_part", rows_per_part},
    {"new_id", new_id}, {"caller", caller}, {"close", close},       {"get", get},
    {"status", status}, {"wait", wait},     {"result", result},     {"cancel", cancel},
    {"delete", erase},  {"share", share}};

}  // namespace

Json carry_out(Call& call, const Json& request) {
  const std::string wanted = text(request, "do");
  for (const auto& [name, operation] : kOperations) {
    if (name == wanted) return operation(call, request);
  }
  throw Failure(error(Code::invalid, "this libfarsolve.so cannot '{}'; build it again", wanted));
}

}  // namespace farsolve::c_library
