// HDF5 and MATLAB files. The library reads them in a process of its own, which may crash; the client must
// not. The input's first line is what follows the colon in the file's name.
#include "client/formats/array_files.hpp"
#include "tests/fuzz/support/arrays.hpp"
#include "tests/fuzz/support/input.hpp"

namespace farsolve::fuzz {

void try_input(std::string_view input) {
  const auto [items, contents] = first_line_and_rest(input);
  const std::string name =
      fmt::format("{}{}{}", file_with(contents).string(), items.empty() ? "" : ":", items);
  read_some_rows(client::open_array(name, client::Wanted::matrix));
}

}  // namespace farsolve::fuzz
