#include "client/http/line_sharer.hpp"

#include <condition_variable>

#include "client/http/giving_way.hpp"
#include "client/rows/parallel.hpp"

namespace farsolve::client {
namespace {

// A shorter upload is over before anybody could give way to it.
constexpr Seconds kFirstReport{1}, kBetweenReports{0.5};
constexpr Seconds kReportTimeout{1}, kLongestWithoutNews{8};

Instant now() { return std::chrono::steady_clock::now(); }

std::string report_of(const Standing& own) {
  return encode({{"sender", own.sender},
                 {"age_s", own.age.count()},
                 {"busy_s", own.busy.count()},
                 {"carried_bytes", own.carried},
                 {"left_bytes", own.left},
                 {"line_bytes_per_s", own.line_speed}});
}

std::vector<Standing> standings_in(const Json& reply) {
  std::vector<Standing> others;
  for (const Json& other : reply.at("others")) {
    others.push_back({other.at("sender"), Seconds(other.at("age_s").get<double>()),
                      Seconds(other.at("busy_s").get<double>()), other.at("carried_bytes"),
                      other.at("left_bytes"), other.at("line_bytes_per_s"),
                      Seconds(other.at("silent_s").get<double>())});
  }
  return others;
}

}  // namespace

LineSharer::LineSharer(Failover& cluster, Index bodies_left) : cluster_(cluster), bodies_left_(bodies_left) {
  try_to_start(thread_, [this](std::stop_token stop) {
    try {
      share(stop);
    } catch (const std::exception&) {  // a garbled reply, or short of memory: the upload does without
    }
    cluster_.line().limit_to(GivingWay::kFreely);
    gives_way_ = false;
  });
}

LineSharer::~LineSharer() = default;

void LineSharer::share(std::stop_token stop) {
  Line& line = cluster_.line();
  const std::string name = random_name();
  const Instant began = now();
  GivingWay way;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  Instant heard_at = began;
  for (Seconds pause = kFirstReport;
       never.wait_for(lock, stop, pause, [] { return false; }), !stop.stop_requested();
       pause = kBetweenReports) {
    const Line::Totals totals = line.totals(now());
    const Standing own{
        name, now() - began, totals.busy, totals.carried, bodies_left_ * totals.usual_body, way.line_speed()};
    const Result<Json> reply = cluster_.try_once({"POST", "/v1/line", report_of(own)}, kReportTimeout, stop);
    if (reply) {
      heard_at = now();
      line.limit_to(way.limit(own, standings_in(reply.value())));
    } else if (now() - heard_at > kLongestWithoutNews) {
      line.limit_to(way.limit(own, {}));
    }
    gives_way_ = way.has_rivals();
  }
}

}  // namespace farsolve::client
