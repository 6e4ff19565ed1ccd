#pragma once

#include <string>

#include "client/http/reply.hpp"

// The API's documents, for people.
namespace farsolve::cli {

std::string format_duration(double seconds);
std::string format_bytes(double bytes);
// One labelled line of a report, or nothing if there is no value.
std::string line(std::string_view label, const std::string& value);
// Zero for null.
double number_in(const client::Json& document, const char* key);

std::string attempt_summary(const client::Json& attempt, bool with_detail);
std::string job_report(const client::Json& job);
// Of a solve in this process.
std::string here_report(const client::Json& outcome);
std::string job_log_report(const client::Json& story);
std::string job_list_report(const client::Json& jobs);
std::string cluster_report(const client::Json& cluster);

}  // namespace farsolve::cli
