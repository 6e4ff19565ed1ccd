#include "hdf5/catalogue.hpp"

#include <algorithm>
#include <span>

#include "hdf5/dataset.hpp"

namespace farsolve::hdf5 {
namespace {

constexpr std::size_t kMostLinks = 100'000, kMostListed = 12;

// Of these attributes, MATLAB writes the first two, and Octave the last on the group around each variable.
constexpr char kMatlabClass[] = "MATLAB_class", kMatlabSparse[] = "MATLAB_sparse",
               kOctave[] = "OCTAVE_NEW_FORMAT";

// A link to another file would let a hostile one read whatever the user can.
Handle open_object(hid_t file, const std::string& path) {
  bool leaves_the_file = false;
  const auto forbid = [](const char*, const char*, const char*, const char*, unsigned*, hid_t,
                         void* flag) -> herr_t {
    *static_cast<bool*>(flag) = true;
    return -1;
  };
  const Handle access(H5Pcreate(H5P_LINK_ACCESS));
  checked(H5Pset_elink_cb(access, forbid, &leaves_the_file));
  const hid_t object = H5Oopen(file, path.c_str(), access);
  if (leaves_the_file) refuse("has '{}' as a link to another file; name that file itself", path);
  if (object < 0) refuse("has no dataset '{}'", path);
  return Handle(object);
}

bool has(hid_t object, const char* attribute) { return H5Aexists(object, attribute) > 0; }

bool is_sparse(hid_t object) {
  return H5Iget_type(object) == H5I_GROUP &&
         (has(object, kMatlabSparse) || H5Lexists(object, "indptr", H5P_DEFAULT) > 0);
}

std::string listed(const std::vector<std::string>& paths) {
  const std::span first(paths.data(), std::min(paths.size(), kMostListed));
  return paths.empty()
             ? "nothing"
             : fmt::format("{}{}", fmt::join(first, ", "), first.size() < paths.size() ? ", ..." : "");
}

}  // namespace

std::vector<std::string> contents_of(hid_t file) {
  std::vector<std::string> links, contents;
  const auto note = [](hid_t, const char* name, const H5L_info_t*, void* out) -> herr_t {
    auto& names = *static_cast<std::vector<std::string>*>(out);
    names.emplace_back(name);
    return names.size() > kMostLinks;
  };
  if (checked(H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &links)) > 0)
    refuse("holds more than {} objects; name the dataset", kMostLinks);
  std::string sparse = "/";  // a group's members come right after it
  for (const std::string& path : links) {
    if (path.starts_with("#refs#") || path.starts_with(sparse)) continue;
    const auto object = capture([&] { return open_object(file, path); });
    if (object && is_sparse(object.value())) sparse = path + "/";
    if (!object || H5Iget_type(object.value()) != H5I_GROUP || sparse == path + "/") contents.push_back(path);
  }
  return contents;
}

std::string only_candidate(hid_t file, bool matrix) {
  const std::vector<std::string> contents = contents_of(file);
  if (contents.size() == 1) return contents[0];
  std::vector<std::string> candidates;
  for (const std::string& path : contents) {
    // What cannot be read may still be what the user means, so it stands in the way of a guess.
    const auto size = capture([&] { return size_of(open_dataset(file, path)); });
    const bool square = size && size->size() == 2 && size.value()[0] == size.value()[1];
    const bool is_array =
        size && (size->size() == 1 || size->size() == 2) && std::ranges::max(size.value()) > 1;
    if (!size || (is_array && square == matrix && holds_numbers(open_dataset(file, path))))
      candidates.push_back(path);
  }
  if (candidates.size() == 1) return candidates[0];
  refuse("has {} that could be {}; name one after a colon, as in FILE:NAME. It holds {}",
         candidates.empty() ? "no dataset" : "several datasets", matrix ? "A" : "b",
         listed(candidates.empty() ? contents : candidates));
}

std::string existing(hid_t file, const std::string& path) {
  const auto object = capture([&] { return open_object(file, path); });
  if (!object) refuse("{}. It holds {}", object.error().message, listed(contents_of(file)));
  return path;
}

Handle open_dataset(hid_t file, const std::string& path) {
  Handle object = open_object(file, path);
  if (is_sparse(object)) {
    refuse(
        "has '{0}' as a sparse matrix, and farsolve solves dense systems; use a sparse solver, or save "
        "full({0})",
        path);
  }
  if (H5Iget_type(object) != H5I_DATASET)
    refuse("has '{}' as a group; name one of its datasets: {}", path, listed(contents_of(object)));
  const Handle creation(H5Dget_create_plist(object));
  if (H5Pget_layout(creation) == H5D_VIRTUAL || H5Pget_external_count(creation) != 0) {
    refuse(
        "keeps the numbers of '{}' in other files, which are not followed; name such a file itself, or copy "
        "the numbers into a plain dataset",
        path);
  }
  return object;
}

bool lies_by_columns(hid_t file, const std::string& path) {
  const std::string group = "/" + path.substr(0, path.rfind('/') + 1);
  return has(open_object(file, path), kMatlabClass) || has(open_object(file, group), kOctave);
}

}  // namespace farsolve::hdf5
