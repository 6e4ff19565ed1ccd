#include "node/api/documents/web_files.hpp"

namespace farsolve::node {
namespace {

// The page loads and calls only this worker, runs no inline code, cannot be framed, and may never turn text
// into markup: with no policy of trusted types, the browser refuses innerHTML and its like.
constexpr char kHeaders[] =
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "Cache-Control: no-cache\r\n";

const char* content_type(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".md")) return "text/plain; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : "text/html; charset=utf-8";
}

}  // namespace

HttpReply web_file(const std::string& name) {
  const auto file = kWebFiles.find(name);
  if (file == kWebFiles.end()) throw Failure(error(Code::not_found, "the dashboard has no such file"));
  return {.content_type = content_type(name), .body = Buffer::copy_of(file->second), .headers = kHeaders};
}

}  // namespace farsolve::node
