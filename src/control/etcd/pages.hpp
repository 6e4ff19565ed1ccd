#pragma once

#include <algorithm>

#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// No page is stale, but each is read at its own time. Throws Failure.
inline std::vector<Entry> read_in_pages(KeyValue& etcd, KeyRange range, Index page_size) {
  std::vector<Entry> entries;
  for (;;) {
    auto page = std::move(etcd.commit({.reads = {{range, page_size}}}).value().reads.front());
    std::ranges::move(page, std::back_inserter(entries));
    if (std::ssize(page) < page_size) return entries;
    range.begin = KeyRange::only(entries.back().key).end;
  }
}

}  // namespace farsolve::control
