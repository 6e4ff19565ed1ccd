#pragma once

#include <charconv>
#include <string>

#include "node/api/documents/documents.hpp"
#include "node/http/server.hpp"

// Reading what a client has sent. What is malformed is thrown as Failure or as Json::exception.
namespace farsolve::node {

inline constexpr Bytes kMaxDocumentBytes = 16 * kMiB;

HttpReply reply_with(const Json& document = Json::object());

std::string parameter(const HttpRequest& request, const std::string& name, const std::string& otherwise = {});
Shape shape_in_query(const HttpRequest& request, const std::string& dtype);
// What an estimate needs of a model, as `farsolve model check` finds it.
std::optional<pb::ComputedMatrix> model_in_query(const HttpRequest& request);
void limit_body(const HttpRequest& request, Bytes most);

// A JSON object, at a cost in proportion to its length whatever it holds. It may run on any thread.
Json parse_document(std::string_view text);
// The memory that it then takes, with one copy of its contents in another form.
Bytes most_parsed_size(std::string_view text);
Digest parse_digest(const std::string& hex);
bool is_fp64_only(const std::string& precision);
std::optional<double> parse_rounding(const Json& document, const char* key);
std::optional<pb::ComputedMatrix> parse_model(const Json& document);
// Without a b, only the model's program knows the shape, and there is nothing for a run to hold.
bool computes_rhs(const Json& document);
Shape parse_shape(const Json& document);
pb::Share parse_share(const Json& document);
Digest parse_sum(std::string_view name, const std::string& hex);
Submission parse_submission(const std::string& job_id, const Json& document);

template <class Number>
Number parse_number(std::string_view name, std::string_view text) {
  Number number{};
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), number);
  if (problem == std::errc() && end == text.end() && number >= 0) return number;
  throw Failure(error(Code::invalid, "{} must be a number that is not negative", name));
}

}  // namespace farsolve::node
