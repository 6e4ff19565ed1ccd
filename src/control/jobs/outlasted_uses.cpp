#include "control/jobs/outlasted_uses.hpp"

#include <fmt/ranges.h>

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/jobs/matrix_use.hpp"
#include "core/runtime/fiber.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr std::size_t kCachesKept = 64, kErasuresAtOnce = 90;
constexpr Index kJobsPerPage = 500, kWritesAtOnce = 16;

bool is_only_a_cache(const pb::MatrixUse& use) {
  return use.phase() == pb::MatrixUse::DONE && use.caches() && !use.held();
}

// Equal for the uses that keep the same data. No job has such an id.
std::string fold_of(const pb::MatrixUse& use) {
  return fmt::format("+{:x}", checksum(fmt::format("{} {}", use.upload(), fmt::join(use.patches(), " "))));
}

// By their fold, the jobs that ask only for a cache, the latest first. A fold is listed even without any.
using Caches = std::map<std::string, std::multimap<double, std::string, std::greater<>>>;

Caches caches_of(const Matrix& matrix) {
  Caches caches;
  for (const auto& [job, use] : matrix.uses) {
    if (!is_only_a_cache(use)) continue;
    auto& jobs = caches[fold_of(use)];
    if (job != fold_of(use)) jobs.emplace(use.since_s(), job);
  }
  return caches;
}

void fold(KeyValue& etcd, const std::string& id, const std::string& name) {
  const Outcome seen = etcd.commit({.reads = {{keys_of_matrix(id)}}}).value();
  std::map<std::string, Revision> revisions;
  for (const Entry& entry : seen.reads[0]) revisions[entry.key] = entry.modified;
  const Matrix matrix = matrix_in(seen.reads[0]);
  const auto jobs = caches_of(matrix)[name];
  if (jobs.size() <= kCachesKept) return;
  auto job = std::next(jobs.begin(), kCachesKept);
  const bool is_later = !matrix.uses.contains(name) || job->first > matrix.uses.at(name).since_s();
  const std::string key = use_key(id, name), latest = encode(matrix.uses.at(is_later ? job->second : name));
  while (job != jobs.end()) {
    Transaction some{
        .conditions = {{key, revisions[key]}}, .puts = {{key, latest}}, .reads = {{KeyRange::only(key)}}};
    for (; job != jobs.end() && some.erasures.size() < kErasuresAtOnce; ++job) {
      const std::string outlasted = use_key(id, job->second);
      some.conditions.push_back({outlasted, revisions[outlasted]});
      some.erasures.push_back(KeyRange::only(outlasted));
    }
    const Outcome folded = etcd.commit(some).value();
    if (!folded.held) return;
    revisions[key] = folded.single(0).modified;
  }
}

bool unfold(KeyValue& etcd, const std::string& id, const std::string& name) {
  const std::string key = use_key(id, name);
  const Revision folded = etcd.commit({.reads = {{KeyRange::only(key)}}})->single(0).modified;
  const std::vector<Entry> jobs = read_in_pages(etcd, kJobs.all(), kJobsPerPage);
  bool all_are_back = true;
  for_each_index(std::ssize(jobs), kWritesAtOnce, [&](Index i) {
    const pb::Job job = decode<pb::JobRecord>(jobs[i]).job();
    const auto use = matrix_id_of(job) == id ? use_of(job) : std::nullopt;
    if (!use || !is_only_a_cache(*use) || fold_of(*use) != name) return;
    Transaction put_back{.conditions = {{jobs[i].key, jobs[i].modified}}};
    put_use(id, job.id(), *use, put_back);
    if (!etcd.commit(put_back)->held) all_are_back = false;
  }).value();
  return all_are_back &&
         etcd.commit({.conditions = {{key, folded}}, .erasures = {KeyRange::only(key)}})->held;
}

}  // namespace

bool fold_outlasted_uses(KeyValue& etcd, const std::string& id, const Matrix& hint) {
  bool has_unfolded = false;
  for (const auto& [name, jobs] : caches_of(hint)) {
    if (hint.uses.contains(name) && (jobs.empty() || hint.uses.at(name).since_s() > jobs.begin()->first)) {
      has_unfolded = unfold(etcd, id, name) || has_unfolded;
    } else if (jobs.size() > kCachesKept) {
      fold(etcd, id, name);
    }
  }
  return has_unfolded;
}

}  // namespace farsolve::control
