# Every release had one number

**How it showed.** `pip install --upgrade` of a new wheel exited 0 and kept the earlier package. Given the repository's git URL, pip installed an empty package named UNKNOWN.

**Cause.** 0.1.0 stood in three files, and nothing made anybody raise it. The `pyproject.toml` at the root had only settings for tools, which pip takes for a project without contents.

**Fix.** The number stands in `clients/python/farsolve/VERSION`, which CMake, the Debian package and both Python packages read. It is there, and not at the root, since the package is also built from a copy of `clients` alone. Its middle number is the data format.
A number from `git describe` was not taken: an archive or a copied folder has no history. The root names a backend that builds `clients/python`.

**Test.** `test_pip_builds_it_from_a_git_url`, with and without the subdirectory. `test_a_new_cluster_has_the_newest_format_and_shows_every_nodes_release` fails if the format rises and the number does not.

**Cost.** A release that keeps the format must still have its last number raised by hand.
