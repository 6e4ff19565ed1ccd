#include "lab/channel.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

namespace farsolve::lab {
namespace {

constexpr timeval kTimeoutWithCallers{.tv_sec = 5};

// A socket's path holds 107 bytes, so it goes through the open folder instead of the folder's name.
class SocketName {
 public:
  explicit SocketName(const std::filesystem::path& folder) : folder_(open_file(folder, O_PATH)) {
    (folder_.path() / "keeper.sock").string().copy(name_.sun_path, sizeof name_.sun_path - 1);
  }
  const char* path() const { return name_.sun_path; }
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&name_); }

 private:
  Descriptor folder_;
  sockaddr_un name_{.sun_family = AF_UNIX};
};

Descriptor new_socket() {
  return Descriptor(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket"));
}

void send_document(const Descriptor& socket, const Json& document) {
  const std::string text = document.dump(-1, ' ', false, Json::error_handler_t::replace);
  checked(send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL), "send to the cluster's keeper");
  shutdown(socket.get(), SHUT_WR);
}

Json reply_to(const Descriptor& caller, const std::function<Json(const Json&)>& handle) {
  try {
    return {{"value", handle(Json::parse(caller.read_to_end()))}};
  } catch (const Failure& failure) {
    return {{"code", failure.error.code}, {"message", failure.error.message}};
  } catch (const std::exception& problem) {
    return {{"code", Code::failed}, {"message", problem.what()}};
  }
}

}  // namespace

Result<Json> ask_keeper(const std::filesystem::path& folder, const Json& request) {
  bool forbidden = false;
  const Result<Json> reply = capture([&] {
    const Descriptor socket = new_socket();
    const SocketName name(folder);
    const int connected = connect(socket.get(), name.address(), sizeof(sockaddr_un));
    forbidden = connected < 0 && errno == EACCES;
    checked(connected, "reach its keeper");
    send_document(socket, request);
    return Json::parse(socket.read_to_end(), nullptr, false);
  });
  if (forbidden) return error(Code::not_found, "the cluster in {} is another user's", folder.string());
  if (!reply || reply->is_discarded()) {
    return error(Code::unavailable, "no cluster is up in {} ({})", folder.string(),
                 reply ? "its keeper has just ended" : reply.error().message);
  }
  if (reply->contains("value")) return reply->at("value");
  return Error{reply->at("code"), reply->at("message")};
}

Listener::Listener(const std::filesystem::path& folder) : socket_(new_socket()) {
  const SocketName name(folder);
  unlink(name.path());
  checked(bind(socket_.get(), name.address(), sizeof(sockaddr_un)), "make the keeper's socket");
  checked(chmod(name.path(), 0600), "protect the keeper's socket");
  checked(listen(socket_.get(), SOMAXCONN), "listen");
}

void Listener::answer(const std::function<Json(const Json&)>& handle) const {
  const Descriptor caller(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (caller.get() < 0) return;
  for (int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    setsockopt(caller.get(), SOL_SOCKET, option, &kTimeoutWithCallers, sizeof kTimeoutWithCallers);
  }
  const Json reply = reply_to(caller, handle);
  std::ignore = capture([&] { send_document(caller, reply); });  // a caller that has left needs no reply
}

}  // namespace farsolve::lab
