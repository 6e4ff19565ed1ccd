#pragma once

#include <string>

#include "client/http/json.hpp"

namespace farsolve::cli {

// A few lines on where the time of a job that has ended went, the largest share first.
std::string time_report(const client::Json& job);

}  // namespace farsolve::cli
