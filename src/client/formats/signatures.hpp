#pragma once

#include <string_view>

#include "client/formats/npy_header.hpp"
#include "client/rows/files.hpp"

namespace farsolve::client {

// A format that is known by its first bytes, and can hold many things.
struct Signature {
  std::string_view mark, what;
  std::string_view advice = {};  // for one that we cannot read
};

inline constexpr std::string_view kMatFileMark = "MATLAB 5.0", kZipMark = "PK\3\4";

inline constexpr Signature kSignatures[] = {
    {kMatFileMark, "a MAT-file"},
    {kZipMark, "a zip archive"},
    {"# Created by Octave", "a file of Octave's", "save it with save -v7"},
    {"Octave-1-", "a file of Octave's", "save it with save -v7"},
    {"\x1f\x8b\x08", "compressed with gzip", "gunzip it first"},
    {"BZh91AY", "compressed with bzip2", "bunzip2 it first"},
    {"\3757zXZ", "compressed with xz", "unxz it first"},
    {"\x28\xb5\x2f\xfd", "compressed with zstd", "unzstd it first"},
    {"CDF\1", "a netCDF file", "convert it with nccopy -k nc4"},
    {"CDF\2", "a netCDF file", "convert it with nccopy -k nc4"},
    {"CDF\5", "a netCDF file", "convert it with nccopy -k nc4"},
    {"\x0e\3\x13\1", "an HDF4 file", "convert it with h4toh5"},
    {"\x80\4\x95", "a Python pickle", "save the array with numpy.save"},
    {"\x80\5\x95", "a Python pickle", "save the array with numpy.save"},
    {"\xd0\xcf\x11\xe0", "a spreadsheet or another file of Office's", "save the numbers as CSV"},
    {"PAR1", "a Parquet file", "save the numbers as CSV or .npy"},
    {"SQLite format 3", "a database", "save the numbers as CSV or .npy"}};

// Enough to tell any format by.
inline std::string start_of(const ByteSource& file) {
  std::string start(std::min(file.size(), kMaxNpyHeaderBytes), '\0');
  file.read(0, std::ssize(start), start.data());
  return start;
}

inline const Signature* signature_of(std::string_view start) {
  for (const Signature& signature : kSignatures) {
    if (start.starts_with(signature.mark)) return &signature;
  }
  return nullptr;
}

}  // namespace farsolve::client
