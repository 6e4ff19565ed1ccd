#include "clients/lapack/real_lapack.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <atomic>
#include <string>
#include <vector>

#include "clients/stand_in/conventions.hpp"

// See keep_lapack.cpp. Nothing refers to it, so only a linker looks for it.
asm(".globl lsamen_");

namespace farsolve::lapack {
namespace {

constexpr const char* kUsualLibraries[] = {"liblapack.so.3", "libflexiblas.so.3", "libopenblas.so.0",
                                           "liblapacke.so.3"};

// From then on, the library that is found among those loaded may be ours.
std::atomic<bool> has_guessed = false;

Dl_info library_with(const void* address) {
  Dl_info library{};
  ::dladdr(address, &library);
  return library;
}

// In that library or one that it needs. A library that has it stays loaded.
void* symbol_in(const char* library, const std::string& symbol, int how = RTLD_NOLOAD) {
  void* const handle = library && *library ? ::dlopen(library, RTLD_LAZY | how) : nullptr;
  if (!handle) return nullptr;
  void* const found = ::dlsym(handle, symbol.c_str());
  if (found && library_with(found).dli_fbase != library_with(kUsualLibraries).dli_fbase) return found;
  ::dlclose(handle);
  return nullptr;
}

std::vector<std::string> loaded_libraries() {
  std::vector<std::string> names;
  const auto note = [](dl_phdr_info* library, std::size_t, void* list) {
    static_cast<std::vector<std::string>*>(list)->push_back(library->dlpi_name);
    return 0;
  };
  ::dl_iterate_phdr(note, &names);
  return names;
}

const link_map* map_with(const void* address) {
  Dl_info library;
  link_map* map = nullptr;
  return ::dladdr1(address, &library, reinterpret_cast<void**>(&map), RTLD_DL_LINKMAP) ? map : nullptr;
}

// Those that a library's dynamic section has under this tag.
std::vector<std::string_view> names_in(const link_map* library, int tag) {
  std::vector<std::string_view> names;
  uintptr_t strings = 0;
  for (const auto* entry = library ? library->l_ld : nullptr; entry && entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == DT_STRTAB) strings = entry->d_un.d_ptr;
  }
  if (strings == 0) return names;
  if (strings < library->l_addr) strings += library->l_addr;
  for (const auto* entry = library->l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) names.push_back(reinterpret_cast<const char*>(strings + entry->d_un.d_val));
  }
  return names;
}

// Then the linker has dropped the caller's own LAPACK for ours, and this one has come with something else.
bool is_anothers(const void* routine, const void* caller) {
  const auto own_name = names_in(map_with(routine), DT_SONAME);
  bool is_linked_with_us = false;
  for (const std::string_view needed : names_in(map_with(caller), DT_NEEDED)) {
    is_linked_with_us |= needed.starts_with("libfarsolve_lapack");
    const bool is_lapack = needed.find("lapack") != needed.npos && !needed.starts_with("libfarsolve");
    if (is_lapack || own_name.empty() || needed == own_name[0]) return false;
  }
  return is_linked_with_us;
}

void* hidden_by_us(const std::string& symbol, const void* caller) {
  const char* const stated = std::getenv("FARSOLVE_LAPACK");
  if (void* const found = ::dlsym(RTLD_NEXT, symbol.c_str())) {
    if (!is_anothers(found, caller)) return found;
    if (stated && *stated) return symbol_in(stated, symbol, RTLD_LOCAL);
    return has_guessed = true, found;
  }
  // A plug-in, such as a module of Python, keeps its LAPACK to itself.
  if (void* const found = symbol_in(library_with(caller).dli_fname, symbol)) return found;
  // It may have passed a pointer to the routine on.
  for (const std::string& library : loaded_libraries()) {
    if (void* const found = symbol_in(library.c_str(), symbol)) return found;
  }
  // Some linkers drop a LAPACK of which the program uses only our routines.
  if (stated && *stated) return symbol_in(stated, symbol, RTLD_LOCAL);
  has_guessed = true;
  for (const char* const library : kUsualLibraries) {
    if (void* const found = symbol_in(library, symbol, RTLD_LOCAL)) return found;
  }
  return nullptr;
}

// ILAVER writes three, and so shows how wide they are.
Integers integers_beside(const void* routine) {
  void* const ilaver = symbol_in(library_with(routine).dli_fname, "ilaver_");
  int64_t major = -1, minor = -1, patch = -1;
  if (ilaver) RealRoutine{.address = ilaver}(&major, &minor, &patch);
  return {major < 0 ? 4 : 8};
}

}  // namespace

RealRoutine RealRoutine::find(const char* name, const void* caller) {
  const bool is_fortran = !std::string_view(name).starts_with("LAPACKE_");
  void* const address = hidden_by_us(std::string(name) + (is_fortran ? "_" : ""), caller);
  const Dl_info from = library_with(caller);
  const std::string_view routine = from.dli_sname ? from.dli_sname : "";
  const Integers integers = integers_beside(address);
  ::dlerror();  // the program may look for an error of its own
  return {name,
          caller,
          address,
          integers,
          has_guessed,
          from.dli_fname && std::strstr(from.dli_fname, "/_umath_linalg."),
          from.dli_fname && std::strstr(from.dli_fname, "/liboctave."),
          routine == "dsgesv_" || routine == "zcgesv_",
          address && from.dli_fbase == library_with(address).dli_fbase && !routine.starts_with("LAPACKE_")};
}

// A size of 64 bits is aligned, and its upper half has only its sign. One that is not so settles it.
const RealRoutine& RealRoutine::suiting(std::initializer_list<const void*> sizes) const {
  static std::atomic<bool> are_narrow = false;
  const auto is_narrow = [](const void* size) {
    return reinterpret_cast<uintptr_t>(size) % 8 != 0 || Integers{8}.read(size) != Integers{4}.read(size);
  };
  if (!is_a_guess || !address) return *this;
  if (!are_narrow && std::ranges::any_of(sizes, is_narrow)) are_narrow = true;
  if (are_narrow && integers.bytes == 4) return *this;
  stand_in::end_program(
      name,
      "the program has no LAPACK of its own, so nothing shows how wide its integers are; link it "
      "again with -Wl,--no-as-needed and LAPACK after farsolve's library, or name that in FARSOLVE_LAPACK");
}

void RealRoutine::raise_error(int64_t number) const {
  if (void* const xerbla = symbol_in(library_with(caller).dli_fname, "xerbla_"))
    RealRoutine{.address = xerbla}(name, &number, std::strlen(name));
}

void RealRoutine::report_missing() const {
  stand_in::end_program(name,
                        "LAPACK's own routine is needed; link LAPACK as a shared library, or name that in "
                        "FARSOLVE_LAPACK");
}

}  // namespace farsolve::lapack
