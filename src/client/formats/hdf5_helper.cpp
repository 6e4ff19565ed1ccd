#include "client/formats/hdf5_helper.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <filesystem>

#include "core/error.hpp"

namespace farsolve::client {
namespace {

std::filesystem::path folder_of_programs() {
#ifdef FARSOLVE_C_LIBRARY
  if (Dl_info library; ::dladdr(reinterpret_cast<void*>(&folder_of_programs), &library))
    return std::filesystem::weakly_canonical(library.dli_fname).parent_path().parent_path() / "bin";
#endif
  return std::filesystem::read_symlink("/proc/self/exe").parent_path();
}

}  // namespace

Hdf5Helper::Hdf5Helper(std::string file, std::vector<std::string> arguments, int descriptor)
    : file_(std::move(file)) {
  const auto program = folder_of_programs() / "farsolve-hdf5";
  arguments.insert(arguments.begin(), program);
  std::vector<char*> words;
  for (std::string& argument : arguments) words.push_back(argument.data());
  words.push_back(nullptr);

  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    throw Failure(error(Code::invalid, "cannot open {}: {}", file_, std::strerror(errno)));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], hdf5::kSocket);
  if (descriptor >= 0) posix_spawn_file_actions_adddup2(&actions, descriptor, 3);
  // Standard output may be a JSON document.
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&actions, stream, "/dev/null", O_WRONLY, 0);
  // Ctrl-C reaches the helper too, whose death would look like a crash. It ends when its socket closes.
  sigset_t blocked;
  ::pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  ::sigaddset(&blocked, SIGINT);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &blocked);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const int problem = ::posix_spawn(&process_, program.c_str(), &actions, &attributes, words.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  socket_ = ends[0];
  if (problem == 0) return;
  ::close(socket_);
  throw Failure(error(Code::invalid, "{} needs the program {}, which comes with farsolve: {}", file_,
                      program.string(), std::strerror(problem)));
}

Hdf5Helper::~Hdf5Helper() {
  ::close(socket_);
  ::kill(process_, SIGKILL);
  ::waitpid(process_, nullptr, 0);
}

void Hdf5Helper::send(const void* bytes, Bytes size) {
  if (!hdf5::send_all(socket_, bytes, size)) fail();
}

void Hdf5Helper::receive(void* out, Bytes size) {
  Bytes length = 0;
  if (!hdf5::receive_all(socket_, &length, sizeof length)) fail();
  if (length == size && hdf5::receive_all(socket_, out, size)) return;
  if (length >= 0 || length < -hdf5::kLongestRefusal) fail();
  std::string refusal(-length, ' ');
  if (!hdf5::receive_all(socket_, refusal.data(), -length)) fail();
  std::ranges::replace_if(
      refusal, [](unsigned char c) { return c < ' '; }, '?');  // it quotes the file
  throw Failure(error(Code::invalid, "{} {}", file_, refusal));
}

void Hdf5Helper::fail() const {
  throw Failure(
      error(Code::invalid, "the HDF5 library crashed or hung on {}, which is probably damaged", file_));
}

}  // namespace farsolve::client
