#include "clients/lapack/real_lapack.hpp"

#include <dlfcn.h>
#include <link.h>

#include <algorithm>
#include <atomic>
#include <string>
#include <vector>

#include "clients/lapack/python.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/linkage.hpp"

// See keep_lapack.cpp. Nothing refers to it, so only a linker looks for it.
asm(".globl lsamen_");

namespace farsolve::lapack {
namespace {

using stand_in::Linkage;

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

// ILAVER writes three, and so shows how wide they are.
Integers integers_beside(const void* routine) {
  void* const ilaver = symbol_in(library_with(routine).dli_fname, "ilaver_");
  int64_t major = -1, minor = -1, patch = -1;
  if (ilaver) RealRoutine{.address = ilaver}(&major, &minor, &patch);
  return {major < 0 ? 4 : 8};
}

bool names_a_lapack(const Linkage& linked) {
  return std::ranges::any_of(linked.names(DT_NEEDED), [](std::string_view needed) {
    return needed.find("lapack") != needed.npos && !needed.starts_with("libfarsolve");
  });
}

bool is_linked_with_us(const Linkage& linked) {
  return std::ranges::any_of(linked.names(DT_NEEDED), [](std::string_view needed) {
    return needed.starts_with("libfarsolve_lapack");
  });
}

// Of the programs and libraries that were linked with us and name no LAPACK, whoever is calling.
struct Relinked {
  std::vector<std::string_view> found_in;  // the name of the library that has the routine, if it has one
  bool exist = false, all_name_it = true, all_by_gnu_ld = true;

  explicit Relinked(const void* routine) : found_in(Linkage(routine).names(DT_SONAME)) {
    const auto look = [](dl_phdr_info* loaded, std::size_t, void* self) {
      return static_cast<Relinked*>(self)->note(Linkage(*loaded)), 0;
    };
    ::dl_iterate_phdr(look, this);
  }

  bool is_named_by(const Linkage& linked) const {
    return found_in.empty() || std::ranges::count(linked.names(DT_NEEDED), found_in[0]) > 0;
  }

  void note(const Linkage& linked) {
    if (!is_linked_with_us(linked) || names_a_lapack(linked)) return;
    exist = true, all_by_gnu_ld &= linked.is_by_gnu_ld(), all_name_it &= is_named_by(linked);
  }
};

// Whether the linker may have dropped the program's own LAPACK for ours, so that this one says nothing about
// its integers. A library such as OpenBLAS may be named for its BLAS alone, and a narrow BLAS happens to
// serve wide integers too. GNU ld keeps a LAPACK for our sake, unless another library brings it.
bool may_be_anothers(const void* routine, const std::string& symbol, const void* caller) {
  const Relinked relinked(routine);
  if (!relinked.exist) return false;
  const auto width = integers_beside(routine).bytes;
  const auto has_another_width = [&](const std::string& library) {
    const void* const other = symbol_in(library.c_str(), symbol);
    return other && integers_beside(other).bytes != width;
  };
  const Dl_info from = library_with(caller);
  const void* const its_own = symbol_in(from.dli_fname, symbol);
  const bool is_a_lapack = its_own && library_with(its_own).dli_fbase == from.dli_fbase;
  const Linkage calling(caller);
  if (is_a_lapack || (its_own && names_a_lapack(calling))) return has_another_width(from.dli_fname);
  const bool is_chosen = names_a_lapack(calling) ||
                         (!is_linked_with_us(calling) && relinked.is_named_by(calling)) ||
                         (relinked.all_name_it && (relinked.all_by_gnu_ld || width == 8));
  return !is_chosen || std::ranges::any_of(loaded_libraries(), has_another_width);
}

void* hidden_by_us(const std::string& symbol, const void* caller) {
  const char* const stated = std::getenv("FARSOLVE_LAPACK");
  if (void* const found = ::dlsym(RTLD_NEXT, symbol.c_str())) {
    if (symbol.starts_with("LAPACKE_") || !may_be_anothers(found, symbol, caller)) return found;
    if (!stated || !*stated) return has_guessed = true, found;
    void* const wanted = symbol_in(stated, symbol, RTLD_LOCAL);
    // Its inner calls would go to the one that is loaded.
    if (wanted && integers_beside(wanted).bytes != integers_beside(found).bytes) {
      stand_in::end_program("FARSOLVE_LAPACK",
                            "the program has loaded a LAPACK with integers of another width; link it again "
                            "with -Wl,--no-as-needed and its own LAPACK right after farsolve's library");
    }
    return wanted;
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

}  // namespace

RealRoutine RealRoutine::find(const char* name, const void* caller) {
  const bool is_fortran = !std::string_view(name).starts_with("LAPACKE_");
  void* const address = hidden_by_us(std::string(name) + (is_fortran ? "_" : ""), caller);
  const Dl_info from = library_with(caller);
  const std::string_view routine = from.dli_sname ? from.dli_sname : "",
                         file = from.dli_fname ? from.dli_fname : "";
  const Integers integers = integers_beside(address);
  ::dlerror();  // the program may look for an error of its own
  return {name,
          caller,
          address,
          integers,
          has_guessed,
          file.find("/_umath_linalg.") != file.npos,
          file.find("/liboctave.") != file.npos,
          file.find("/scipy/") != file.npos && file.find("/_flapack") == file.npos,
          routine == "dsgesv_" || routine == "zcgesv_",
          address && from.dli_fbase == library_with(address).dli_fbase && !routine.starts_with("LAPACKE_")};
}

// An integer of 64 bits is aligned, and a size's upper half has only its sign. One that is not so settles it.
const RealRoutine& RealRoutine::suiting(std::initializer_list<const void*> sizes,
                                        std::initializer_list<const void*> others) const {
  static std::atomic<bool> are_narrow = false;
  const auto is_unaligned = [](const void* number) { return reinterpret_cast<uintptr_t>(number) % 8 != 0; };
  const auto is_narrow = [&](const void* size) {
    return is_unaligned(size) || Integers{8}.read(size) != Integers{4}.read(size);
  };
  if (!is_a_guess || !address) return *this;
  if (!are_narrow && (std::ranges::any_of(others, is_unaligned) || std::ranges::any_of(sizes, is_narrow)))
    are_narrow = true;
  if (are_narrow && integers.bytes == 4) return *this;
  stand_in::end_program(
      name,
      "the linker may have dropped the program's LAPACK, and nothing shows how wide its integers are; link "
      "it "
      "again with -Wl,--no-as-needed and LAPACK after farsolve's library, or name that in FARSOLVE_LAPACK");
}

void RealRoutine::raise_error(int64_t number) const {
  if (void* const xerbla = symbol_in(library_with(caller).dli_fname, "xerbla_"))
    RealRoutine{.address = xerbla}(name, &number, std::strlen(name));
}

void RealRoutine::raise_in_python(int64_t info) const {
  const std::string sentence = std::string("farsolve: ") + name +
                               " has failed with INFO = " + std::to_string(info) +
                               "; standard error says why";
  python::raise(sentence.c_str());
}

bool RealRoutine::caller_reads_factors() const {
  if (!is_for_scipy) return is_for_numpy;
  const std::string function = python::running_function();
  return function == "det" || function == "lu";
}

void RealRoutine::report_missing() const {
  stand_in::end_program(name,
                        "LAPACK's own routine is needed; link LAPACK as a shared library, or name that in "
                        "FARSOLVE_LAPACK");
}

}  // namespace farsolve::lapack
