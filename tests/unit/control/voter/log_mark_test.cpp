#include "control/voter/log_mark.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::control {
namespace {

constexpr Bytes kFileSize = 256 * kKiB;

class EtcdLog : public testing::Test {
 protected:
  void write(Bytes offset, const std::string& bytes) {
    node.disk().write(file, offset, {Buffer::copy_of(bytes)}, Reuse::soon).value();
  }

  void begin_file(const std::string& name) {
    file = "wal/" + name;
    end = 0;
    write(0, std::string(kFileSize, '\0'));
  }

  // As etcd frames them, and not synced.
  void append(Index records) {
    for (; records > 0; --records) {
      write(end, std::string("\xe9\x03\0\0\0\0\0\x87", 8).append(1001, 'x'));
      end += 8 + 1001 + 7;
    }
  }

  void advance() { LogMark(node.disk(), "wal").advance(); }
  bool is_whole() { return LogMark(node.disk(), "wal").log_is_whole(); }
  void on_node(const std::function<void()>& body) {
    world.run([&] { node.run(body); });
  }

  world::World world;
  world::Node& node = world.add_node("voter", "a");
  std::string file;
  Bytes end = 0;
};

TEST_F(EtcdLog, IsNotWholeOnceItsTailIsZeroed) {
  on_node([&] {
    begin_file("1.wal");
    append(100);
    advance();
    const Bytes earlier_end = end;
    append(2);
    advance();
    EXPECT_TRUE(is_whole());
    write(earlier_end, std::string(end - earlier_end, '\0'));
    EXPECT_FALSE(is_whole());
  });
}

TEST_F(EtcdLog, IsWholeIfOnlyItsLastRecordIsTorn) {
  on_node([&] {
    begin_file("1.wal");
    append(3);
    advance();
    write(end - 500, std::string(500, '\0'));
    EXPECT_TRUE(is_whole());
  });
}

TEST_F(EtcdLog, IsWholeAfterAPowerLoss) {
  world.run([&] {
    node.run([&] { begin_file("1.wal"), append(3), advance(), append(3); });
    node.lose_power();
    node.restart();
    node.run([&] { EXPECT_TRUE(is_whole()); });
  });
}

TEST_F(EtcdLog, MayLoseItsOldestFileButNotItsNewest) {
  on_node([&] {
    begin_file("1.wal");
    append(3);
    advance();
    begin_file("2.wal");
    node.disk().remove("wal/1.wal").value();
    EXPECT_TRUE(is_whole());
    begin_file("3.wal");
    append(3);
    advance();
    node.disk().remove("wal/3.wal").value();
    EXPECT_FALSE(is_whole());
  });
}

}  // namespace
}  // namespace farsolve::control
