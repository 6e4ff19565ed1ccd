// Preloaded into a worker, flips a bit in what it receives on port $FLIP_PORT, after TCP has checked it:
// once in $FLIP_EVERY_BYTES on average, for as long as the file $FLIP_WHILE exists.
#include <dlfcn.h>
#include <netinet/in.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <random>

namespace {

long setting(const char* name) { return std::atol(std::getenv(name)); }

bool is_struck(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  return getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size) == 0 &&
         ntohs(address.sin_port) == setting("FLIP_PORT") && access(std::getenv("FLIP_WHILE"), F_OK) == 0;
}

}  // namespace

extern "C" ssize_t recv(int socket, void* buffer, size_t size, int flags) {
  static const auto real = reinterpret_cast<decltype(&recv)>(dlsym(RTLD_NEXT, "recv"));
  const ssize_t received = real(socket, buffer, size, flags);
  if (received <= 0 || !is_struck(socket)) return received;

  thread_local std::mt19937_64 random(setting("FLIP_PORT"));
  if (const ssize_t place = random() % setting("FLIP_EVERY_BYTES"); place < received) {
    static_cast<unsigned char*>(buffer)[place] ^= 1 << random() % 8;
    std::fputs("flipped a received bit\n", stderr);
  }
  return received;
}
