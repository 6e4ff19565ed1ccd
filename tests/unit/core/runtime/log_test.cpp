#include "core/runtime/log.hpp"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace farsolve {
namespace {

std::string logged(LogFormat format, const std::function<void()>& write) {
  std::ostringstream out;
  const auto logger =
      std::make_shared<spdlog::logger>("", std::make_shared<spdlog::sinks::ostream_sink_st>(out));
  logger->set_formatter(log_formatter(format, "worker1", "north"));
  const auto earlier = spdlog::default_logger();
  spdlog::set_default_logger(logger);
  write();
  spdlog::set_default_logger(earlier);
  return out.str();
}

TEST(Log, HasTheJobAndTheEpochAsFieldsOnlyWhereTheyApply) {
  auto line = nlohmann::json::parse(logged(LogFormat::json, [] { JobLog{"dam", 7}.warn("step {}", 3); }));
  EXPECT_THAT(line["ts"].get<std::string>(), testing::MatchesRegex(R"([0-9-]{10}T[0-9:]{8}\.[0-9]{3}Z)"));
  line.erase("ts");
  EXPECT_EQ(line, nlohmann::json::parse(R"({"level": "warning", "node": "worker1", "site": "north",
                                           "job": "dam", "epoch": 7, "msg": "step 3"})"));
  EXPECT_FALSE(nlohmann::json::parse(logged(LogFormat::json, [] { spdlog::info("idle"); })).contains("job"));
}

TEST(Log, KeepsAnyBytesOnOneLine) {
  const auto write = [] { JobLog{"dam"}.info("{}", "a\"\n\x1b[2J\xff"); };
  EXPECT_EQ(nlohmann::json::parse(logged(LogFormat::json, write))["msg"], "a\"\n\x1b[2J\uFFFD");
  EXPECT_THAT(logged(LogFormat::text, write), testing::EndsWith("Z worker1 info: job dam: a\"  [2J\xff\n"));
}

}  // namespace
}  // namespace farsolve
