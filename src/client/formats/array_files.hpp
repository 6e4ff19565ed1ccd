#pragma once

#include <memory>
#include <vector>

#include "client/formats/array_name.hpp"
#include "client/formats/scratch.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

// Vectors and matrices in files of any format that docs/files.md lists, named as on the command line.
namespace farsolve::client {

// The file's first bytes tell its format. A raw matrix that states no shape has `columns`, or else is square.
// The rows are SteadyRows.
Result<std::unique_ptr<RowSource>> open_array(const std::string& name, Wanted wanted, Index columns = 0);
// The same for bytes that may be in memory, if they are not HDF5.
Result<std::unique_ptr<RowSource>> open_array(std::shared_ptr<const ByteSource> file, ArrayName name,
                                              Wanted role, Index columns = 0);

// Gives the file a free name that ends in .old, and returns that.
std::string set_aside(const std::string& file);
bool name_one_file(const std::string& one, const std::string& other);

// See NpyHeader. Files of other formats have none.
std::string note_in(const std::string& name);
inline constexpr char kSweepNote[] = "farsolve sweep ";  // a key follows

// Fails if the file is of a kind that can hold many things, whatever its name.
void check_holds_one_thing(const InputFile& file);

// Takes numbers row after row, from any number of threads. The file appears on publish(). Every problem is a
// thrown Failure.
class ArrayWriter {
 public:
  // The name's ending tells the format.
  explicit ArrayWriter(const std::string& name);

  // Fails if the name does not say enough for such an x. From then on, no matrix is replaced.
  void expect_x(Index n, Index cols);
  void set_shape(const std::vector<Index>& shape, Dtype dtype = pb::FLOAT64, std::string_view note = {});
  // `offset` counts from the first number.
  void write(Bytes offset, std::string_view numbers) const;
  void publish();
  OutputFile& file() { return file_; }

 private:
  void check_columns(Index cols) const;
  std::unique_ptr<RowSource> held(bool transposed) const;

  ArrayName name_;
  const Format format_;
  std::optional<std::pair<Index, Index>> x_size_;
  OutputFile file_;
  std::vector<Index> shape_;
  Dtype dtype_ = pb::FLOAT64;
  Bytes data_offset_ = 0;
  std::shared_ptr<const Scratch> held_;  // unless the numbers go straight to the file
};

void write_array(const RowSource& source, RowRange range, const std::string& name,
                 std::string_view note = {});

}  // namespace farsolve::client
