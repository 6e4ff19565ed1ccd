#pragma once

#include <elf.h>

#include <algorithm>
#include <cstring>
#include <string_view>

#include "core/error.hpp"

namespace farsolve {

// Whether a file can be a model's program, as far as that shows without running it. Fails with Code::invalid.
inline Status check_model_program(std::string_view file) {
  const Error no_program = error(Code::invalid,
                                 "the model is not a program for 64-bit Linux. Build it with "
                                 "`cc -static model.c $(pkg-config --cflags --libs farsolve-model)`");
  Elf64_Ehdr head;
  if (file.size() < sizeof head || !file.starts_with(ELFMAG)) return no_program;
  std::memcpy(&head, file.data(), sizeof head);
  Elf64_Phdr segment;
  if (head.e_ident[EI_CLASS] != ELFCLASS64 || (head.e_type != ET_EXEC && head.e_type != ET_DYN) ||
      (head.e_machine != EM_X86_64 && head.e_machine != EM_AARCH64) || head.e_phentsize != sizeof segment ||
      head.e_phoff > file.size() || head.e_phnum > (file.size() - head.e_phoff) / sizeof segment)
    return no_program;
  for (std::size_t k = 0; k < head.e_phnum; ++k) {
    std::memcpy(&segment, &file[head.e_phoff + k * sizeof segment], sizeof segment);
    if (segment.p_type == PT_INTERP)
      return error(Code::invalid, "the model is not a static program: link it with -static");
    if (segment.p_type == PT_LOAD && segment.p_filesz > file.size() - std::min(segment.p_offset, file.size()))
      return error(Code::invalid, "the model's program is truncated: it has only {} bytes", file.size());
  }
  return {};
}

}  // namespace farsolve
