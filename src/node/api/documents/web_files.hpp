#pragma once

#include <map>
#include <string_view>

#include "node/http/server.hpp"

namespace farsolve::node {

// The files of web/, by name. cmake/embed.cmake defines it.
extern const std::map<std::string_view, std::string_view> kWebFiles;

// One of the dashboard's files, with the headers that confine it in a browser. Throws Failure.
HttpReply web_file(const std::string& name);

}  // namespace farsolve::node
