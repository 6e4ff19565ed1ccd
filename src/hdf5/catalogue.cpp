#include "hdf5/catalogue.hpp"

#include <algorithm>
#include <filesystem>

#include "hdf5/choice.hpp"
#include "hdf5/dataset.hpp"

namespace farsolve::hdf5 {
namespace {

constexpr std::size_t kMostLinks = 100'000;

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
  if (object >= 0) return Handle(object);
  const Error cause = capture([&] { checked(object); }).error();
  H5L_info_t link{};
  if (H5Lget_info(file, path.c_str(), &link, access) < 0 || link.type != H5L_TYPE_HARD)
    refuse("has no dataset '{}'", path);
  refuse(
      "has '{}' damaged, or in a newer form than this HDF5 reads; save it with libver=\"v110\" or h5repack "
      "--high=2. It {}",
      path, cause.message);
}

// SciPy's, Octave's and Julia's are known by a member.
bool is_sparse(hid_t object) {
  const auto holds = [&](const char* member) { return H5Lexists(object, member, H5P_DEFAULT) > 0; };
  return H5Iget_type(object) == H5I_GROUP &&
         (has(object, kMatlabSparse) || holds("indptr") || holds("cidx") || holds("colptr"));
}

// Returns false if there are too many, or the file is damaged, and then `links` has the first of them.
bool list_links(hid_t file, std::vector<std::string>& links) {
  const auto note = [](hid_t, const char* name, const H5L_info_t*, void* out) -> herr_t {
    auto& names = *static_cast<std::vector<std::string>*>(out);
    names.emplace_back(name);
    return names.size() > kMostLinks;
  };
  return H5Lvisit(file, H5_INDEX_NAME, H5_ITER_INC, note, &links) == 0;
}

std::vector<std::string> all_links(hid_t file) {
  std::vector<std::string> links;
  if (list_links(file, links)) return links;
  if (links.size() <= kMostLinks) checked(-1);
  refuse("holds more than {} objects; name the dataset", kMostLinks);
}

// The library ignores empty components and dots, so it takes many spellings for "/a/b".
std::filesystem::path plainly(const std::string& path) {
  std::filesystem::path plain = "/";
  for (const auto& component : std::filesystem::path(path).relative_path()) {
    if (!component.empty() && component != ".") plain /= component;
  }
  return plain;
}

// Other than those that say how MATLAB stores a variable.
std::optional<std::string> first_attribute(hid_t object) {
  std::optional<std::string> found;
  const auto note = [](hid_t, const char* name, const H5A_info_t*, void* out) -> herr_t {
    if (std::string_view(name).starts_with("MATLAB_")) return 0;
    return *static_cast<std::optional<std::string>*>(out) = name, 1;
  };
  checked(H5Aiterate2(object, H5_INDEX_NAME, H5_ITER_INC, nullptr, note, &found));
  return found;
}

bool is_octaves(hid_t file, const std::filesystem::path& group) {
  return has(open_object(file, group), kOctave);
}

// Such as "matrix" or "sq_string". Nothing else tells its text from integers.
std::string octaves_type(hid_t file, const std::filesystem::path& group) {
  if (!is_octaves(file, group)) return "";
  const auto name = capture([&] {
    const Handle dataset = open_dataset(file, group / "type"), type(H5Tcopy(H5T_C_S1));
    std::array<char, 64> text{};
    checked(H5Tset_size(type, text.size() - 1));
    if (size_of(dataset).empty()) checked(H5Dread(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, text.data()));
    return std::string(text.data());
  });
  return name ? name.value() : "";
}

std::optional<std::filesystem::path> octaves_group(hid_t file, const std::string& path) {
  if (is_octaves(file, plainly(path).parent_path())) return plainly(path).parent_path();
  // The path may be a link to Octave's own.
  const Handle dataset = open_object(file, path);
  std::vector<std::string> links;
  list_links(file, links);
  for (const std::string& link : links) {
    if (!link.ends_with("/value")) continue;
    const auto value = capture([&] { return open_object(file, link); });
    const std::filesystem::path group = plainly(link).parent_path();
    if (value && address_of(value.value()) == address_of(dataset) && is_octaves(file, group)) return group;
  }
  return std::nullopt;
}

Kind kind_of(hid_t file, const std::string& path) {
  const Handle dataset = open_dataset(file, path);
  if (has(dataset, kUsersOfScale)) return Kind::scalar_or_text;
  if (holds_containers(dataset)) return Kind::unreadable;
  if (octaves_type(file, plainly(path).parent_path()).ends_with("string")) return Kind::scalar_or_text;
  return holds_text(dataset) ? Kind::scalar_or_text : kind_by_size(size_of(dataset));
}

}  // namespace

