// A linker drops a LAPACK of which the program calls only the stand-in's routines, and then nothing shows how
// wide the program's integers are. So the stand-in asks for LSAMEN, which every LAPACK has, and the linker
// keeps the first library with that. This one comes after all that the program names, so that a program
// without any still links.

#include <strings.h>

#include <cstddef>
#include <cstdint>

// Whether two texts begin with the same n letters, in either case. It suits integers of both widths.
extern "C" int64_t lsamen_(const int32_t* n, const char* one, const char* other, std::size_t length,
                           std::size_t other_length) {
  return int32_t(length) >= *n && int32_t(other_length) >= *n &&
         (*n <= 0 || ::strncasecmp(one, other, *n) == 0);
}
