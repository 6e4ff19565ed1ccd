#include "node/ingest/cut_relay.hpp"

#include "matrix/manifest/cuts.hpp"

namespace farsolve::node {
namespace {

constexpr Index kFanOut = 4;
// A smaller matrix goes to few workers, and its cut is quickly fetched.
constexpr Index kLeastOrder = 16'000;
constexpr std::size_t kMostAtOnce = 8;

}  // namespace

CutRelay::CutRelay(Runtime& runtime, Rpc& rpc, const Directory& directory, store::Store& store,
                   matrix::StripSurveys& surveys)
    : rpc_(rpc),
      directory_(directory),
      store_(store),
      surveys_(surveys),
      scope_(runtime),
      listener_(rpc.listen<pb::CutNews>(
          [this](const Address&, const pb::CutNews& news, Buffer cut) { hear(news, cut); })) {}

void CutRelay::announce(const Buffer& cut, Index n, Dtype dtype, const std::string& bucket) {
  if (n < kLeastOrder) return;
  pb::CutNews news;
  news.set_n(n), news.set_dtype(dtype), news.set_bucket(bucket);
  std::map<std::string, std::vector<std::string>> sites;
  for (const Member& worker : directory_.workers()) {
    if (worker.live && worker.name != directory_.self().name) sites[worker.site].push_back(worker.name);
  }
  for (const auto& [site, names] : sites) pass_on(news, names, cut);
}

void CutRelay::hear(const pb::CutNews& news, const Buffer& cut) {
  const std::vector<std::string> names(news.pass_to().begin(), news.pass_to().end());
  for (Index each = ceil_div(std::ssize(names), kFanOut), first = 0; first < std::ssize(names); first += each)
    pass_on(news, std::span(names).subspan(first, std::min(each, std::ssize(names) - first)), cut);
  if (std::size_t(scope_.size()) >= kMostAtOnce ||
      (news.dtype() != pb::FLOAT64 && news.dtype() != pb::COMPLEX128))
    return;
  scope_.spawn([this, cut, n = news.n(), dtype = news.dtype(), bucket = news.bucket()] {
    std::ignore =
        capture([&] { surveys_.watch(store_, bucket, matrix::learn_cut(store_, cut, n, dtype).cut); });
  });
}

// The first of them tells the others.
void CutRelay::pass_on(pb::CutNews news, std::span<const std::string> names, const Buffer& cut) {
  const std::vector<Member> workers = directory_.workers();
  const auto first = std::ranges::find(workers, names.front(), &Member::name);
  news.mutable_pass_to()->Assign(names.begin() + 1, names.end());
  if (first != workers.end()) rpc_.tell(first->address, news, cut, Priority::bulk);
}

}  // namespace farsolve::node