// netCDF gives an unlimited dimension the length of its longest variable, and shows the others with gaps.
void check_fills_its_dimensions(hid_t file, const std::string& path) {
  if (!has(file, "_NCProperties")) return;
  const Handle dataset = open_object(file, path);
  const std::vector<hobj_ref_t> own = dimensions_of(dataset);
  const std::vector<Index> size = size_of(dataset);
  std::vector<std::string> links;
  list_links(file, links);
  for (const std::string& link : links) {
    const auto other = capture([&] { return open_object(file, link); });
    if (!other || H5Iget_type(other.value()) != H5I_DATASET) continue;
    const std::vector<hobj_ref_t> its = dimensions_of(other.value());
    for (std::size_t side = 0; side < its.size(); ++side) {
      const auto shared = std::ranges::find(own, its[side]);
      if (its[side] != 0 && shared != own.end() && size[shared - own.begin()] < size_of(other.value())[side])
        refuse("has '{}' with entries that are missing: it ends before '{}' along their dimension", path,
               link);
    }
  }
}

std::vector<std::string> contents_of(hid_t file) {
  std::vector<std::string> contents;
  std::string sparse = "/";  // a group's members come right after it
  for (const std::string& path : all_links(file)) {
    if (path.starts_with("#refs#") || path.starts_with(sparse)) continue;
    const auto object = capture([&] { return open_object(file, path); });
    if (object && H5Iget_type(object.value()) == H5I_DATATYPE) continue;  // as netCDF names its compounds
    if (object && is_sparse(object.value())) sparse = path + "/";
    if (!object || H5Iget_type(object.value()) != H5I_GROUP || sparse == path + "/") contents.push_back(path);
  }
  return contents;
}

std::optional<std::string> anything_but(hid_t file, const std::string& path) {
  const std::string own = plainly(path);
  std::vector<std::string> links = all_links(file);
  for (const std::string& other : contents_of(file)) {
    if ("/" + other != own) return fmt::format("'{}'", other);
  }
  links.emplace_back();  // the root
  for (const std::string& link : links) {
    if (!link.empty() && !(own + "/").starts_with("/" + link + "/")) return fmt::format("'{}'", link);
    if (const auto attribute = first_attribute(open_object(file, "/" + link)))
      return fmt::format("the attribute '{}' of '/{}'", *attribute, link);
  }
  return std::nullopt;
}

std::string only_candidate(hid_t file, std::string_view sought) {
  const std::vector<std::string> contents = contents_of(file);
  std::vector<Kind> kinds;
  for (const std::string& path : contents) {
    const auto kind = capture([&] { return kind_of(file, path); });
    kinds.push_back(kind ? kind.value() : Kind::unreadable);
  }
  return only_candidate(contents, kinds, sought).value();
}

std::string only_rows(hid_t file, Index columns, std::optional<bool> by_columns) {
  const std::vector<std::string> contents = contents_of(file);
  if (contents.size() == 1) return contents[0];
  std::vector<std::string> candidates;
  for (const std::string& path : contents) {
    const auto fits = capture([&] {
      const Handle dataset = open_dataset(file, path);
      const Kind kind = kind_of(file, path);
      if (kind == Kind::unreadable || kind == Kind::scalar_or_text) return kind == Kind::unreadable;
      const std::vector<Index> size = size_of(dataset);
      if (size.size() != 2 || std::ranges::count(size, columns) == 0) return false;
      if (by_columns) return size[*by_columns ? 0 : 1] == columns;
      // If nothing states the order, the user may have forgotten to, so either side counts.
      return size[0] == columns || !lies_by_columns(file, path);
    });
    if (!fits || fits.value()) candidates.push_back(path);
  }
  return the_one(candidates, contents, fmt::format("rows of {} entries", columns)).value();
}

std::string existing(hid_t file, const std::string& path) {
  const auto object = capture([&] { return open_object(file, path); });
  if (!object) refuse("{}. It holds {}", object.error().message, listed(contents_of(file)));
  return path;
}

Handle open_dataset(hid_t file, const std::string& path) {
  Handle object = open_object(file, path);
  if (is_sparse(object)) refuse_as_sparse(path);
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
  return has(open_object(file, path), kMatlabClass) || octaves_group(file, path);
}

void check_octaves_numbers(hid_t file, const std::string& path) {
  if (octaves_type(file, plainly(path).parent_path().parent_path()) == "cell")
    refuse("has '{}' as the size of a cell; name a dataset of numbers, as in FILE:NAME", path);
  const auto group = octaves_group(file, path);
  if (!group) return;
  if (has(open_object(file, *group), "OCTAVE_EMPTY_MATRIX")) refuse("has '{}' empty", path);
  if (octaves_type(file, *group).ends_with("string"))
    refuse("has '{}' as text; name a dataset of numbers, as in FILE:NAME", path);
}

}  // namespace farsolve::hdf5
