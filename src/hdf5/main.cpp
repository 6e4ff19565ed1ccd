// farsolve-hdf5 reads and writes HDF5 files for farsolve, and unpacks .npz and MAT-files; protocol.hpp says
// how. It is a program of its own so that a damaged file can only crash or hang this process, and so that
// workers do not load the libraries.

#include <sanitizer/asan_interface.h>
#include <sys/resource.h>
#include <sys/time.h>

#include "hdf5/archive.hpp"
#include "hdf5/catalogue.hpp"
#include "hdf5/dataset.hpp"

namespace farsolve::hdf5 {
namespace {

constexpr time_t kProcessorSecondsPerReply = 20;
constexpr time_t kProcessorSecondsPerVariable = 200;  // of a MAT-file
constexpr rlim_t kMostMemory = 1536 * kMiB;
constexpr hsize_t kMatlabUserBlock = 512;

// Processor time, so that a slow disk is not taken for an endless loop. Its signal ends the process.
void rewind_clock(time_t seconds = kProcessorSecondsPerReply) {
  const itimerval allowance{.it_interval = {}, .it_value = {seconds, 0}};
  ::setitimer(ITIMER_PROF, &allowance, nullptr);
}

void limit_this_process(rlim_t most_memory) {
  const rlimit no_core{0, 0}, memory{most_memory, most_memory};
  ::setrlimit(RLIMIT_CORE, &no_core);
  // AddressSanitizer has mapped terabytes by now, and has a limit of its own.
  if (!__has_feature(address_sanitizer)) ::setrlimit(RLIMIT_DATA, &memory);
  rewind_clock();
}

void reply(const void* bytes = nullptr, Bytes length = 0) {
  if (!send_all(kSocket, &length, sizeof length) || !send_all(kSocket, bytes, std::abs(length)))
    std::_Exit(0);
  rewind_clock();
}

void receive(void* out, Bytes size) {
  if (!receive_all(kSocket, out, size)) std::_Exit(0);
}

template <class Message>
Message receive() {
  Message message;
  receive(&message, sizeof message);
  return message;
}

Handle open_file(const std::string& path) {
  const Handle access(H5Pcreate(H5P_FILE_ACCESS));
  // Otherwise each short run of a contiguous dataset would cost 64 KiB.
  checked(H5Pset_sieve_buf_size(access, 0));
  return Handle(H5Fopen(path.c_str(), H5F_ACC_RDONLY, access));
}

// `wanted` is as only_candidate takes it, or the length of a share's rows and any order that was given, as in
// "500F".
std::string guess(hid_t file, const std::string& wanted) {
  if (wanted.find_first_of("0123456789") != 0) return only_candidate(file, wanted);
  std::optional<bool> by_columns;
  if (wanted.ends_with('F') || wanted.ends_with('C')) by_columns = wanted.ends_with('F');
  return only_rows(file, std::strtoll(wanted.c_str(), nullptr, 10), by_columns);
}

[[noreturn]] void serve_reads(const std::string& path, std::string name, const std::string& wanted) {
  const Handle file = open_file(path);
  name = name.empty() ? guess(file, wanted) : existing(file, name);
  const Dataset dataset(open_dataset(file, name), name, lies_by_columns(file, name));
  check_octaves_numbers(file, name);
  dataset.check_is_written(name);
  check_fills_its_dimensions(file, name);
  reply(&dataset.description(), sizeof(Description));
  for (std::vector<char> elements;;) {
    const auto selection = receive<Selection>();
    // The library leaves a chunk that was never written as it finds it, if the dataset has no fill value.
    elements.assign(dataset.size_of(selection), 0);
    dataset.read(selection, elements.data());
    reply(elements.data(), std::ssize(elements));
  }
}

void serve_writes(const std::string& path, const std::string& name) {
  const auto description = receive<Description>();
  const Handle creation(H5Pcreate(H5P_FILE_CREATE));
  if (description.by_columns) checked(H5Pset_userblock(creation, kMatlabUserBlock));
  const Handle file(H5Fcreate(path.c_str(), H5F_ACC_TRUNC, creation, H5P_DEFAULT));
  const Dataset dataset = Dataset::create(file, name, description);
  reply();
  std::vector<char> elements;
  for (Index rows = 0; rows < description.size[0]; reply()) {
    const auto selection = receive<Selection>();
    elements.resize(dataset.size_of(selection));
    receive(elements.data(), std::ssize(elements));
    dataset.write(selection, elements.data());
    rows += selection.count[0];
  }
  checked(H5Fflush(file, H5F_SCOPE_LOCAL));
}

void reply_in_pieces(Bytes left, const Archive::Reader& read) {
  for (std::vector<char> piece; left > 0; left -= std::ssize(piece)) {
    piece.resize(std::min(left, kUnpackedAtOnce));
    read(piece);
    reply(piece.data(), std::ssize(piece));
  }
}

void serve_member(const Archive& archive) {
  const Index count = archive.count();
  if (count > kMostMembers) refuse("holds more than {} files", kMostMembers);
  reply(&count, sizeof count);
  for (Index i = 0; i < count; ++i) {
    const Member member = archive.describe(i);
    reply(&member, sizeof member);
  }
  const auto chosen = receive<Index>();
  rewind_clock(kProcessorSecondsPerVariable);
  const Archive::Reader read = archive.open(chosen);
  const Bytes size = archive.describe(chosen).size;
  reply(&size, sizeof size);
  reply_in_pieces(size, read);
}

void serve_npz(const std::string& path, const std::string& name) {
  rewind_clock(kProcessorSecondsPerVariable);
  const auto [size, read] = pack_npz(path, name);
  reply(&size, sizeof size);
  reply_in_pieces(size, read);
}

void check_holds_only(const std::string& path, const std::string& name) {
  if (path.empty()) return;
  if (const auto other = anything_but(open_file(path), name))
    refuse("would be replaced whole, and it holds {}; write x to a file of its own", *other);
}

void serve(const std::vector<std::string>& words) {
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  if (words[0] == "unpack")
    return serve_member(
        *(words[2] == "npz" ? open_npz(words[1]) : open_mat_file(words[1], words.back() == "rhs")));
  if (words[0] == "pack") return serve_npz(words[1], words[2]);
  if (words[0] == "read") serve_reads(words[1], words[2], words.back());
  words[0] == "write" ? serve_writes(words[1], words[2]) : check_holds_only(words[1], words[2]);
  reply();
}

}  // namespace
}  // namespace farsolve::hdf5

int main(int argc, char** argv) {
  using namespace farsolve::hdf5;
  if (argc < 4) return fmt::print(stderr, "farsolve runs this program to read and write HDF5 files\n"), 2;
  limit_this_process(kMostMemory + (std::string_view(argv[1]).ends_with("pack") ? kLargestVariable : 0));
  const auto outcome = farsolve::capture([&] { serve({argv + 1, argv + argc}); });
  if (outcome) return 0;
  const std::string refusal = outcome.error().message.substr(0, kLongestRefusal);
  reply(refusal.data(), -std::ssize(refusal));
  return 2;
}
