#pragma once

#include <link.h>

#include <string_view>
#include <vector>

namespace farsolve::stand_in {

// What the linker has left in the dynamic section of a program or library that is loaded.
class Linkage {
 public:
  // Of the one that has this address. If none has, it is empty.
  explicit Linkage(const void* address);
  explicit Linkage(const dl_phdr_info& loaded);

  // Under a tag such as DT_NEEDED.
  std::vector<std::string_view> names(int tag) const;
  // Whether the name of any symbol that it has or needs includes this.
  bool mentions(std::string_view symbol) const { return strings().find(symbol) != std::string_view::npos; }
  // And not by gold, lld or mold, which list the symbols' table before that of their names.
  bool is_by_gnu_ld() const { return find(DT_STRTAB) < find(DT_SYMTAB); }
  bool operator==(const Linkage&) const = default;

 private:
  using Entry = ElfW(Dyn);

  const Entry* find(int tag) const;
  std::string_view strings() const;

  uintptr_t base_ = 0;
  const Entry* entries_ = nullptr;
};

// Whether the program may call a routine that uses factors: it or one of its libraries names one, or it looks
// routines up, as an interpreter does.
bool program_may_use_factors();

}  // namespace farsolve::stand_in
