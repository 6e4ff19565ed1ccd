#include "clients/stand_in/linkage.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <span>

namespace farsolve::stand_in {

Linkage::Linkage(const void* address) {
  Dl_info library;
  link_map* map = nullptr;
  if (::dladdr1(address, &library, reinterpret_cast<void**>(&map), RTLD_DL_LINKMAP))
    base_ = map->l_addr, entries_ = map->l_ld;
}

Linkage::Linkage(const dl_phdr_info& loaded) : base_(loaded.dlpi_addr) {
  for (const auto& segment : std::span(loaded.dlpi_phdr, loaded.dlpi_phnum)) {
    if (segment.p_type == PT_DYNAMIC) entries_ = reinterpret_cast<const Entry*>(base_ + segment.p_vaddr);
  }
}

const Linkage::Entry* Linkage::find(int tag) const {
  for (const Entry* entry = entries_; entry && entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) return entry;
  }
  return nullptr;
}

std::string_view Linkage::strings() const {
  const Entry *const table = find(DT_STRTAB), *const size = find(DT_STRSZ);
  if (!table || !size) return {};
  // The loader does not relocate a section that is read-only.
  const uintptr_t address = table->d_un.d_ptr + (table->d_un.d_ptr < base_ ? base_ : 0);
  return {reinterpret_cast<const char*>(address), size->d_un.d_val};
}

std::vector<std::string_view> Linkage::names(int tag) const {
  std::vector<std::string_view> names;
  for (const Entry* entry = entries_; entry && entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag == tag) names.push_back(strings().data() + entry->d_un.d_val);
  }
  return names;
}

bool program_may_use_factors() {
  static constexpr std::string_view kRoutines[] = {"getrs", "getri", "gecon", "gerfs", "gesvx"};
  // These have such routines, and call them only if they are asked to.
  static constexpr std::string_view kSuppliers[] = {"libfarsolve", "liblapack",    "libscalapack",
                                                    "libopenblas", "libflexiblas", "libblas.",
                                                    "libblas64.",  "libmkl"};
  const auto may_use = [](dl_phdr_info* loaded, std::size_t, void*) -> int {
    const std::string_view path = loaded->dlpi_name, file = path.substr(path.rfind('/') + 1);
    if (std::ranges::any_of(kSuppliers, [&](auto name) { return file.starts_with(name); })) return false;
    const Linkage linked(*loaded);
    return (path.empty() && linked.mentions("dlsym")) ||
           std::ranges::any_of(kRoutines, [&](auto name) { return linked.mentions(name); });
  };
  return ::dl_iterate_phdr(may_use, nullptr) != 0;
}

}  // namespace farsolve::stand_in
