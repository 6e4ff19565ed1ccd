#include "node/api/documents/requests.hpp"

#include <algorithm>

#include "core/api/accuracy.hpp"
#include "core/api/keep.hpp"
#include "core/api/method.hpp"
#include "core/api/model.hpp"
#include "core/api/run.hpp"
#include "core/api/share.hpp"

namespace farsolve::node {
namespace {

constexpr int kMaxDocumentDepth = 8;
constexpr Index kMaxDocumentValues = kMaxDocumentBytes / 64;  // digests
constexpr Index kMaxDocumentKeysAndBrackets = 256;            // which take quadratic time
constexpr Index kMaxTokenLength = 4 * kKiB;
constexpr Bytes kBytesPerValue = 96;  // its place in a list that doubles, and an empty string

// The largest commit has a quoted digest and a comma for each part of A, and fewer than this for all the
// rest.
constexpr Index kDigestsBesideParts = 8192, kQuotedDigestSize = 67;
static_assert((kMostParts + kDigestsBesideParts) * kQuotedDigestSize <= kMaxDocumentBytes);
static_assert(kMostParts + std::max(kDigestsBesideParts, kMostPiecesInShare) < kMaxDocumentValues);

// The parser keeps all since the latest string or number began, and an error copies that many times over.
void limit_tokens(std::string_view json) {
  bool quoted = false, escaped = false, after_digit = false;
  for (Index length = 0; const unsigned char c : json) {
    const bool digit = std::isdigit(c);
    if (!quoted && (c == '"' || c == '{' || c == '[' || (digit && !after_digit))) length = 0;
    if (++length > kMaxTokenLength) throw Failure(error(Code::invalid, "the body has too long an entry"));
    if (c == '"' && !escaped) quoted = !quoted;
    escaped = c == '\\' && !escaped, after_digit = digit;
  }
}

Index integer_in(const Json& document, const char* key, std::optional<Index> otherwise = {}) {
  if (!document.contains(key) && otherwise) return *otherwise;
  if (document.contains(key) && document[key].is_number_integer()) return document[key];
  throw Failure(error(Code::invalid, "{} must be an integer", key));
}

std::vector<Index> integers_in(const Json& document, const char* key) {
  if (!document.contains(key)) return {};
  const Json& list = document[key];
  if (list.is_array() && std::all_of(list.begin(), list.end(), std::mem_fn(&Json::is_number_integer)))
    return list;
  throw Failure(error(Code::invalid, "{} must be a list of integers", key));
}

std::vector<Digest> parse_digests(const Json& list) {
  std::vector<Digest> digests;
  for (const std::string& hex : list.get<std::vector<std::string>>()) digests.push_back(parse_digest(hex));
  return digests;
}

}  // namespace

HttpReply reply_with(const Json& document) {
  return {200, "application/json",
          Buffer::copy_of(document.dump(-1, ' ', false, Json::error_handler_t::replace))};
}

std::string parameter(const HttpRequest& request, const std::string& name, const std::string& otherwise) {
  return request.query.contains(name) ? request.query.at(name) : otherwise;
}

Shape shape_in_query(const HttpRequest& request, const std::string& dtype) {
  return {.n = parse_number<Index>("n", parameter(request, "n")),
          .rhs_count = parse_number<Index>("rhs_count", parameter(request, "rhs_count", "1")),
          .dtype = parse_dtype(dtype).value(),
          .has_scales = parameter(request, "scales") == "1",
          .patch_rows = parse_number<Index>("patch_rows", parameter(request, "patch_rows", "0")),
          .patch_cols = parse_number<Index>("patch_cols", parameter(request, "patch_cols", "0"))};
}

std::optional<pb::ComputedMatrix> model_in_query(const HttpRequest& request) {
  if (!request.query.contains("ns_per_entry")) return {};
  const auto size = [&](const char* name) {
    return std::clamp<Bytes>(parse_number<Bytes>(name, parameter(request, name, "1")), 1, 1024 * kGiB);
  };
  pb::ComputedMatrix model;
  model.set_ns_per_entry(parse_number<double>("ns_per_entry", parameter(request, "ns_per_entry")));
  model.set_has_points(parameter(request, "has_points") != "false");
  model.set_process_bytes(size("memory_bytes"));
  model.mutable_file()->set_size(size("model_bytes"));
  return model;
}

void limit_body(const HttpRequest& request, Bytes most) {
  if (request.content_length <= most) return;
  throw Failure(error(Code::invalid, "the body has {} bytes, and may have {}", request.content_length, most));
}

Json parse_document(std::string_view text) {
  limit_tokens(text);
  Index values = 0, others = 0;
  Json document = Json::parse(text, [&](int depth, Json::parse_event_t event, Json&) {
    ++(event == Json::parse_event_t::value ? values : others);
    if (values > kMaxDocumentValues || others > kMaxDocumentKeysAndBrackets)
      throw Failure(error(Code::invalid, "the body has too many entries"));
    if (depth > kMaxDocumentDepth) throw Failure(error(Code::invalid, "the body is nested too deeply"));
    return true;
  });
  if (!document.is_object()) throw Failure(error(Code::invalid, "the body must be a JSON object"));
  return document;
}

Bytes most_parsed_size(std::string_view text) {
  const Index values = std::min<Index>(std::ranges::count(text, ','), kMaxDocumentValues);
  return 2 * std::ssize(text) + kBytesPerValue * (values + kMaxDocumentKeysAndBrackets);
}

Digest parse_digest(const std::string& hex) {
  const auto digest = from_hex(hex);
  if (digest && digest->size() == 32) return digest.value();
  throw Failure(error(Code::invalid, "a SHA-256 is 64 hexadecimal digits"));
}

bool is_fp64_only(const std::string& precision) {
  if (precision == "auto" || precision == "fp64") return precision == "fp64";
  throw Failure(error(Code::invalid, "precision is auto or fp64"));
}

std::optional<double> parse_rounding(const Json& document, const char* key) {
  if (!document.contains(key)) return std::nullopt;
  const double rounding = document[key].get<double>();
  check_entry_error(rounding).value();
  return rounding;
}

std::optional<pb::ComputedMatrix> parse_model(const Json& document) {
  if (!document.contains("model")) return std::nullopt;
  const Json& given = document["model"];
  const Bytes program = integer_in(given, "program_bytes"), data = integer_in(given, "data_bytes", 0);
  if (program < 1 || data < 0 || data > kMaxModelBytes - program) {
    throw Failure(error(Code::invalid, "a model has a program, and at most {} MiB together with its data",
                        kMaxModelBytes / kMiB));
  }
  pb::ComputedMatrix model;
  model.set_program_size(program);
  model.set_parameter(given.value("parameter", 0.0));
  model.mutable_file()->set_size(program + data);
  for (const Digest& digest : parse_digests(given.at("parts"))) model.mutable_file()->add_digests(digest);
  if (const Index parts = ceil_div(program + data, kModelPartBytes); model.file().digests_size() != parts)
    throw Failure(error(Code::invalid, "the model's parts must have {} digests", parts));
  if (document.value("matrix_of", "") != "")
    throw Failure(error(Code::invalid, "give model or matrix_of, not both"));
  return model;
}

bool computes_rhs(const Json& document) { return document.contains("model") && !document.contains("n"); }

Shape parse_shape(const Json& document) {
  if (computes_rhs(document)) return {.n = 1, .has_scales = document.value("scales", false)};
  const std::string dtype = document.value("dtype", name_of(pb::FLOAT64));
  return {integer_in(document, "n"),
          integer_in(document, "rhs_count", 1),
          parse_dtype(dtype).value(),
          parse_dtype(document.value("matrix_dtype", dtype)).value(),
          document.value("scales", false),
          0,
          integer_in(document, "patch_rows", 0),
          integer_in(document, "patch_cols", 0)};
}

pb::Share parse_share(const Json& document) {
  pb::Share share;
  for (const Index part : document.value("parts", std::vector<Index>())) share.add_parts(part);
  if (!share.parts().empty()) share.set_digest(parse_digest(document.at("sha256")));
  for (const std::string& hex : document.value("piece_headers", std::vector<std::string>()))
    share.mutable_piece_headers()->append(from_hex(hex).value());
  return share;
}

Digest parse_sum(std::string_view name, const std::string& hex) {
  const auto sum = capture([&] { return parse_digest(hex); });
  return sum ? sum.value()
             : throw Failure(
                   error(Code::invalid, "{} must be a sum of entries, in 64 hexadecimal digits", name));
}

Submission parse_submission(const std::string& job_id, const Json& document) {
  Submission submission{.job_id = job_id,
                        .shape = parse_shape(document),
                        .rhs_is_vector = document.value("rhs_is_vector", false),
                        .matrix_of = document.value("matrix_of", ""),
                        .model = parse_model(document),
                        .computes_rhs = computes_rhs(document)};
  if (!submission.computes_rhs) submission.rhs_parts = parse_digests(document.at("rhs_parts"));
  if (document.contains("matrix_parts")) submission.matrix_parts = parse_digests(document["matrix_parts"]);
  submission.patch = {integers_in(document, "rows"), integers_in(document, "cols")};
  if (submission.shape.has_patch()) submission.patch_parts = parse_digests(document.at("patch_parts"));
  if (!submission.computes_rhs) submission.run = document.value("run", "");
  submission.assembled = submission.matrix_parts && document.value("assembled", false);
  if (document.contains("fingerprint") && submission.matrix_of.empty())
    submission.fingerprint = parse_digest(document["fingerprint"]);
  if (document.contains("cut_sha256")) {
    pb::Coding& coding = submission.coding.emplace();
    coding.set_cut_sha256(parse_digest(document["cut_sha256"]));
    coding.set_sum(parse_sum("matrix_sum", document.value("matrix_sum", "")));
    coding.set_sent_bytes(integer_in(document, "sent_bytes", 0));
    if (coding.sent_bytes() < 0) throw Failure(error(Code::invalid, "sent_bytes cannot be negative"));
  }
  submission.user = document.value("user", "");
  submission.rereadable = document.value("rereadable", false);
  if (document.contains("label")) submission.label = document.value("label", "");
  if (document.contains("group")) submission.group = document.value("group", "");
  submission.origin = document.value("origin", "");
  if (document.contains("keep"))
    submission.options.set_keep_s(parse_keep(document.value("keep", "")).value());
  submission.options.set_transpose(document.value("transpose", false));
  submission.options.set_conjugate(document.value("conjugate", false));
  submission.options.set_wants_sign(document.value("determinant_sign", false));
  submission.matrix_rounding = parse_rounding(document, "matrix_rounding");
  if (document.contains("entry_error"))
    submission.options.set_entry_error(document["entry_error"].get<double>());
  submission.options.set_rhs_rounding(parse_rounding(document, "rhs_rounding").value_or(0));
  submission.options.set_fp64_only(is_fp64_only(document.value("precision", "auto")));
  if (const auto method =
          parse_method(document.value("method", "auto"), submission.options.fp64_only()).value())
    submission.options.set_method(*method);
  submission.options.set_panel_width(std::min(kMaxOrder, integer_in(document, "panel_width", 0)));
  return submission;
}

}  // namespace farsolve::node
